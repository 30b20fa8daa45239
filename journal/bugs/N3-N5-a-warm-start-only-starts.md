# N3, N5. A warm start changed what was learned

**How it showed.** After a class's annotations were corrected, a warm start said `converged` with a held-out accuracy of 0.45, against 0.90 afresh. With bands in other units it had 0.24 (N3).
A warm start from a job's own weights could end at an objective of 674,802 against 0.312, or "diverge" in round 0 (N5).

**The cause.** The expected errors are flat where a model is sure and wrong. The old weights' scaling of the bands was kept, on graphs too. And they were resized by a measure that training could drive to 0.

**The fix.** The features, the prior and the scale are always fitted afresh. The old scores are carried over to the new features by least squares, and brought to the size that the prior likes best (`classes/warm.rs`).
They are set aside if they lack a class, are of quite another size, miss a tenth more of some class than the fresh classifier, or cost more under the prior than that classifier's whole loss. Graphs follow the same rules.
On 100 random small sets, with eight kinds of change from one night to the next, no warm start ended two points below the fresh one. Without the last rule, 2 of 80 did.

**The test.** `test_warm_starts.py`. `test_learning.py::test_divergence_stops_the_job_and_writes_nothing` started from a bias of 1e30, which is now set aside, and a new test shows that.
It diverges on a graph with absurd terms instead, and makes the same three demands.

**The cost.** Planning takes as long as in a fresh start. After a real change to the scenes a warm start is often set aside, and then saves no time: it was kept on 10 of 25 small sets that had gained a scene, and ended sooner on 4. The plan's format has changed.
