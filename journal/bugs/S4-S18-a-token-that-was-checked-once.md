# S4, S18. A token that was checked once and used later

**How it showed.** An operator who expected to be revoked sent the head of `POST /v1/users`, and finished the body after the revocation. That made a new operator. An event stream also went on after its token was revoked.

**Cause.** The gate looked at a token once, before it read the body.

**Fix.** The gate looks again once the body is whole. It also ends any request, and any answer that is being sent, within a second of the node hearing of the revocation.
Checking a model can take hours, and a node that is cut off holds a request for seconds. So a submission, a cancellation and a forgetting tell the leader how many changes of the users their node knew.
If the leader has more, it does nothing and sends them, and the node looks at the token again.
A change of the users is judged by the very table that it replaces, so none is committed after the revocation of its author.

**Tests.** In `tests/cluster/test_access.py`: `test_a_request_that_began_before_a_revocation_does_nothing_after_it`, `test_a_job_whose_check_outlasts_its_token_is_not_started` and `test_an_event_stream_ends_with_its_token`.

**Cost.** The wire format has one more request. Each request in progress looks at the node's own table twice a second.
