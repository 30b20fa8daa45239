# A file that took OUT's name at the last moment was lost

**Who found it.** A tester who reproduced the known limits.

**How it showed.** In a store that heeds only the conditions of puts, a file that came just before an upload's last request was overwritten.

**The cause.** That condition was never tried.

**The fix.** It is tried where uploads take the place of copies. A store that ignores it takes only new names, by a put. MinIO heeds it. To replace by puts would lose instead: the same map gets the same ETag again, and a late put then undoes a later version.

**What stays open.** A file system with only plain renames has no call that fails if a file has the name. To reserve the name with an empty file does not help, since a program would write into that. We looked for a way again. A folder in its place stops every file, but ours too. A symbolic link can be made only at a free name, but such file systems lack those as well. To create OUT exclusively and fill it would show half a map. To refuse replacements does not help, since a new name has the same instant. Only refusing all outputs would, on exFAT, shared folders of virtual machines and mounted buckets, and the contract promises any path that the client can write.

**A second check,** by a fixer who had not written this, agrees. The last call that gives a whole file OUT's name must be a plain rename, and nothing afterwards tells whether that has replaced a file. Locks bind only programs that ask for them, and to close the folder to writers would stop our own rename. A `.zarr` is safe even there, since a folder cannot be renamed onto a file or a folder that holds anything.

**Tests.** `test_a_store_that_cannot_refuse_an_upload_replaces_nothing`.

**The cost.** Eight small requests in stores that ignore the conditions of copies, and in Azure. A store that ignores this one replaces nothing, and takes no file of over 1 GiB.
