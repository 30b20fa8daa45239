# F4. Replacing a `.zarr` deleted the user's arrays

**How it showed.** An array that was added to our map with xarray was gone after the next job. So was a store that was derived from ours, and one that appeared in a bucket while the job ran.

**Cause.** Our attribute, which xarray copies, vouched for the whole folder. A bucket was checked only before the job.

**Fix.** Every member must have one of our names, and its metadata the signature that we put into the white space, which xarray does not copy. A bucket is checked again before publishing, and its sweep deletes only our own names.

**Test.** `tests/maps/test_users_files.py`.

**Cost.** A dozen more requests for a map in a store.
