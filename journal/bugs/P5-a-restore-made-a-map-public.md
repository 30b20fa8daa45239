# A restore made a private map public

**Who found it.** A tester of publishing.

**How it showed.** After `chmod 600`, `--restore` gave the map mode 644.

**The cause.** The copy took the permissions of the kept file.

**The fix.** It takes those of the map at OUT, less what the kept file denies, so neither is widened. An install narrows them again by the map that it finds, since that may have been made private after a killed writer's commit.

**Tests.** `test_what_is_private_stays_so_through_a_restore` and `test_a_map_that_is_made_private_before_an_install_is_finished_stays_so`.

**The cost.** A version that was private comes back private, even over a public map.
