# N57. A conditional write or a deletion that got no answer was not repeated

**How it showed.** A tester of the clients let one PUT of a chunk hang, and `predict` failed. After one reset of a bulk deletion, `label` left its unfinished files in the store.

**The cause.** `object_store` repeats a request after a time-out or a reset only if it takes it to be idempotent.

**The fix.** Every request is now repeated then. All of ours had to be safe to repeat already, since they were repeated after an error of the server's or a closed connection. `predict` compares a chunk that it finds with its own.

**The test.** `test_a_chunk_that_the_store_does_not_answer_is_sent_again` in `tests/python/test_predict.py`.

**The cost.** A store that never answers such a request holds it up for three minutes, as it does any other.
