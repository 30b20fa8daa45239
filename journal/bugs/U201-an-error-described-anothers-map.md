# U201: an error described another user's map

**Found by** a fixer, while reading, and shown by a tester of clients and access.

**How it showed.** Bob named Ada's private map as his model or his guide, with a setting that did not fit it. The error gave him its size, its bands or its CRS. As annotations with too few labels, it gave him the class of any pixel.

**Cause.** A node asked whose files a model has only once it had opened them without an error, since only then did it know their names.

**Fix.** `access` notes every file that a check opens, on whichever thread (`pulse::noting_files`). The node goes by their authors before it passes on any outcome. That also covers files of which a model keeps only the content, such as a legend, so the special case for weights is gone. A dry run, which samples the input, first goes by the manifests too.

We thought of refusing the open itself. But the child that opens files cannot ask the leader who sees a job.

**Test.** `test_no_error_describes_anothers_map`.

**Cost.** For a plain user, a second listing of the logs in each folder that a check opens.
