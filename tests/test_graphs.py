"""Region graphs from outside: folders that NumPy wrote, UAI files, and the built-in map. Scores are recomputed here."""
import itertools
import json
import math
import re
import subprocess
import sys

import numpy as np
import pytest

import jobs


def write(folder, *chunks):
    folder.mkdir(exist_ok=True)
    for number, arrays in enumerate(chunks):
        np.savez(folder / f"chunk-{number}.npz", **arrays)
    (folder / "graph.json").write_text(json.dumps({"version": 1, "chunks": len(chunks)}))
    return folder


def read(folder):
    return [dict(np.load(path)) for path in sorted(folder.glob("chunk-*.npz"))]


def score(chunks, labels):
    """What docs/graph-format.md says that a labeling scores."""
    total = 0
    for chunk in chunks:
        if "scores" in chunk:
            total += chunk["scores"][np.arange(len(chunk["variables"])), labels[chunk["variables"]]].sum().item()
        for group in (name.removesuffix("scopes") for name in chunk if name.endswith("_scopes")):
            scopes = chunk[group + "scopes"]
            column = lambda name, default: np.broadcast_to(chunk.get(group + name, default), len(scopes))
            for row, scope in enumerate(scopes):
                chosen = labels[scope[scope >= 0]]
                if (tables := chunk.get(group + "tables")) is not None:
                    total += tables[column("table", row % len(tables))[row]][tuple(chosen)].item()
                else:
                    total -= min(column("cost", 0)[row].item() * (len(chosen) - np.bincount(chosen).max()), column("cap", np.inf)[row])
    return total


def optimum(chunks, sizes):
    return max(score(chunks, np.array(labels)) for labels in itertools.product(*map(range, sizes)))


def test_the_example_of_the_documentation(tmp_path):
    example = re.search(r"```python\n(.*?)```", (jobs.ROOT / "docs/graph-format.md").read_text(), re.DOTALL)[1]
    (tmp_path / "example.py").write_text(example)
    subprocess.run([sys.executable, "example.py"], cwd=tmp_path, check=True)
    job, chunks = jobs.label(tmp_path / "graph"), read(tmp_path / "graph")
    assert job.done["score"] == score(chunks, job.labels) == optimum(chunks, [3, 3, 3, 3, 2])


@pytest.mark.parametrize("seed", range(6))
def test_a_tree_in_awkward_arrays_gets_its_optimum(tmp_path, seed):
    """Interleaved chunks, padded tables, Fortran order, the other byte order, and an empty group."""
    draw = np.random.default_rng(seed)
    sizes, scores, tables = draw.integers(2, 4, 6), draw.normal(size=(6, 3)), draw.normal(size=(2, 3, 3))
    chunks = [
        {"variables": numbers, "labels": sizes[numbers], "scores": np.asfortranarray(scores[numbers])}
        for numbers in (np.arange(0, 6, 2, dtype=">u2"), np.arange(1, 6, 2))
    ]
    chunks[0] |= {"a_scopes": np.array([[0, 2], [1, 1]]).T, "a_tables": np.asfortranarray(tables), "a_table": np.array([1, 0])}
    chunks[0] |= {"none_scopes": np.zeros((0, 2)), "none_cost": np.zeros(0)}
    chunks[1] |= {"b_scopes": np.array([[3, 2, 4]]), "b_tables": draw.normal(size=(1, 3, 3, 3)).astype(np.float16)}
    chunks[1] |= {"c_scopes": np.array([[4, 5]]), "c_cost": np.float32(0.7)}
    best = optimum(chunks, sizes)
    for options in ((), ("--tile", 2), ("--tile", 100)):
        job = jobs.label(write(tmp_path / "graph", *chunks), "--tolerance", 1e-7, *options)
        assert score(chunks, job.labels) == pytest.approx(best, abs=1e-6)
        assert best - 1e-12 <= job.done["score"] <= job.done["bound"] <= best + 1e-5


