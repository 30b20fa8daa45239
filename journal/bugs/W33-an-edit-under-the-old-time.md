# W33. An edit under the old size and time gets the old map

**Who found it.** A reader who compared the promises with the manual. A tester then showed it on the program.

**How it shows.** After a run, 2,000 pixels of the input were edited in place, and the file's time was put back. A repeat under `--state` and an `--update` both exited with 0, and gave the old map. That held for a `.npy`, a GeoTIFF and a Zarr. An edit of every pixel was noticed in the first two, but not in the Zarr.

**The cause.** Between runs, a file is known by its size, its time and a sample of its bytes, and a Zarr's chunk by size and time alone.

**Open.** No fix was tried. To hash all bytes would read the whole input for each update. The change time cannot be put back, but it differs between the nodes' own copies, and `chmod` moves it. Either would change the stamps that are stored.

**The test,** which is expected to fail: `test_an_edit_is_noticed_though_the_time_of_its_file_is_put_back`.
