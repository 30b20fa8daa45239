# A killed writer left one Zarr's labels under another's names

**Who found it.** A tester of publishing.

**How it showed.** After a kill during the install, xarray gave the old labels with the new class names or provenance.

**The cause.** A store changes one object at a time, and four of them describe the map. No order of those four is safe.

**The fix.** The array's `.zarray` first gives way to a notice that is no JSON. Then `.zmetadata` becomes the new one with an entry of an unknown kind. GDAL reads only that file, and has the whole new map. zarr 3 would add the group's own `.zattrs`, but refuses the entry. The attributes follow, and the two files get their real content last.

To empty the attributes meanwhile would keep the map readable, but silently without its class names. That was dropped on paper.

**Tests.** `test_a_killed_writer_leaves_no_mixture_and_its_install_can_be_finished`.

**The cost.** Three more steps in turn. During them, or after a kill until the install is finished, zarr and xarray fail to open the map.
