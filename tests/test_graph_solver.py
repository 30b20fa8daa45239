"""How good the answers on region graphs are: against proven optima, an LP solver, exact marginals and the grid solver."""
import itertools
import json
import re

import numpy as np
import pytest

import jobs
import uai

FINE = ("--tile", 32, "--tolerance", 1e-5)
COMPETITION = """Segmentation_11 Segmentation_12 Segmentation_13 Segmentation21_11 Segmentation21_15 ObjectDetection_11
ObjectDetection_12 ImageAlignment_12 pdb2erl pdb2mcm pdb1aho Grids_11 Grids_12 Grids_15 Pedigree_11""".split()


@pytest.mark.parametrize("name", COMPETITION)
def test_a_competition_model_gets_the_lps_bound_and_where_that_is_tight_the_optimum(test_data, name):
    model, known = uai.competition(test_data / "uai")[name]
    job, best, lp = jobs.label(*model, *FINE), known["map_score"], known["lp_bound"]
    assert best - 1e-7 <= job.done["bound"] <= lp + 0.002 * abs(lp)
    assert job.done["score"] == pytest.approx(uai.Model.read(model[0]).score(job.labels), abs=1e-6)
    if lp < best + 1e-6:
        assert job.done["status"] == "converged" and job.done["score"] == pytest.approx(best, abs=1e-6)


@pytest.mark.parametrize("name", ["Grids_11", "Grids_12", "Grids_15", "pdb1aho"])
def test_tightening_closes_half_the_gap(test_data, name):
    model, known = uai.competition(test_data / "uai")[name]
    bound = jobs.label(*model, *FINE, "--tighten").done["bound"]
    assert known["map_score"] - 1e-7 <= bound <= (known["map_score"] + known["lp_bound"]) / 2


@pytest.mark.parametrize("name", ["Segmentation_12", "Grids_12"])
def test_marginals_are_exact_where_the_junction_tree_is_small(test_data, name):
    model, known = uai.competition(test_data / "uai")[name]
    job, exact = jobs.marginals(*model), uai.read_marginals(test_data / "uai" / known["marginals_file"])
    assert -1e-7 <= job.done["log_z_bound"] - known["log_z"] < 1e-4
    assert np.abs(job.labels - exact).max() < 1e-5


@pytest.mark.parametrize("kind", uai.MADE_UP)
def test_a_made_up_model_gets_the_lps_bound(tmp_path, kind):
    model = uai.MADE_UP[kind](np.random.default_rng(6))
    job, lp = jobs.label(model.write(tmp_path / "m.uai"), *FINE), model.lp_bound()
    assert lp - 1e-5 <= job.done["bound"] <= lp + 0.002 * abs(lp)
    assert job.done["score"] == pytest.approx(model.score(job.labels), abs=1e-6)
    if kind in ("attractive grid", "tied tree", "star"):
        assert job.done["status"] == "converged"


def test_marginals_of_a_dense_frustrated_model_stop_swinging(tmp_path):
    """Two layers of spins, each joined to all of the other, like the competitions' DBN models."""
    rng, spin = np.random.default_rng(1), np.array([1.0, -1.0])
    factors = [([a], np.exp(rng.normal(size=2))) for a in range(40)]
    factors += [([a, b], np.exp(rng.normal() * np.outer(spin, spin))) for a in range(20) for b in range(20, 40)]
    job = jobs.marginals(uai.Model([2] * 40, factors).write(tmp_path / "m.uai"), "--max-rounds", 200)
    assert job.done["status"] == "converged"


def test_tightening_a_graph_of_any_size_is_left_to_admission(tmp_path):
    job = jobs.label("regions:70000,seed=1,labels=4", "--tighten", "--max-rounds", 1)
    assert job.done["score"] <= job.done["bound"]
    process = jobs.run("label", "regions:20000000,seed=1", "--tighten", "--memory", "4GiB", "--dry-run", "-o", tmp_path / "out.npy")
    assert process.returncode == 3 and "available" in process.stderr, process.stderr


