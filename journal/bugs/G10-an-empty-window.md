# An empty window panicked on every node

**Who found it.** A tester of guards and limits.

**How it showed.** A job whose output had a window of 0 x 0 was accepted, and failed in each publisher.

**The cause.** Only the text form of a window was checked for that.

**The fix.** `Window::within` refuses it.

**Tests.** `test_an_empty_window_is_refused`.

**The cost.** None.