GOOD = {"variables": [0, 1], "scores": [[0, 1], [1, 0]], "e_scopes": [[0, 1], [1, 2]], "e_cost": 1}
TABLES = {"e_cost": None, "e_tables": np.zeros((1, 2, 2))}


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"scores": [[0, 1], [np.nan, 0]]}, r"chunk-0.npz: scores\[1\] holds NaN"),
        ({"scores": [[0, np.inf], [0, 0]]}, r"scores\[0\] holds inf"),
        ({"scores": [[0, 1]]}, r"scores has shape \[1, 2\]; it must have \[2, any\]"),
        ({"labels": [2, 3]}, r"labels\[1\] is 3, but scores has 2 columns"),
        ({"variables": [1, 0]}, "sort the chunk's variables"),
        ({"variables": [0, 2]}, "has variable 2, as chunk 0 has"),
        ({"e_scopes": [[0, 1], [1, 1]]}, r"e_scopes\[1\] repeats variable 1"),
        ({"e_scopes": [[0, 4]]}, "names variable 4"),
        ({"e_scopes": [[2, 3]]}, "move it to chunk 1"),
        ({"e_scopes": [[0, 0.5]]}, "holds 0.5"),
        ({"e_cost": -1}, "holds -1"),
        ({"e_costs": 1}, "e_costs is not an array of this format"),
        ({"e_cost": None}, "e needs e_tables"),
        (TABLES | {"e_table": [0, 1]}, r"e_tables\[1\] is named by a region"),
        (TABLES | {"e_tables": np.zeros((1, 2, 1))}, r"has label counts \[2, 2\]"),
        ({"e_children": [[[0, 1]], [[-1, -1]]]}, "a child is a region over a proper part"),
        ({"annotations": [0, 2]}, r"annotations\[1\] is 2"),
    ],
)
def test_a_mistake_in_a_chunk_is_named(tmp_path, change, message):
    first = {name: values for name, values in (GOOD | change).items() if values is not None}
    process = jobs.run("label", write(tmp_path / "graph", first, {"variables": [2, 3], "labels": 2}), "-o", tmp_path / "out.npy")
    assert process.returncode == 2 and re.search(message, process.stderr), process.stderr
    assert not (tmp_path / "out.npy").exists()


UAI = "BAYES\n3\n2 2 3\n3\n1 0\n2 0 1\n2 1 2\n2 0.4 0.6\n4 0.1 0.9 0.7 0.3\n6 0.2 0.3 0.5 0.8 0 0.2\n"


def test_uai_in_and_the_competitions_formats_out(tmp_path):
    (tmp_path / "m.uai").write_text(UAI)
    (tmp_path / "m.evid").write_text("1 2 1")
    assert jobs.label(tmp_path / "m.uai").labels.tolist() == [0, 1, 0]
    observed = (tmp_path / "m.uai", "--evidence", tmp_path / "m.evid", "--json")
    done = jobs.events_of(jobs.run("label", *observed, "-o", tmp_path / "m.MAP").stdout)[-1]
    assert (tmp_path / "m.MAP").read_text() == "MAP\n3 1 0 1\n"
    assert 0 <= done["score"] - math.log(0.6 * 0.7 * 0.3) < 1e-9 and done["score"] <= done["bound"]
    jobs.succeed("marginals", *observed, "-o", tmp_path / "m.MAR")
    title, *numbers = (tmp_path / "m.MAR").read_text().split()
    assert title == "MAR" and list(map(float, numbers)) == pytest.approx([3, 2, 4 / 46, 42 / 46, 2, 1, 0, 3, 0, 1, 0], abs=1e-3)


@pytest.mark.parametrize(
    ("good", "bad", "code", "message"),
    [
        ("4 0.1", "5 0.1", 2, "line 9, column 1: factor 1 has 5 entries"),
        ("0.7", "-0.7", 2, "line 9, column 11: .* is negative"),
        ("0.7", "nan", 2, "line 9, column 11: .* is NaN"),
        ("2 1 2", "2 1 1", 2, "line 7, column 5: variable 1 is repeated"),
        ("2 2 3", "2 99999 99999", 3, "memory: .* line 7, column 5: the table of factor 2, .* needs .* available"),
    ],
)
def test_a_malformed_uai_file_gets_its_place_and_reason(tmp_path, good, bad, code, message):
    (tmp_path / "m.uai").write_text(UAI.replace(good, bad))
    process = jobs.run("label", tmp_path / "m.uai", "-o", tmp_path / "out.npy", "--memory", "1GiB")
    assert process.returncode == code and re.search(message, process.stderr), process.stderr