def test_a_job_that_does_not_converge_says_what_to_try(tmp_path):
    model, output = uai.ising(np.random.default_rng(3), 9, -4, 4).write(tmp_path / "m.uai"), ("-o", tmp_path / "out.npy")
    assert re.search("stalled.*hint .*--tighten", jobs.succeed("label", model, *output), re.DOTALL)
    assert re.search("NOT CONVERGED.*hint .*--tile", jobs.succeed("marginals", model, *output, "--tile", 12, "--max-rounds", 3), re.DOTALL)
    assert "hint" not in jobs.label(model, "--tighten").done | jobs.marginals(model).done


def test_a_contradiction_that_no_single_table_shows_is_proven(tmp_path):
    """Five variables, all different, with four labels."""
    model = uai.Model([4] * 5, [([a, b], 1 - np.eye(4)) for a in range(5) for b in range(a)])
    process = jobs.run("label", model.write(tmp_path / "m.uai"), "--tile", 2, "-o", tmp_path / "out.npy", "--json")
    assert process.returncode == 1 and "no labeling is allowed" in process.stderr
    assert all(event.get("score") is None for event in jobs.events_of(process.stdout))


@pytest.mark.parametrize(("seed", "tile"), [(1, 40), (2, 150), (3, 10000)])
def test_a_grid_written_as_a_region_graph_gets_the_grid_solvers_optimum(tmp_path, seed, tile):
    grid, graph = tmp_path / "grid", tmp_path / "graph"
    jobs.write_mosaic(grid, 24, 30, seed, noise=11)
    scores, right, down = (np.load(grid / f"{name}.npy") for name in ("scores", "right", "down"))
    numbers = np.arange(24 * 30).reshape(24, 30)
    ends = [(numbers[:, :-1], numbers[:, 1:]), (numbers[:-1], numbers[1:])]
    graph.mkdir()
    (graph / "graph.json").write_text(json.dumps({"version": 1, "chunks": 1}))
    np.savez(
        graph / "chunk-0.npz",
        variables=numbers.ravel(),
        scores=scores.reshape(numbers.size, -1),
        edge_scopes=np.concatenate([np.stack(pair, -1).reshape(-1, 2) for pair in ends]),
        edge_cost=np.concatenate([right.ravel(), down.ravel()]),
    )
    theirs, ours = jobs.label(grid, "--tolerance", 0).done, jobs.label(graph, "--tolerance", 0, "--tile", tile).done
    assert ours["score"] == ours["bound"] == theirs["score"] == theirs["bound"]


@pytest.mark.parametrize(("solve", "options"), [(jobs.label, ("--tighten", "--tolerance", 1e-5)), (jobs.marginals, ())])
def test_warm_jobs_have_the_same_bits_for_any_shards_and_threads(tmp_path, solve, options):
    model = uai.ising(np.random.default_rng(3), 9, -4, 4).write(tmp_path / "m.uai")
    first, *others = (
        solve(model, "--tile", 12, "--max-rounds", 60, *options, "--threads", threads, "--shards", shards).answer
        for threads, shards in ((1, 1), (3, 2), (2, 50))
    )
    assert len(first[0]) > 10 and all(other == first for other in others)


def spin_glass(side, strength, seed):
    draw = np.random.default_rng(seed)
    return uai.lattice(side, lambda: draw.normal(size=2), lambda: draw.uniform(-strength, strength) * np.array([[1, -1], [-1, 1]]))


