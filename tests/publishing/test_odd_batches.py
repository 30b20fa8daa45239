"""A store whose answer to a batch of deletions makes no sense."""

import jobs


def test_an_error_for_a_key_that_was_not_asked_for_is_a_failed_batch(store, nights):
    answer = b"<DeleteResult><Error><Key>other</Key><Code>Odd</Code><Message>No.</Message></Error></DeleteResult>"
    struck = []
    store.bucket.once(lambda it: "delete" in it.query, lambda it: struck.append(it) or (200, {}, answer))
    run = store.run(*nights[0].command, "-o", store.url("map.tif"))
    jobs.output_of(run)
    assert struck and "panic" not in run.stderr and not [key for key in store.files() if "/drafts/" in key]
