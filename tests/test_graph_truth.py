"""What is reported of a region graph is true of it, however many labels, tiles or hard constraints it has."""
import numpy as np
import pytest

import jobs
from small_models import Graph, chain_scopes, write_chunk


@pytest.mark.parametrize(("variables", "labels", "cost"), [(200, 100, 3), (2000, 100, 3), (3000, 50, 10)], ids=["control", "2000x100", "3000x50"])
def test_a_potts_chain_with_many_labels_gets_its_optimum(tmp_path, variables, labels, cost):
    """M3. A chain's linear program is tight. Written with one dense table, it is solved in the first round."""
    scores = np.random.default_rng(1).normal(size=(variables, labels))
    best = scores[0]
    for row in scores[1:]:
        best = row + np.maximum(best, best.max() - cost)
    model = write_chunk(tmp_path / "model", scores=scores, sides_scopes=chain_scopes(variables), sides_cost=cost)
    done = jobs.label(model, "--max-rounds", 40).done
    assert done["status"] == "converged", f"the optimum is {best.max():.1f}; score {done['score']:.1f}, bound {done['bound']:.1f}"


SMALL_ROBUST = {
    "control": Graph([[0, 2, 0], [0, 0, 0], [0, 0, 0]], [("robust", (0, 1, 2), (1, 2))]),
    "4 variables of 3 labels": Graph([[0, 2, 0]] + [[0, 0, 0]] * 3, [("robust", (0, 1, 2, 3), (1, 2))]),
    "2 variables of 9 labels": Graph([[0, 1] + [0] * 7, [0] * 9], [("robust", (0, 1), (1, 1))]),
}


@pytest.mark.parametrize("case", SMALL_ROBUST)
def test_the_marginals_of_one_small_robust_region_are_exact(tmp_path, case):
    """M4. 81 entries, far below the 4,096 that docs/region-graphs.md says are written out."""
    graph = SMALL_ROBUST[case]
    job, (_, log_z, marginals) = jobs.marginals(graph.write(tmp_path / "model")), graph.truth()
    error = float(np.abs(job.labels - marginals).max())
    assert error < 1e-4
    assert job.done["log_z_bound"] == pytest.approx(log_z, abs=1e-4)


def test_the_score_of_a_region_graph_never_falls(tmp_path):
    """M8. CONTRACT.md: "`score` is that of the best labeling so far, so it never falls ... The result is the last labeling reported"."""
    rng, side = np.random.default_rng(3), np.arange(144).reshape(12, 12)
    scopes = np.r_[np.c_[side[:, :-1].ravel(), side[:, 1:].ravel()], np.c_[side[:-1].ravel(), side[1:].ravel()]]
    tables = rng.integers(-9, 10, (len(scopes), 1, 1)) * np.array([[1, -1], [-1, 1]])
    model = write_chunk(tmp_path / "model", scores=rng.integers(-3, 4, (144, 2)), sides_scopes=scopes, sides_tables=tables)
    job = jobs.label(model, "--tile", 1, "--max-rounds", 11)
    scores = [event["score"] for event in job.rounds]
    assert scores == sorted(scores), scores
    assert (job.rounds[-1]["score"], job.rounds[-1]["digest"]) == (job.done["score"], job.done["digest"])


@pytest.mark.parametrize("tile", [8192, 1], ids=["control", "tiles of 1"])
def test_a_tree_that_has_converged_has_its_exact_log_z(tmp_path, tile):
    """M14. Random trees of up to 12 variables, with scores of up to 1,000 nats."""
    misses = []
    for seed in range(45):
        rng = np.random.default_rng(seed)
        variables = int(rng.integers(4, 13))
        scopes = [(int(rng.integers(max(0, v - 2), v)), v) for v in range(1, variables)]
        graph = Graph(rng.integers(-1000, 1001, (variables, 2)), [("dense", scope, rng.integers(-1000, 1001, (2, 2))) for scope in scopes])
        done, log_z = jobs.marginals(graph.write(tmp_path / "model"), "--tile", tile).done, float(graph.truth()[1])
        misses += [(seed, done["status"], done["round"], done["log_z_bound"], log_z)] * (done["log_z_bound"] > log_z + 0.01)
    assert not misses, f"{len(misses)} of 45: {misses[:3]}"
