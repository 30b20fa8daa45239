# N30. A warm start ignored a correction to under 1% of the annotations

**How it showed.** A kind of ground that was 0.26% of a scene had been drawn as another class. After the correction a warm start said `converged`, and still got all of that ground wrong. A fresh start got it right.

**The cause.** The rules of [N27](N27-a-small-correction.md) count misses in a sample, and must allow for those that chance makes.

**The first attempt** also counted the runs that one classifier was *sure* and wrong about. It still missed a correction to 0.09% of that scene, and any about which the earlier weights were only mildly wrong. No score can tell the smallest correction from chance, so that rule is gone.

**The fix.** A weights file records a `problem_digest` of all that decides the objective: every annotation, every pixel near one, the objective, the regularisation, the windows, the penalty and the class weights (`problem.rs`). For a graph it covers every piece.
Earlier weights are used only if tonight's digest is theirs. Otherwise the job is a fresh one, bit for bit. So a new scene that contradicts the old weights is learned too.
The digest of scenes depends neither on the files' format, nor on the tiles, nor on the order of the legend.

**The test.** `test_warm_starts.py`: a small correction to large scenes, whose last case was expected to fail, and a warm start only for the problem that its weights were learned for, on scenes and on a graph.

**The cost.** After any change to the scenes, a warm start saves no time. It had saved little: on 12 small sets that gained an eighth scene it was kept on 5, and the jobs took 191 rounds in all, against 200 afresh.
Weights of 0.2.0 have no digest, so the first night after an upgrade is a fresh one. Planning reads the annotations, and the pixels near them, once more. Fresh weights have not changed.
