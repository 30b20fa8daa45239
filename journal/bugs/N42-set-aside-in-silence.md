# N42. `learn` set the given weights aside in silence

**How it showed.** Since [N30](N30-a-smaller-correction.md), any change to the scenes makes `learn --weights` start afresh. Only a `null` in the weights file said so, and the flag's help still said "Start from these weights".
The tutorial quoted figures for a warm start under other class weights, which is no longer made.

**The cause.** Setting weights aside had been rare, and was never reported.

**The fix.** The command warns on standard error, and the Python package with a `UserWarning`. The help and the documents say when earlier weights are used, and the tutorial's figures were measured again.

**The test.** `test_warm_starts.py::test_the_command_says_when_it_sets_earlier_weights_aside`.

**The cost.** A nightly log has that warning after each day with new annotations.
