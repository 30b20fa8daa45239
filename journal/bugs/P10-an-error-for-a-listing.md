# An error was taken for an empty listing

**Who found it.** A tester of publishing.

**How it showed.** A listing that was answered by `200 OK` with an `<Error>` made a backup lose its pieces.

**The cause.** `object_store` parses any XML as a list of nothing.

**The fix.** The answer to a listing must have a listing's root element. Anything else, such as a proxy's page, is repeated like a 503.

**Tests.** `test_an_answer_that_is_no_listing_does_not_show_that_there_is_no_backup`.

**The cost.** None.
