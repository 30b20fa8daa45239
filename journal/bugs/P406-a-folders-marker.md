# P406: A folder's marker stopped the restore of a Zarr

**Who found it.** A tester of files and outputs.

**How it showed.** Tools that mount or copy a bucket put an empty object for each folder. With one in a kept `.zarr`, `--restore` said that a file was gone.

**The cause.** A listing gives the marker as an empty file, without its slash, and the restore tried to copy that.

**The fix.** In a store it passes over empty objects, as everything else in publishing does.

**Test.** `test_the_marker_of_a_folder_stops_no_restore`.