def test_the_map_has_the_same_bits_however_it_is_run_and_beats_its_scores(tmp_path):
    model = ("regions:5000,seed=11", "--tile", 500)
    job = jobs.label(*model, "--threads", 1, "--shards", 1)
    for options in (("--threads", 3), ("--threads", 2, "--shards", 50)):
        assert jobs.label(*model, *options).answer == job.answer

    jobs.succeed("export", *model, "-o", tmp_path / "graph")
    chunks = read(tmp_path / "graph")
    assert job.done["status"] == "converged" and job.done["score"] == score(chunks, job.labels)
    again = jobs.label(tmp_path / "graph")
    assert max(job.done["score"], again.done["score"]) <= min(job.done["bound"], again.done["bound"])
    right = sum((job.labels[chunk["variables"]] == chunk["annotations"]).sum() for chunk in chunks)
    assert right > 1.3 * sum((chunk["scores"].argmax(1) == chunk["annotations"]).sum() for chunk in chunks)


def learn(scenes, weights, *options):
    return jobs.events_of(jobs.succeed("learn", scenes, "-o", weights, "--labels", 5, "--json", *options))


def annotated_map(folder, seed, tile):
    jobs.succeed("export", f"regions:1600,seed={seed},labels=5,noise=200,features", "--tile", tile, "-o", folder)
    return read(folder)


def test_learning_beats_its_own_unaries_and_unaries_learned_alone_on_held_out_data(tmp_path):
    """Two scenes, one in chunks and one whole, with a fifth of their variables unlabeled."""
    draw, scenes, bare = np.random.default_rng(1), tmp_path / "scenes", tmp_path / "bare"
    for seed, tile in ((1, 400), (2, 1600)):
        chunks = annotated_map(scenes / str(seed), seed, tile)
        for chunk in chunks:
            chunk["annotations"][draw.random(len(chunk["annotations"])) < 0.2] = (-1, 255)[seed - 1]
        write(scenes / str(seed), *chunks)
        bare.mkdir(exist_ok=True)
        write(bare / str(seed), *({name: values for name, values in chunk.items() if "_" not in name} for chunk in chunks))
    (held_out,) = annotated_map(tmp_path / "held-out", 3, 1600)
    write(tmp_path / "bare-held-out", {name: values for name, values in held_out.items() if "_" not in name})

    events = learn(scenes, tmp_path / "w.json", "--max-rounds", 60, "--validate", tmp_path / "held-out")
    alone = learn(bare, tmp_path / "bare.json", "--validate", tmp_path / "bare-held-out")[-1]["validation"]
    joint = events[-1]["validation"]
    job = jobs.label(tmp_path / "held-out", "--weights", tmp_path / "w.json", "--max-rounds", 20)
    assert (job.labels == held_out["annotations"]).mean() == joint["accuracy"]
    assert joint["accuracy"] > max(joint["accuracy_without_regions"], alone["accuracy"]) + 0.15

    again = learn(scenes, tmp_path / "again.json", "--max-rounds", 60, "--threads", 1, "--shards", 3)
    assert again[:-1] == events[:-1] and (tmp_path / "again.json").read_text() == (tmp_path / "w.json").read_text()
    process = jobs.run("label", tmp_path / "bare-held-out", "--weights", tmp_path / "w.json", "-o", tmp_path / "no.npy")
    assert process.returncode == 2 and "but the weights are for" in process.stderr


def test_evidence_that_contradicts_the_model_writes_nothing(tmp_path):
    (tmp_path / "m.uai").write_text(UAI)
    (tmp_path / "m.evid").write_text("2 1 1 2 1")
    for goal in ("label", "marginals"):
        process = jobs.run(goal, tmp_path / "m.uai", "--evidence", tmp_path / "m.evid", "-o", tmp_path / "out.npy")
        assert process.returncode == 1 and "no labeling is allowed" in process.stderr and not (tmp_path / "out.npy").exists()
