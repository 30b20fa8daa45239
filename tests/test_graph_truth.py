"""What is reported of a region graph is true of it, however many labels, tiles or hard constraints it has."""
import json
import math

import numpy as np
import pytest

import jobs
from small_models import Graph, chain_scopes, chain_truth, write_chunk

EQUAL = np.array([[0, -np.inf], [-np.inf, 0]])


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


@pytest.mark.parametrize("goal", ["label", "marginals"])
@pytest.mark.parametrize(("variables", "score"), [(100, 300.5), (100, 3000.5), (8000, 20.5), (100, 3000), (100, 10**8)], ids=["control", "100", "8000", "whole", "huge"])
def test_a_chain_of_hard_constraints_is_solved_whatever_its_evidence_adds_up_to(tmp_path, goal, variables, score):
    """M6. All variables must be equal. The first half wants label 0, and the second half wants label 1 by a fifth more."""
    scores = np.zeros((variables, 2))
    scores[: variables // 2, 0], scores[variables // 2 :, 1] = score, 1.2 * score
    model = write_chunk(tmp_path / "model", scores=scores, same_scopes=chain_scopes(variables), same_tables=[EQUAL])
    job = jobs.solve(goal, model, "--max-rounds", 60)
    if goal == "marginals":
        assert job.labels[:, 1].min() > 0.999, f"label 1 is certain everywhere, but {(job.labels[:, 1] < 0.5).sum()} variables believe in label 0"
    assert job.done["status"] == "converged", job.done


@pytest.mark.parametrize("score", [40.5, 4000.5], ids=["control", "4000"])
def test_no_sum_of_scores_outweighs_a_forbidden_entry(tmp_path, score):
    """M6. A star. Its hub must equal a variable that is observed as 1, and 198 leaves pull it towards 0."""
    scores = np.zeros((200, 2))
    scores[1, 0], scores[2:, 0] = -np.inf, score
    spokes = np.c_[np.arange(2, 200), np.zeros(198, int)]
    model = write_chunk(tmp_path / "model", scores=scores, spokes_scopes=spokes, spokes_cost=score, same_scopes=[[0, 1]], same_tables=[EQUAL])
    assert jobs.label(model, "--max-rounds", 60).labels[0] == 1


@pytest.mark.parametrize(("variables", "options"), [(8191, ()), (8193, ()), (3, ("--tile", 2))], ids=["control", "8193", "3 in tiles of 2"])
def test_a_graph_that_allows_no_labeling_has_no_marginals(tmp_path, variables, options):
    """M7. An odd ring in which neighbours must differ, with two labels."""
    ring = np.c_[np.arange(variables), np.roll(np.arange(variables), -1)]
    model = write_chunk(tmp_path / "model", labels=np.full(variables, 2), differ_scopes=ring, differ_tables=[EQUAL[::-1]])
    output = tmp_path / "beliefs.npy"
    process = jobs.run("marginals", model, "-o", output, "--json", "--max-rounds", 60, *options)
    assert process.returncode == 1 and not output.exists(), process.stdout.splitlines()[-1]


@pytest.mark.parametrize(("variables", "options"), [(8194, ()), (4, ("--tile", 2))])
def test_an_even_ring_has_marginals(tmp_path, variables, options):
    """The control of M7."""
    ring = np.c_[np.arange(variables), np.roll(np.arange(variables), -1)]
    model = write_chunk(tmp_path, labels=np.full(variables, 2), differ_scopes=ring, differ_tables=[EQUAL[::-1]])
    assert np.abs(jobs.marginals(model, "--max-rounds", 60, *options).labels - 0.5).max() < 1e-4


@pytest.mark.parametrize(("variables", "labels"), [(3, 4), (2, 70), (3, 17)], ids=["control", "2x70", "3x17"])
def test_the_marginals_of_a_tree_with_a_large_robust_region_are_exact(tmp_path, variables, labels):
    """M10. One region. All its variables but the last are sure of label 0, and the last is torn between 0 and 1."""
    scores = np.full((variables, labels), -10.0)
    scores[:-1, 0], scores[-1, :2] = 10, 0
    graph = Graph(scores, [("robust", tuple(range(variables)), (2, 2))])
    job, (_, log_z, beliefs) = jobs.marginals(graph.write(tmp_path)), graph.truth()
    assert np.abs(job.labels - beliefs).max() < 1e-4 and log_z <= job.done["log_z_bound"] < log_z + 1e-4


def assert_exact(job, log_z, beliefs):
    assert job.done["status"] == "converged" and "warning" not in job.done, job.done
    assert np.abs(job.labels - beliefs).max() < 1e-4 and log_z <= job.done["log_z_bound"] < log_z + 1e-3


@pytest.mark.parametrize("temperature", [1, 0.002])
@pytest.mark.parametrize(("variables", "labels", "cap"), [(3, 17, 2.5), (13, 2, 99), (9, 3, 4), (9, 3, 99), (4, 20, 99), (6, 7, 5)])
def test_the_marginals_of_a_large_robust_region_are_exact(tmp_path, variables, labels, cap, temperature):
    """M16."""
    graph = Graph(np.random.default_rng(0).normal(size=(variables, labels)), [("robust", tuple(range(variables)), (1.5, cap))])
    assert_exact(jobs.marginals(graph.write(tmp_path), "--temperature", temperature), *graph.truth(temperature)[1:])


@pytest.mark.parametrize("tile", [8192, 2])
@pytest.mark.parametrize("cap", [1, 2.5])
def test_large_robust_regions_that_share_a_variable_have_exact_marginals(tmp_path, cap, tile):
    """M33."""
    graph = Graph(np.random.default_rng(0).normal(size=(5, 17)), [("robust", scope, (1.5, cap)) for scope in ((0, 1, 2), (0, 3, 4))])
    assert_exact(jobs.marginals(graph.write(tmp_path), "--tile", tile), *graph.truth()[1:])


def two_label_region(scores, cost, cap):
    """The log of the weight of all labelings of one robust region, by the count of the second label."""
    by_count = np.zeros(1)
    for first, second in scores:
        by_count = np.logaddexp(np.r_[by_count + first, -np.inf], np.r_[-np.inf, by_count + second])
    count = np.arange(len(by_count))
    return np.logaddexp.reduce(by_count - np.minimum(cap, cost * np.minimum(count, count[::-1])))


@pytest.mark.parametrize("tile", [8192, 50])
@pytest.mark.parametrize(("cost", "cap"), [(0.2, 5), (9, 600)])
def test_a_tree_of_regions_with_a_hundred_members_has_exact_marginals(tmp_path, cost, cap, tile):
    """M16. A chain of three regions, with a Potts edge between each and the next."""
    scores = np.random.default_rng(0).normal(size=(300, 2))
    regions = [("robust", tuple(range(first, first + 100)), (cost, cap)) for first in (0, 100, 200)]
    model = Graph(scores, regions + [("potts", (0, 100), 1.0), ("potts", (150, 200), 1.0)]).write(tmp_path)
    ends, logs = [0, 100, 150, 200], np.zeros((2, 2, 2, 2))
    for labels in np.ndindex(logs.shape):
        held = scores.copy()
        held[ends, 1 - np.array(labels)] = -np.inf
        logs[labels] = sum(two_label_region(part, cost, cap) for part in np.split(held, 3)) - (labels[0] != labels[1]) - (labels[2] != labels[3])
    job, log_z = jobs.marginals(model, "--tile", tile), np.logaddexp.reduce(logs.ravel())
    assert job.done["status"] == "converged" and log_z <= job.done["log_z_bound"] < log_z + 1e-3
    assert job.labels[ends, 0] == pytest.approx([np.exp(logs - log_z).take(0, axis).sum() for axis in range(4)], abs=1e-4)


@pytest.mark.parametrize("kind", ["potts", "robust"])
def test_a_small_junction_tree_is_exact_whatever_its_regions_are(tmp_path, kind):
    """M33. The regions have more than 4,096 entries and lie on a loop, whose one cluster has 343,000."""
    last = ("potts", (0, 2), 5.0) if kind == "potts" else ("robust", (0, 1, 2), (3, 5))
    graph = Graph(np.random.default_rng(0).normal(size=(3, 70)), [("potts", (0, 1), 5.0), ("potts", (1, 2), 5.0), last])
    assert_exact(jobs.marginals(graph.write(tmp_path)), *graph.truth()[1:])


def test_counting_numbers_give_a_robust_region_the_beliefs_of_its_table(tmp_path):
    """M16."""
    graph = Graph(np.random.default_rng(0).normal(size=(3, 17)), [("robust", (0, 1, 2), (1.5, 2.5))])
    table = Graph(np.zeros((3, 17)), graph.regions).score(np.indices(graph.sizes))
    models = {"robust": graph, "dense": Graph(graph.scores, [("dense", (0, 1, 2), table)])}
    robust, dense = (jobs.marginals(model.write(tmp_path / name, extra={0: {"counts": 0.7}})) for name, model in models.items())
    assert np.abs(robust.labels - dense.labels).max() < 1e-4 and robust.done["log_z_bound"] == pytest.approx(dense.done["log_z_bound"], abs=1e-4)


def log_z_of_sixteen(cap):
    """Of one robust region over sixteen variables that prefer none of their sixteen labels."""
    def labelings(most):
        """The number of labelings in which no label is commoner than this."""
        one = np.polynomial.Polynomial([1 / math.factorial(count) for count in range(most + 1)])
        return (one**16).coef[16] * math.factorial(16)

    by_commonest = np.diff([0] + [labelings(most) for most in range(1, 17)])
    return np.log((by_commonest * np.exp(-np.minimum(cap, 0.5 * np.arange(15, -1, -1)))).sum())


def chain_of_regions(folder, count, cap, more=()):
    """So many of those, each of which shares a variable with the next."""
    regions = [("robust", tuple(range(15 * at, 15 * at + 16)), (0.5, cap)) for at in range(count)]
    return Graph(np.zeros((15 * count + 1, 16)), [*regions, *more]).write(folder)


def test_a_robust_region_that_has_no_exact_form_draws_a_warning_among_loops(tmp_path):
    loops = [("dense", (first, second), np.zeros((16, 16))) for second in range(16) for first in range(second)]
    done = jobs.marginals(chain_of_regions(tmp_path, 1, 99, loops)).done
    assert "robust" in done["warning"] and 0 < done["log_z_bound"] - log_z_of_sixteen(99) <= 16 * done["looseness"]


@pytest.mark.parametrize("count, tile", [(1, 8192), (3, 8192), (3, 16)])
def test_a_tree_with_such_a_region_is_refused_with_a_cap_that_makes_it_exact(tmp_path, count, tile):
    process = jobs.run("marginals", chain_of_regions(tmp_path / "high", count, 99), "--tile", tile, "-o", tmp_path / "a.npy")
    assert process.returncode == 2 and "cap below 4," in process.stderr and not (tmp_path / "a.npy").exists()
    done = jobs.marginals(chain_of_regions(tmp_path / "low", count, 3.75), "--tile", tile).done
    assert done["log_z_bound"] == pytest.approx(count * log_z_of_sixteen(3.75) - (count - 1) * np.log(16), abs=1e-3)


@pytest.mark.parametrize("tile", [8192, 2], ids=["control", "tiles of 2"])
def test_a_chain_with_hard_constraints_gets_a_labeling_in_any_tiles(tmp_path, tile):
    """M11. Neighbours must differ, so there are two allowed labelings. Tiles of 2 make several districts of it."""
    scores = np.random.default_rng(0).normal(size=(1200, 2))
    model = write_chunk(tmp_path / "model", scores=scores, differ_scopes=chain_scopes(1200), differ_tables=[EQUAL[::-1]])
    labels = jobs.label(model, "--tile", tile).labels
    assert (labels[1:] != labels[:-1]).all()


@pytest.mark.parametrize("padding", [0, np.nan, np.inf, 1e9, 0.1])
def test_columns_beyond_a_variables_labels_are_ignored(tmp_path, padding):
    """M13."""
    table = [[0, -1, -1], [-1, 0, -1], [padding] * 3]
    model = write_chunk(tmp_path, scores=[[0, 4, padding], [0, 0, 4]], labels=[2, 3], sides_scopes=[[0, 1]], sides_tables=[table])
    job = jobs.label(model)
    assert job.labels.tolist() == [1, 2] and repr(job.done["score"]) == "7"


def test_a_chain_with_hard_constraints_gets_a_labeling_in_several_districts(tmp_path):
    """M17. A job that tightens finds its cycles a district at a time."""
    scores = np.random.default_rng(0).normal(size=(1200, 2))
    model = write_chunk(tmp_path, scores=scores, differ_scopes=chain_scopes(1200), differ_tables=[EQUAL[::-1]])
    labels = jobs.label(model, "--tile", 2, "--tighten", "--max-rounds", 20).labels
    assert (labels[1:] != labels[:-1]).all()


def large_ring(folder, variables):
    """Neighbours must differ. Each variable has 40 labels of which two are allowed, so it takes more than 48 MiB."""
    scores = np.full((variables, 40), -np.inf, "float32")
    scores[:, :2] = np.random.default_rng(0).integers(0, 9, (variables, 2))
    ring = np.c_[np.arange(variables), np.roll(np.arange(variables), -1)]
    return write_chunk(folder / "model", scores=scores, differ_scopes=ring, differ_tables=[np.where(np.eye(40), -np.inf, 0)])


def test_a_hard_graph_too_large_to_search_at_once_gets_a_labeling(tmp_path):
    """M17."""
    labels = jobs.label(large_ring(tmp_path, 110_000), "--max-rounds", 5).labels
    assert (labels != np.roll(labels, 1)).all() and labels.max() == 1


@pytest.mark.parametrize("goal", ["label", "marginals"])
def test_a_hard_graph_too_large_to_search_at_once_is_proven_infeasible(tmp_path, goal):
    """M17."""
    output = tmp_path / "answer.npy"
    process = jobs.run(goal, large_ring(tmp_path, 110_001), "-o", output, "--json", "--max-rounds", 5)
    assert process.returncode == 1 and not output.exists() and '"status":"infeasible"' in process.stdout


def test_there_are_no_marginals_while_the_search_cannot_tell_whether_anything_is_allowed(tmp_path):
    """M17. Fifteen variables of fourteen labels must all differ, and backtracking takes 14! steps to see that they cannot."""
    model = write_chunk(tmp_path / "model", labels=np.full(15, 14), differ_scopes=np.transpose(np.triu_indices(15, 1)), differ_tables=[np.where(np.eye(14), -np.inf, 0)])
    output = tmp_path / "beliefs.npy"
    process = jobs.run("marginals", model, "-o", output, "--json", "--max-rounds", 2)
    assert process.returncode == 1 and not output.exists() and '"status":"no_labeling"' in process.stdout


@pytest.mark.parametrize("tile", [8192, 1000])
def test_a_code_that_its_scores_decode_has_marginals(tmp_path, tile):
    """M54. Backtracking cannot satisfy 1,500 checks of parity, but only 3% of the bits were received wrongly."""
    rng = np.random.default_rng(0)
    sent, checks = rng.integers(2, size=3000), np.concatenate([rng.permutation(3000).reshape(-1, 6) for _ in range(3)])
    tables = [np.where(np.indices([2] * 6).sum(0) % 2 == parity, 0, -np.inf) for parity in (0, 1)]
    scores = 3.4 * np.eye(2)[sent ^ (rng.random(3000) < 0.03)]
    model = write_chunk(tmp_path, scores=scores, checks_scopes=checks, checks_tables=tables, checks_table=sent[checks].sum(1) % 2, checks_counts=0.1)
    assert jobs.marginals(model, "--tile", tile, "--max-rounds", 1).done["log_z_bound"] >= scores[np.arange(3000), sent].sum()


# Taken off all scores of one variable, it changes no belief, but no smaller number can then stand for the huge ones.
NO_ROUND_NUMBER = 123_456_789


def chain_with_an_outlier(folder, unit, constant=0):
    scores = unit * np.random.default_rng(0).normal(size=(300, 3))
    scores[0, 0] = -1e9
    scores[1] -= constant
    graph = Graph(scores, [("potts", scope, 0.7 * unit) for scope in chain_scopes(300)])
    return graph, graph.write(folder / "model"), (scores, np.full(299, 0.7 * unit))


@pytest.mark.parametrize("constant", [0, NO_ROUND_NUMBER])
@pytest.mark.parametrize("unit", [1, 1e-3, 1e-5], ids=["control", "thousandths", "below the unit"])
def test_an_outlier_does_not_hide_the_gap_of_a_graph(tmp_path, unit, constant):
    """M19. Without the constant, the outlier is lifted (M57)."""
    graph, model, chain = chain_with_an_outlier(tmp_path, unit, constant)
    job, best = jobs.label(model), chain_truth(*chain)[0]
    gap = (best - graph.score(job.labels)) / (chain[0].max(1).sum() - best)
    assert job.done["gap"] is None or job.done["gap"] >= gap
    assert job.done["status"] == "converged" if unit >= 1e-3 or not constant else job.done["status"] == "stalled" and "rounded" in job.done["hint"]


@pytest.mark.parametrize("tile", [8192, 500])
@pytest.mark.parametrize("kind", ["label", "pair", "unavoidable", "evidence"])
def test_a_graph_with_few_conflicts_converges_beside_a_huge_number(tmp_path, kind, tile):
    """M57."""
    scores = 4 * np.eye(3)[np.arange(3000) // 100 % 2] + np.random.default_rng(0).normal(size=(3000, 3))
    penalty = 0.7 * (1 - np.eye(3))
    penalty[0, 2] += 1e9 * (kind == "pair")
    scores[::50] += {"label": [0, 0, -1e9], "pair": 0, "unavoidable": -1e9, "evidence": [1e9, 0, 0]}[kind]
    job = jobs.label(write_chunk(tmp_path, scores=scores, sides_scopes=chain_scopes(3000), sides_tables=[-penalty]), "--tile", tile)
    best, labels = chain_truth(scores, np.ones(2999), penalty)[0], job.labels.astype(int)
    score = scores[np.arange(3000), labels].sum() - penalty[labels[:-1], labels[1:]].sum()
    assert job.done["status"] == "converged" and job.done["score"] == pytest.approx(score, abs=1e-3, rel=0)
    assert best <= job.done["bound"] and best - score <= job.done["gap"] * (scores.max(1).sum() - best) + 1e-4


def test_an_outlier_does_not_spoil_the_beliefs_of_a_graph(tmp_path):
    """M19."""
    _, model, chain = chain_with_an_outlier(tmp_path, 1e-3)
    assert np.abs(jobs.marginals(model, "--temperature", 0.004).labels - chain_truth(*chain, None, 0.004)[2]).max() <= 0.01
    assert np.abs(jobs.marginals(model, "--temperature", 0.001).labels - chain_truth(*chain, None, 0.001)[2]).max() <= 1e-4


@pytest.mark.parametrize("tile", [8192, 64], ids=["control", "tiles of 64"])
def test_a_star_with_large_scores_has_exact_marginals_in_any_tiles(tmp_path, tile):
    """M20. Half of the leaves want each label, so their pulls on the hub cancel."""
    scores = np.array([[0, 0.4]] + [[4000.5, 0]] * 100 + [[0, 4000.5]] * 100)
    model = Graph(scores, [("potts", (0, leaf), 3960.5) for leaf in range(1, 201)]).write(tmp_path / "model")
    job = jobs.marginals(model, "--tile", tile, "--max-rounds", 60)
    assert job.done["status"] == "converged" and job.labels[0, 0] == pytest.approx(1 / (1 + np.exp(0.4)), abs=0.002)


@pytest.mark.parametrize("kind", [float, int])
def test_a_hub_that_two_chunks_pull_apart_follows_the_stronger(tmp_path, kind):
    """M20. Either pull is far beyond 65,536 nats."""
    big = kind(4000.5)
    scores = np.array([[0, 0]] + [[big, 0]] * 100 + [[0, big]] * 130)
    graph = Graph(scores, [("potts", (leaf, 0), big - 40) for leaf in range(1, 231)])
    model, best = graph.write(tmp_path / "model", [0] + [1] * 100 + [2] * 130), graph.score([1] + [0] * 100 + [1] * 130)
    assert_exact(jobs.marginals(model, "--max-rounds", 60), best, np.eye(2)[[1] + [0] * 100 + [1] * 130])
    done = jobs.label(model, "--max-rounds", 60).done
    assert done["status"] == "converged" and done["score"] == pytest.approx(best, abs=1e-3)


@pytest.mark.parametrize(("unit", "outlier"), [(1e-6, -1e7), (1e-10, 0), (1e-13, 0)], ids=["a smaller outlier", "tiny", "below the unit"])
def test_a_fine_unit_does_not_hide_the_gap_of_a_graph(tmp_path, unit, outlier):
    """M34."""
    scores = unit * np.random.default_rng(0).normal(size=(300, 3))
    scores[0, 0] = outlier
    graph = Graph(scores, [("potts", scope, 0.7 * unit) for scope in chain_scopes(300)])
    job, best = jobs.label(graph.write(tmp_path / "model")), chain_truth(scores, np.full(299, 0.7 * unit))[0]
    assert job.done["gap"] is None or job.done["gap"] >= (best - graph.score(job.labels)) / (scores.max(1).sum() - best)
    assert job.done["status"] == "stalled" and "rounded" in job.done["hint"]
    if outlier:
        beliefs = chain_truth(scores, np.full(299, 0.7 * unit), None, unit)[2]
        assert np.abs(jobs.marginals(tmp_path / "model", "--temperature", unit).labels - beliefs).max() < 1e-3
        return
    refused = jobs.run("marginals", tmp_path / "model", "-o", tmp_path / "beliefs.npy", "--temperature", unit)
    assert refused.returncode == 2 and "cannot be rounded" in refused.stderr


def test_a_graph_whose_factors_all_have_their_way_has_no_gap(tmp_path):
    """The control of M34."""
    done = jobs.label(Graph([[0.3, 0.1], [0.7, 0.2]], [("potts", (0, 1), 0.1)]).write(tmp_path), "--tolerance", 0).done
    assert (done["status"], done["gap"], done["bound"]) == ("converged", 0, done["score"])


def test_rounding_does_not_add_up_to_a_wrong_belief(tmp_path):
    """M34. The variables move as one. Each prefers label 1 by a sixtieth of the unit that the outliers leave."""
    scores = np.tile([0, 1e-6, -1e9, -1e8], (3000, 1))
    scores[0] -= NO_ROUND_NUMBER
    model = write_chunk(tmp_path / "model", scores=scores, sides_scopes=chain_scopes(3000), sides_cost=9.5)
    process = jobs.run("marginals", model, "-o", tmp_path / "beliefs.npy", "--temperature", 0.1)
    assert process.returncode == 2 and "cannot be rounded" in process.stderr


def test_a_graph_of_small_fractions_takes_a_high_temperature(tmp_path):
    """M36."""
    graph = Graph([[0.1, 4000.3], [0.2, 0]], [("potts", (0, 1), 900.7)])
    assert_exact(jobs.marginals(graph.write(tmp_path), "--temperature", 1e5), *graph.truth(1e5)[1:])


@pytest.mark.parametrize("chunks", [1, 3])
@pytest.mark.parametrize("violations", [0, 2])
@pytest.mark.parametrize("kind", ["table", "cost", "cap"])
def test_a_huge_number_may_stand_for_forbidden_in_a_large_graph(tmp_path, kind, violations, chunks):
    """M38. Each violation is a variable that has nothing but huge entries."""
    scores = np.random.default_rng(0).normal(size=(1500, 3))
    strengths = np.where(np.arange(1499) % 50 == 7, 1e9 if kind == "cost" else 8.3, 0.7)
    penalty = np.array([[0, 1, 1e9 / 0.7], [1, 0, 1], [1e9 / 0.7, 1, 0]]) if kind == "table" else None
    if kind == "table":
        strengths[:] = 0.7
    _, log_z, beliefs = chain_truth(scores, strengths, penalty)
    scores[:violations] -= 1e9
    regions = [("potts", scope, cost) for scope, cost in zip(chain_scopes(1500), strengths)]
    if kind == "table":
        regions = [("dense", scope, -cost * penalty) for _, scope, cost in regions]
    if kind == "cap":
        regions[7::50] = [("robust", scope, (cost, 1e9)) for _, scope, cost in regions[7::50]]
    job = jobs.marginals(Graph(scores, regions).write(tmp_path / "graph", np.arange(1500) * chunks // 1500))
    assert_exact(job, log_z - 1e9 * violations, beliefs)


@pytest.mark.parametrize("outliers", [[-1e9], [-1e9, -1e8], [-1e9, -7_654_321.5]], ids=str)
def test_small_preferences_add_up_rightly_beside_a_huge_number(tmp_path, outliers):
    """M38 and M52, on M34's graph."""
    scores = np.tile([0, 1e-6, *outliers], (3000, 1))
    job = jobs.marginals(write_chunk(tmp_path, scores=scores, sides_scopes=chain_scopes(3000), sides_cost=9.5), "--temperature", 0.1)
    assert np.abs(job.labels - chain_truth(scores, np.full(2999, 9.5), None, 0.1)[2]).max() < 1e-4


def test_a_hub_of_whole_numbers_may_have_many_huge_costs(tmp_path):
    """M38. They add up to more than a message can carry."""
    scores = np.random.default_rng(0).integers(0, 2, (201, 2))
    model = write_chunk(tmp_path, scores=scores, spokes_scopes=[(0, leaf) for leaf in range(1, 201)], spokes_cost=10**9)
    log_z = np.logaddexp(*scores.sum(0))
    assert_exact(jobs.marginals(model, "--tile", 64), log_z, np.exp(scores.sum(0) - log_z))


def lattice_scopes(side):
    at = np.arange(side * side).reshape(side, side)
    return np.r_[np.c_[at[:, :-1].ravel(), at[:, 1:].ravel()], np.c_[at[:-1].ravel(), at[1:].ravel()]]


def test_a_large_hard_lattice_with_evidence_has_marginals(tmp_path):
    """M39. Neighbours' heights differ by at most 1, and one in a hundred is known. Counting numbers make the round quick."""
    heights = (2 + 2 * np.sin(np.add.outer(np.arange(400), np.arange(400)) / 9)).round().astype(int).ravel()
    is_known = np.random.default_rng(0).random(len(heights)) < 0.01
    scores = np.where(is_known[:, None] & (np.arange(5) != heights[:, None]), -np.inf, 0)
    table = np.where(np.abs(np.subtract.outer(np.arange(5), np.arange(5))) > 1, -np.inf, 0)
    model = write_chunk(tmp_path, scores=scores, steps_scopes=lattice_scopes(400), steps_tables=[table], steps_counts=1.0)
    assert (jobs.marginals(model, "--max-rounds", 1).labels.argmax(1) == heights)[is_known].all()


def test_forbidden_entries_add_nothing_to_the_memory_of_a_lattices_marginals(tmp_path):
    """M40."""
    def memory(entry):
        model = write_chunk(tmp_path, labels=np.full(250 * 250, 5), differ_scopes=lattice_scopes(250), differ_tables=[np.where(np.eye(5), entry, 0)])
        return jobs.events_of(jobs.succeed("marginals", model, "--dry-run", "--json", "--threads", 1))[0]["memory_needed_bytes"]

    assert memory(-np.inf) < 1.01 * memory(-9)


def test_rounding_does_not_add_up_over_the_branches_of_a_tree(tmp_path):
    """M41. Each level of a binary tree acts on the root more than the level above it."""
    scopes, row = np.c_[np.arange(1, 8191), np.arange(8190) // 2], np.array([0, 1e-6])
    belief = row / 0.1
    for _ in range(12):
        belief = row / 0.1 + 2 * np.logaddexp(belief, belief[::-1] - 3)
    for outliers in ([-1e9], [-1e9, -1e8]):
        scores = np.tile([*row, *outliers], (8191, 1))
        model = write_chunk(tmp_path / "one", scores=scores, sides_scopes=scopes, sides_cost=0.3)
        assert jobs.marginals(model, "--temperature", 0.1).labels[0, :2] == pytest.approx(np.exp(belief - np.logaddexp(*belief)), abs=1e-4)
    scores[0] -= NO_ROUND_NUMBER
    model = write_chunk(tmp_path / "two", scores=scores, sides_scopes=scopes, sides_cost=0.3)
    refused = jobs.run("marginals", model, "-o", tmp_path / "beliefs.npy", "--temperature", 0.1)
    assert refused.returncode == 2 and "cannot be rounded" in refused.stderr


@pytest.mark.parametrize("options", [(), ("--tile", 2)], ids=["in its chunks", "cut anew"])
def test_an_export_keeps_huge_entries_and_the_fractions_beside_them(tmp_path, options):
    """M60. Each variable's second label is better by less than 2^-14."""
    scores = np.tile([0.10001, 0.10002, -1e9], (4, 1))
    regions = [("potts", (0, 1), 1e9), ("robust", (1, 2, 3), (0.3, 2e9)), ("dense", (2, 3), np.eye(3) * 1e9 + 0.7)]
    graph, copy = Graph(scores, regions), tmp_path / "copy"
    jobs.succeed("export", graph.write(tmp_path / "model", [0, 0, 1, 1]), "-o", copy, *options)
    chunks = [np.load(path) for path in copy.glob("*.npz")]
    given = {"scores": scores[0], "potts_cost": 1e9, "robust_cost": 0.3, "robust_cap": 2e9, "dense_3_3_tables": regions[2][2]}
    for name, value in given.items():
        written = np.concatenate([chunk[name] for chunk in chunks if name in chunk])
        assert np.abs(written - value).max() <= 2.0**-32, name
    assert jobs.label(copy).done["score"] == pytest.approx(graph.truth()[0], abs=1e-6, rel=0)


def weighted_chain(folder, scores, costs, spread=1.0):
    """The arguments for a chain whose weights add a feature to label 0 and double each cost, and the chain that they make."""
    features, weights = np.float32(spread * np.random.default_rng(0).normal(size=(len(scores), 1))), folder / "weights.json"
    classes, terms = [{"bias": 0, "weights": [one]} for one in (1, 0)], [{"kind": "potts", "ramp": None, "unit": 1, "weight": 2}]
    weights.write_text(json.dumps({"standardise": [[0, 1]], "classes": classes, "region_features": 0, "terms": terms}))
    model = write_chunk(folder / "model", scores=scores, features=features, sides_scopes=chain_scopes(len(scores)), sides_cost=costs)
    return (model, "--weights", weights), (np.array(scores, float) + features * [1, 0], 2 * np.array(costs, float))


HUGE_UNDER_WEIGHTS = {
    "control: labels are ruled out": ([[0, -1e9], [0, 0], [-123_456_789, 0]], [1, 1]),
    "evidence": ([[1e9, 0], [0, 0], [0, 0]], [1, 1]),
    "unavoidable": ([[-2e9, -1e9], [0, 0], [-1e9, -1e9]], [1, 1]),
    "conflicting": ([[0, -2e9], [-1e9, 0], [0, 0]], [1.5e9, 1]),
}


@pytest.mark.parametrize("case", HUGE_UNDER_WEIGHTS)
def test_weights_keep_a_graphs_huge_entries(tmp_path, case):
    """M62."""
    arguments, (scores, costs) = weighted_chain(tmp_path, *HUGE_UNDER_WEIGHTS[case])
    (best, log_z, beliefs), labeling, marginals = chain_truth(scores, costs), jobs.label(*arguments), jobs.marginals(*arguments)
    assert scores[range(3), labeling.labels].sum() - costs @ (np.diff(labeling.labels) != 0) == pytest.approx(best, abs=1e-4, rel=0)
    assert best - 1e-6 <= labeling.done["score"] <= labeling.done["bound"] <= best + 1e-4
    assert log_z <= marginals.done["log_z_bound"] <= log_z + 1e-4 and np.abs(marginals.labels - beliefs).max() <= 1e-4


@pytest.mark.parametrize("goal", ["label", "marginals"])
@pytest.mark.parametrize(("first", "exit_code"), [([0, -987_654_321], 1), ([987_654_321, 0], 2), ([-2e9, -987_654_321], 2)])
def test_or_they_refuse_those_that_they_cannot_keep(tmp_path, goal, first, exit_code):
    """M62. These have no common measure. A huge best entry is seen at once, but a conflict only by solving (M65)."""
    arguments, _ = weighted_chain(tmp_path, [first, [-314_159_265, 0], [0, 0]], [577_215_664, 1])
    process = jobs.run(goal, *arguments, "-o", tmp_path / "answer.npy")
    assert process.returncode == exit_code and "write -inf" in process.stderr and not (tmp_path / "answer.npy").exists()


@pytest.mark.parametrize("outliers", [[1e9, 1e9], [987_654_321, 314_159_265]])
def test_an_outlier_does_not_hide_the_gap_of_a_weighted_graph(tmp_path, outliers):
    """M63 and M72. Each variable likes its second label better by less than 2^-14."""
    scores = np.tile([1e-6, 5e-5], (200, 1))
    scores[[0, 1], [0, 1]] = -np.array(outliers)
    arguments, (scores, costs) = weighted_chain(tmp_path, scores, np.r_[0.5, np.full(198, 0.001)], spread=0)
    job, best = jobs.label(*arguments), chain_truth(scores, costs)[0]
    score = scores[range(200), job.labels].sum() - costs @ (np.diff(job.labels) != 0)
    assert job.done["status"] == "converged" and best - score <= job.done["gap"] * (scores.max(1).sum() - best)
    assert best <= job.done["bound"]


def masked_chain(folder, scores, table):
    """The arguments for a chain with one table, whose strength follows a feature, and the graph that the weights make."""
    rng, weights = np.random.default_rng(0), folder / "weights.json"
    ramps, scopes = rng.integers(1024, size=len(scores) - 1) / 1024, chain_scopes(len(scores))
    terms = [{"kind": "dense", "ramp": ramp, "unit": 1, "weight": 0.8125} for ramp in (None, {"feature": 0, "from": 0, "to": 1})]
    classes = [{"bias": 0, "weights": [0]}] * len(table)
    weights.write_text(json.dumps({"standardise": [[0, 1]], "classes": classes, "region_features": 1, "terms": terms}))
    arrays = {"sides_scopes": scopes, "sides_tables": [table] * len(scopes), "sides_features": np.float32(ramps[:, None])}
    model = write_chunk(folder / "model", scores=scores, features=np.zeros((len(scores), 1), np.float32), **arrays)
    return (model, "--weights", weights), (np.array(scores, float), 0.8125 * (1 + ramps), -np.array(table))


@pytest.mark.parametrize("tile", [1000, 16])
def test_learned_strengths_may_multiply_masks(tmp_path, tile):
    """M65. The weighted masks have no common measure, but a labeling can avoid them all."""
    scores = np.random.default_rng(1).normal(size=(100, 3))
    scores[::7, 1] = -1e9
    arguments, (scores, strengths, penalty) = masked_chain(tmp_path, scores, [[0.5, 0, -1e9], [0, 0.5, 0.25], [0, -0.5, 0.5]])
    best, log_z, beliefs = chain_truth(scores, strengths, penalty)
    labeling, marginals = jobs.label(*arguments, "--tile", tile, "--tolerance", 1e-4), jobs.marginals(*arguments, "--tile", tile)
    score = scores[range(100), labeling.labels].sum() - strengths @ penalty[labeling.labels[:-1], labeling.labels[1:]]
    assert labeling.done["status"] == marginals.done["status"] == "converged"
    assert best - 0.01 <= score <= labeling.done["score"] <= score + 1e-3 and best <= labeling.done["bound"]
    assert log_z <= marginals.done["log_z_bound"] <= log_z + 0.01 and np.abs(marginals.labels - beliefs).max() <= 1e-3


@pytest.mark.parametrize("goal", ["label", "marginals"])
def test_but_no_answer_rests_on_masks_that_cannot_be_avoided(tmp_path, goal):
    """M62 and M65. The ends differ, so some pair must. Once clamped, all pairs would cost the same."""
    arguments, _ = masked_chain(tmp_path, [[0, -1e9]] + [[0, 0]] * 8 + [[-1e9, 0]], [[0, -1e9], [-1e9, 0]])
    process = jobs.run(goal, *arguments, "-o", tmp_path / "answer.npy")
    assert process.returncode == 1 and "write -inf" in process.stderr and not (tmp_path / "answer.npy").exists()


def test_marginals_with_weights_take_a_mask_beside_a_forbidden_pair(tmp_path):
    """M66."""
    scores = np.random.default_rng(1).normal(size=(10, 3))
    scores[::7, 1] = -1e9
    arguments, chain = masked_chain(tmp_path, scores, [[0.5, 0, 0], [0, 0.5, -np.inf], [0, -0.5, 0.5]])
    assert np.abs(jobs.marginals(*arguments).labels - chain_truth(*chain)[2]).max() <= 1e-3


def hard_chain(folder, variables, mask, is_weighted, spread=1.0):
    """The arguments for a chain that forbids one transition, and masks every seventh variable's second label, and that chain."""
    scores = spread * np.random.default_rng(1).normal(size=(variables, 3))
    scores[::7, 1] = mask
    table = spread * np.array([[0.5, 0, 0], [0, 0.5, -np.inf], [0, -0.5, 0.5]])
    if is_weighted:
        return masked_chain(folder, scores, table)
    model = write_chunk(folder / "model", scores=scores, sides_scopes=chain_scopes(variables), sides_tables=[table])
    return (model,), (scores, np.ones(variables - 1), -table)


@pytest.mark.parametrize("tile", [8192, 700])
@pytest.mark.parametrize("mask", [-1e9, -1e6, "any"])
def test_they_take_any_number_of_them(tmp_path, mask, tile):
    """M66. The masks add up to far more than a message can carry, but no likely labeling pays one."""
    mask = -(10 ** np.random.default_rng(0).uniform(3, 9.5, 1000)) if mask == "any" else mask
    arguments, chain = hard_chain(tmp_path, 7000, mask, is_weighted=True)
    job, (_, log_z, beliefs) = jobs.marginals(*arguments, "--tile", tile), chain_truth(*chain)
    assert job.done["status"] == "converged" and np.abs(job.labels - beliefs).max() <= 1e-3
    assert log_z <= job.done["log_z_bound"] <= log_z + 0.05


@pytest.mark.parametrize(("mask", "temperature"), [(-1e9, 1), (-1e6, 1), (-1e5, 0.3)])
def test_so_do_marginals_without_weights(tmp_path, mask, temperature):
    """M70."""
    arguments, chain = hard_chain(tmp_path, 30_000, mask, is_weighted=False)
    job, (_, log_z, beliefs) = jobs.marginals(*arguments, "--temperature", temperature), chain_truth(*chain, temperature)
    assert job.done["status"] == "converged" and np.abs(job.labels - beliefs).max() <= 1e-3
    assert log_z <= job.done["log_z_bound"] <= log_z + 0.2


@pytest.mark.parametrize("tile", [8192, 50])
@pytest.mark.parametrize(("evidence", "exit_code"), [(1e5, 0), (3e6, 1)])
def test_no_belief_rests_on_learned_evidence_that_messages_cannot_carry(tmp_path, evidence, exit_code, tile):
    """M71. All variables must be equal. The features say 0 in the first half, and 1 by a fifth more in the second."""
    features, weights = np.repeat(np.float32([[1], [-1.2]]), 200, 0), tmp_path / "weights.json"
    classes = [{"bias": 0, "weights": [one]} for one in (evidence, 0)]
    weights.write_text(json.dumps({"standardise": [[0, 1]], "classes": classes, "region_features": 0, "terms": []}))
    model = write_chunk(tmp_path / "model", labels=np.full(400, 2), features=features, same_scopes=chain_scopes(400), same_tables=[EQUAL])
    process = jobs.run("marginals", model, "--weights", weights, "--tile", tile, "-o", tmp_path / "beliefs.npy")
    assert process.returncode == exit_code
    if exit_code == 0:
        assert np.load(tmp_path / "beliefs.npy")[:, 1].min() > 0.999
    else:
        assert "more than marginals can carry" in process.stderr and not (tmp_path / "beliefs.npy").exists()


def test_under_weights_rounding_does_not_add_up_to_a_wrong_belief(tmp_path):
    """M72, on M34's graph. The variables move as one, and the masks have no common measure."""
    scores = np.tile([0, 1e-6, -987_654_321, -314_159_265], (3000, 1))
    weights, classes = tmp_path / "weights.json", [{"bias": 0, "weights": [0]}] * 4
    weights.write_text(json.dumps({"standardise": [[0, 1]], "classes": classes, "region_features": 0, "terms": []}))
    model = write_chunk(tmp_path / "model", scores=scores, features=np.zeros((3000, 1), "float32"), sides_scopes=chain_scopes(3000), sides_cost=9.5)
    assert np.abs(jobs.marginals(model, "--weights", weights).labels - chain_truth(scores, np.full(2999, 9.5))[2]).max() <= 2e-3


def test_a_large_weighted_graph_with_both_kinds_of_mask_converges(tmp_path):
    """M72."""
    arguments, (scores, strengths, penalty) = hard_chain(tmp_path, 200_000, -1e9, is_weighted=True, spread=0.3)
    job = jobs.label(*arguments)
    score = scores[range(len(scores)), job.labels].sum() - strengths @ penalty[job.labels[:-1], job.labels[1:]]
    assert job.done["status"] == "converged" and score <= job.done["score"] <= job.done["bound"] <= score + 10


def test_so_does_one_without_weights(tmp_path):
    """M73."""
    arguments, _ = hard_chain(tmp_path, 200_000, -1e9, is_weighted=False)
    assert jobs.label(*arguments).done["status"] == "converged"


@pytest.mark.parametrize("masks", [-1e9, -np.random.default_rng(2).uniform(1e8, 4e9, 28_572)], ids=["alike", "unlike"])
def test_a_large_graph_with_masks_and_no_free_label_converges(tmp_path, masks):
    """Each label forbids one of the next variable's."""
    scores = np.random.default_rng(1).normal(size=(200_000, 3))
    scores[::7, 1] = masks
    table = np.array([[0.5, -np.inf, 0], [0, 0.5, -np.inf], [-np.inf, -0.5, 0.5]])
    model = write_chunk(tmp_path / "model", scores=scores, sides_scopes=chain_scopes(len(scores)), sides_tables=[table])
    assert jobs.label(model).done["status"] == "converged"


@pytest.mark.parametrize("has_free_label", [True, False])
def test_a_labeling_pays_the_fewest_masks_where_many_conflict(tmp_path, has_free_label):
    """M73. Neighbours must be equal, unless one has the last label, which is always masked. The first half says 0, and the longer half 1."""
    scores = np.random.default_rng(1).normal(size=(30_000, 3 if has_free_label else 2))
    scores[:14_000, 1] = scores[14_000:, 0] = scores[:, 2:] = -1e9
    table = np.array([[0, -np.inf, 0], [-np.inf, 0, 0], [0, 0, 0]])[: scores.shape[1], : scores.shape[1]]
    model = write_chunk(tmp_path / "model", scores=scores, sides_scopes=chain_scopes(len(scores)), sides_tables=[table])
    job = jobs.label(model)
    assert job.done["status"] == "converged"
    assert (scores[range(len(scores)), job.labels] == -1e9).sum() == (1 if has_free_label else 14_000)


@pytest.mark.parametrize("tile", [pytest.param(8192, id="control"), pytest.param(2, marks=pytest.mark.known_bug("W14", fails_with="assert -3 == 0"))])
def test_a_chain_of_ties_gets_its_optimum_in_several_districts(tmp_path, tile):
    """Equal neighbours cost 1, and nothing else counts."""
    model = write_chunk(tmp_path, scores=np.zeros((1200, 2)), differ_scopes=chain_scopes(1200), differ_tables=[-np.eye(2)])
    assert jobs.label(model, "--tile", tile, "--threads", 2).done["score"] == 0
