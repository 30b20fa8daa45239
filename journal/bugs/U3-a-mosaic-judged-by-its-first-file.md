# U3: a mosaic judged by its first file

**Found by** a tester of the clients.

**How it showed.** One tile of a mosaic was a link out of the roots. The job was admitted, and paused for ever.

**Cause.** To open a described mosaic touches only its first file, so the check passed and the client uploaded nothing.

**Fix.** The look at every file that [Q34](Q34-anothers-map-as-an-input.md) needs also asks the roots about each. A mosaic with too many names to list passes the check, and is then refused at its submission, with the file's name.

It does not open the files. If the nodes see other bytes than the client under one of the later names, the job still fails as changed.

**Test.** `test_a_mosaic_is_uploaded_if_any_of_its_files_lies_outside_the_roots`.

**Cost.** A node resolves each path of a mosaic once for each check and submission.
