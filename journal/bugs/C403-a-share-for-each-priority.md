# C403: a user gets a share of time for each priority

**Open. Found by** a tester of the core.

Two users ran the same job, and one added another of a low priority. He got 250 rounds to her 203. `Turns` has a clock for each pair of user and priority, where it needs one for each user. The excess is at most 31%. No fix has been tried.

`test_a_second_priority_gives_a_user_no_more_time` is expected to fail.
