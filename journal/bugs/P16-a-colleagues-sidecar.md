# A colleague's sidecar stopped all writers

**Who found it.** A tester of publishing.

**How it showed.** In a sticky folder, another user's `.ovr` made the install fail after the commit, for ever. So did an unreadable `.aux.xml`, and a name too long for its sidecar.

**The cause.** Only OUT itself was checked before the work.

**The fix.** A sidecar that may not be moved, or cannot be named, is refused beforehand. One that cannot be read is kept unread. If one turns up after the commit, the error names it, and the class names are the last to be moved.

**Tests.** `test_a_colleagues_sidecar_never_leaves_an_install_unfinished` and `test_a_name_that_leaves_no_room_for_its_sidecars_is_refused`.

**The cost.** None.