def test_isolated_variables_change_nothing_for_the_rest(tmp_path):
    """At 9374bb4 a graph of more than 65,536 variables had no search and no mini-buckets."""
    model = spin_glass(8, 6, seed=3)
    alone = model.write(tmp_path / "alone.uai")
    for _ in range(70_000):
        model.add([model.variable(1)], [1.0])
    padded = model.write(tmp_path / "padded.uai")
    assert jobs.label(padded).done["score"] == pytest.approx(jobs.label(alone).done["score"], abs=1e-3)
    assert jobs.marginals(padded).done["log_z_bound"] == pytest.approx(jobs.marginals(alone).done["log_z_bound"], abs=1e-2)


def test_joined_copies_have_marginals_as_good_as_one_copy(tmp_path):
    """Copies in a chain, joined by factors without scores, fill two districts."""
    one, copies = spin_glass(16, 6, seed=5), 36
    size = len(one.sizes)
    chain = uai.Model(one.sizes * copies, [])
    for first in range(0, size * copies, size):
        for scope, table in one.factors:
            chain.add([first + variable for variable in scope], table)
        if first:
            chain.add([first - 1, first], np.ones((2, 2)))
    alone = jobs.marginals(one.write(tmp_path / "one.uai"), "--max-rounds", 6).done
    joined = jobs.marginals(chain.write(tmp_path / "chain.uai"), "--max-rounds", 6).done
    assert joined["log_z_bound"] / copies < alone["log_z_bound"] + 3


@pytest.mark.parametrize("strength", [0.02, 0.5, 6])
@pytest.mark.parametrize("forbidden", [0, 12])
def test_the_bound_is_true_where_buckets_are_split_and_tied_by_separators(tmp_path, strength, forbidden):
    """A complete graph in two tiles has far too many entries for its clusters, and few enough to enumerate."""
    size, draw = 19, np.random.default_rng(7)
    model, scores = uai.Model([2] * size, []), np.zeros([2] * size)
    pairs = list(itertools.combinations(range(size), 2))
    for place, pair in enumerate(draw.permutation(pairs).tolist()):
        table = strength * draw.normal(size=(2, 2))
        if place < forbidden:
            table[1, 1] = -np.inf
        model.add(pair, np.exp(table))
        scores += table.reshape([2 if variable in pair else 1 for variable in range(size)])
    log_z = scores.max() + np.log(np.exp(scores - scores.max()).sum())
    job = jobs.marginals(model.write(tmp_path / "model.uai"), "--tile", 16, "--max-rounds", 40)
    assert all(event["log_z_bound"] >= log_z for event in job.rounds)


def test_separators_do_not_make_beliefs_swing():
    """They did here, for 50 rounds, while a pass visited them before the heads that come into their bucket."""
    done = jobs.marginals("regions:2400,labels=2", "--temperature", 30, "--tile", 1500, "--max-rounds", 6).done
    assert done["disagreement"] < 0.05


def test_a_large_graph_of_integers_is_solved_as_precisely_as_a_small_one(tmp_path):
    """Pairs of variables, whose log Z is known. At a temperature of 1 they need more bits than the scores have."""
    pairs, folder = 4500, tmp_path / "graph"
    folder.mkdir()
    (folder / "graph.json").write_text(json.dumps({"version": 1, "chunks": 1}))
    numbers, scores = np.arange(2 * pairs), np.tile(np.int16([[1, 0], [0, 2]]), (pairs, 1))
    np.savez(folder / "chunk-0.npz", variables=numbers, scores=scores, edge_scopes=numbers.reshape(-1, 2), edge_cost=np.full(pairs, 1))
    log_z = pairs * np.log(np.exp([[1, 3 - 1], [0 - 1, 2]]).sum())
    assert 0 <= jobs.marginals(folder).done["log_z_bound"] - log_z < 1e-3


@pytest.mark.parametrize("strength, is_poor", [(0.2, False), (8, True)])
def test_marginals_that_are_poor_say_so(tmp_path, strength, is_poor):
    done = jobs.marginals(spin_glass(30, strength, seed=4).write(tmp_path / "model.uai")).done
    assert ("warning" in done) == is_poor and done["looseness"] > 0
