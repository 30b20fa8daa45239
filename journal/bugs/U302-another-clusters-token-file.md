# U302. `SEAMLINE_TOKEN_FILE` shut a user out of their own cluster's folder

**Found by** a tester of clients and access, as a lead.

**How it showed.** With the team's token in that variable, `--cluster FOLDER` for a cluster of one's own said that no node answers.

**The cause.** `SEAMLINE_TOKEN` gave way to the folder's token if it was for another cluster. The variable for a file was read in another place, as if it were `--token-file`.

**The fix.** Both are read in one place, under one rule. The flag still always counts.

**Test.** `test_a_token_file_in_the_environment_counts_only_for_its_own_cluster`.

**Cost.** None.
