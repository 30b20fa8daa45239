# S21. A user read the first operator's token

**How it showed.** A node had `--credentials FOLDER/cluster.key` and a root over FOLDER. A user named a link to `operator.token` as a list of files, and the error repeated the token.

**Cause.** Only the path that was given was private. Any copy of a token or of the key under a root was as open.

**Fix.** The token beside the key is private too, and so are the files of two more of AWS's variables. A node also refuses to open any small file whose first line is a token or begins a private key, wherever it lies.
The launchers for Ray and Slurm deny the other nodes' data, and Ray's the credentials.

**Test.** `test_no_root_opens_a_token_or_a_key` in `tests/cluster/test_access.py`.

**Cost.** One more `fstat` for each file that a node opens, and a short read if it has at most 16 KiB. With Ray, no input may lie under `data`.
