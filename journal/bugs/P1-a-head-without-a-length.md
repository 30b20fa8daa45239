# A HEAD without a length

**Who found it.** A tester of publishing.

**How it showed.** Behind a proxy that leaves `Content-Length` out of its answers to HEAD, `-o s3://bucket/photograph.tif` destroyed the photograph and kept no copy.

**The cause.** The transport fills a missing length with that of the body, which for a HEAD is 0. An empty object counts as nothing to lose.

**The fix.** A size of 0 from a HEAD is confirmed by a GET, for inputs too. That also covers a proxy that says 0 itself. An object at OUT that has no ETag is now an error, since it could not be told from an edit of its size.

**Tests.** `test_a_photograph_stays_if_the_answer_to_a_head_has_no_length`.

**The cost.** One more request for an empty object.
