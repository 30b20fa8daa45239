# D9: a large submission deposed each leader in turn

**Found by** a reviewer of the code.

**How it showed.** Over a link to etcd that took more than 4 s for one job's description, each leader stepped down.

**Cause.** The leader repeated any transaction after 4 s, and gave up after 8 s. So did its client of etcd.

**Fix.** Both wait a second longer for every 8 KiB. An error ends that allowance at once.

**Test.** `a_large_submission_over_a_thin_link_costs_only_time` in the simulator.

**Cost.** A member that hangs while it still gives its status holds up a large transaction for longer.
