# AO7. A series that was written through a link was restored without its map of change

**Who found it.** A tester of the fix for restores in copies. That fix had caused it, and no release has it.

**How it showed.** The dates were written to `link/`, which led to `real/`, and the map of change beside both. A restore of `real/2022.tif` brought back the dates, and said that the run had not written the map of change.

**The cause.** A folder with another name than the recorded one was taken for a copy. The names were compared as words.

**The fix.** A file is also a member if the recorded way to the asked file leads, through links, to that very place. The list of files that stay compares places in the same way, since the map of change names the dates as they were written.

**What is left.** The paths are recorded from the folder that has all files. If the link lies in another folder than its target, that folder cannot be found from the target, and the map of change stays, with the warning. A restore through the link brings it back.

**Test.** `test_a_link_to_a_folder_is_no_copy` in `tests/publishing/test_restores_in_copies.py`.

**The cost.** A restore resolves two paths for each pair of names that differ.
