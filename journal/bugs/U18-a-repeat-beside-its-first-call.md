# U18: a Python call could not be repeated while the first still waited

**Found by** a tester of the clients.

**How it showed.** The second of two equal calls with `key=` and a `Grid` was silent for a minute, and then refused as "another model".

**Cause.** The path of the temporary folder was a part of the job, and the first call held that folder.

**Fix.** A cluster [knows an upload by its content](C4-a-key-and-the-way-of-its-model.md), wherever it was read from. So the second call takes any folder, at once.

**Test.** `test_a_call_under_a_key_can_be_repeated_while_the_first_still_waits`.

**Cost.** None.
