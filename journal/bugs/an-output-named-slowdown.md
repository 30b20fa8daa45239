# An output with `SlowDown` in its name hung

**Who found it.** A tester of publishing.

**How it showed.** On MinIO and SeaweedFS the command repeated its upload's last request.

**The cause.** `object_store` searches the text of a successful answer for that word, and the answer has the object's name.

**The fix.** The transport has looked for an error by then, and spells the word with a character reference.

**Tests.** `test_an_output_may_be_named_like_a_stores_complaint`.

**The cost.** None.
