# TO6. `drain` refused a worker unless three core machines were up

**Who found it.** A tester of the operator's tools.

**How it showed.** With one core node and one worker, the worker could not be drained.

**The cause.** The node counted the core machines that would stay, whatever its own role. The leader lets any worker go.

**The fix.** Only a core node counts them.

**Test.** `test_a_worker_can_be_drained_however_few_core_nodes_there_are`.

**The cost.** None.
