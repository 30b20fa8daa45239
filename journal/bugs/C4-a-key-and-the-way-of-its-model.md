# C4: a key's job is not found once its model goes another way

**Open. Found by** a tester who recorded clients under faults.

A model was uploaded, since one node could not read it. That node died, and the same command with the same key was refused as "another model". `Client::order` decides afresh whether to upload, and `Submission::is_repeated_by` compares specs, of which a shared one never equals an uploaded one.

No fix has been tried. The likeliest is to ask for the key's job first, and to send the model the way that it went then.

`test_a_job_that_was_uploaded_is_found_once_the_nodes_can_read_its_model` is expected to fail.
