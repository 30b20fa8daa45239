# Q34: another's map as an input

**Found by** a reader of the promises, and shown by a tester of the known bugs.

**How it showed.** Bob named Ada's published marginals, of mode 600, as his model, and fetched their labels. He could not see her job.

**Cause.** Nodes read with their own rights, and checked only the roots.

**Fix.** Before it takes a job, a node looks at every file of the model (`job::FileSurvey`). `publish::Authorship` finds the output that a file belongs to, through links, pieces and kept versions, and reads its author from the log. The user must be that author, or see that job. The refusal is that of a file outside the roots, so the program uploads what the user can read by their own rights.

A mosaic's list of names comes from the client, so a submission is judged by the manifest, which is what the readers use. We thought of letting a map through whose mode lets everybody read it. But stores have no modes, and a user may have a token and no account.

**What it does not cover.** A copy or a hard link of a map has no log, and neither has a Zarr whose single chunks are links into another.

**Tests.** `test_a_published_map_is_an_input_only_for_those_who_see_its_job`, `test_whoever_can_read_anothers_map_with_their_own_rights_uploads_it`.

**Cost.** For a plain user, one listing for each folder of inputs, at the check and at the submission. Once its job is forgotten, only its owner can have the nodes read a map.
