# H65. A publisher that woke too early left its hidden folder

**How it showed.** After an output had hung on three leaders in turn, a hidden folder stayed beside the finished map, until the next writer of that name.

**The cause.** A former publisher made its folder after its successor had cleared up. It then found the output unfinished, and rightly touched nothing of it. But the successor never looked again.

**The fix.** A leader that has published an inherited output at a path then removes what is left of the job's attempts. A predecessor that stops later than that already did so itself.
In an object store the empty marker of such a publisher still stays until the next writer, since to tidy there after the job is `done` could disturb that writer.

**The test.** `test_hangs.py::test_nothing_is_left_of_a_publisher_that_wakes_while_its_successor_writes`. **The cost** is one more listing of the folder.
