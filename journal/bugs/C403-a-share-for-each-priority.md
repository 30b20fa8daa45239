# C403: a user gets a share of time for each priority

**Found by** a tester of the core.

**How it showed.** Two users ran the same job, and one added another of a low priority. He got 250 rounds to her 203.

**Cause.** `Turns` has a clock for each pair of user and priority, and a task advanced only its own.

**Fix.** A task advances all of its user's clocks: the higher ones in full, and the lower ones just so much that two priorities keep their proportion. A single clock for each user was weighed. A low job's tasks would then count fourfold against his normal one, and he would get less than she.

**Tests.** `test_a_second_priority_gives_a_user_no_more_time` and `a_users_priorities_divide_the_share_of_the_highest`.

**Cost.** By calculation, one user's jobs of all three priorities divide his share as 16:3:1, and not as 16:4:1.
