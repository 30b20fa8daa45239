"""Bad input gets exit 2 and one message that names the file and the fix. Nothing is written, and nothing is replaced."""
import os

import numpy as np
import pytest

import jobs

H, W, L = 6, 7, 4


@pytest.fixture
def model(tmp_path):
    folder, random = tmp_path / "model", np.random.default_rng(1)
    folder.mkdir()
    for name, shape in (("scores", (H, W, L)), ("right", (H, W - 1)), ("down", (H - 1, W)), ("penalty", (L, L))):
        np.save(folder / f"{name}.npy", random.integers(1, 9, shape, dtype=np.int16))
    return folder


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


def rejected(tmp_path, model, *options, output="labels.npy", code=2):
    """Runs a job that must not start, beside an existing output. Returns its message."""
    (tmp_path / "labels.npy").write_bytes(b"an earlier result")
    before = contents(tmp_path)
    process = jobs.run("label", model, "-o", tmp_path / output, "--json", *options, timeout=60)
    assert (process.returncode, process.stdout) == (code, ""), process.stderr
    assert "panicked" not in process.stderr
    assert contents(tmp_path) == before
    return process.stderr


def assert_names_a_fix(message, *words):
    assert len(message.splitlines()) == 1 and "; " in message, message
    assert all(word in message for word in words), message


def rewrite(change):
    return lambda path: np.save(path, change(np.load(path)))


def put(value, dtype):
    def change(array):
        array = array.astype(dtype)
        array[2, 3] = value
        return array

    return rewrite(change)


def claim(*shape):
    def damage(path):
        with open(path, "wb") as file:
            np.lib.format.write_array_header_1_0(file, {"descr": "<i2", "fortran_order": False, "shape": shape})
            file.write(bytes(100))

    return damage


def archive(path):
    with open(path, "wb") as file:
        np.savez(file, scores=np.zeros(3))


def replaced_by(make):
    return lambda path: (path.unlink(), make(path))


ANY_FILE = {
    "empty": (lambda path: path.write_bytes(b""), "not a .npy"),
    "garbage": (lambda path: path.write_bytes(np.random.default_rng(2).bytes(999)), "not a .npy"),
    "an archive": (archive, "not a .npy"),
    "cut in the header": (lambda path: os.truncate(path, 40), "header"),
    "cut in the data": (lambda path: os.truncate(path, path.stat().st_size - 1), "truncated"),
    "a header of 4 GiB": (lambda path: path.write_bytes(b"\x93NUMPY\x02\x00\xff\xff\xff\xff{"), "header"),
    "2^40 pixels": (claim(1 << 20, 1 << 20, L), "truncated"),
    "2^64 values": (claim(1 << 32, 1 << 32), "truncated"),
    "NaN": (put(np.nan, np.float32), "NaN at [2, 3"),
    "infinity": (put(-np.inf, np.float64), "-inf at [2, 3"),
    "2^32": (put(1 << 32, np.int64), "4294967296 at [2, 3"),
    "complex": (rewrite(lambda a: a.astype(complex)), "c16"),
    "strings": (rewrite(lambda a: a.astype(str)), "type"),
    "pickles": (rewrite(lambda a: a.astype(object)), "type"),
    "records": (rewrite(lambda a: a.view([("a", np.int16)])), "records"),
    "an axis too few": (rewrite(lambda a: a[0]), "shape"),
    "an axis too many": (rewrite(lambda a: a[..., None]), "shape"),
    "a row short": (rewrite(lambda a: a[1:]), "shape"),
    "a folder": (replaced_by(os.mkdir), "plain file"),
    "a pipe": (replaced_by(os.mkfifo), "plain file"),
    "a broken link": (replaced_by(lambda path: path.symlink_to("nowhere")), "cannot be read"),
}
EDGES = ("right.npy", "down.npy")
CASES = [
    *((name, what, *case) for name in ("scores.npy", *EDGES, "penalty.npy") for what, case in ANY_FILE.items()),
    *((name, "missing", os.unlink, "missing") for name in ("scores.npy", *EDGES)),
    *((name, "negative", put(-1, np.int16), "-1 at [2, 3]") for name in (*EDGES, "penalty.npy")),
    *((name, "a product beyond 2^20", put(1 << 19, np.int32), "penalty.npy") for name in EDGES),
    ("scores.npy", "beyond int16", put(32768, np.int32), "32768 at [2, 3, 0]"),
    ("scores.npy", "one label", rewrite(lambda a: a[..., :1]), "2 to 256 labels"),
    ("scores.npy", "257 labels", rewrite(lambda a: np.zeros((H, W, 257), np.int16)), "2 to 256 labels"),
    ("scores.npy", "no pixels", rewrite(lambda a: a[:0]), "at least one pixel"),
    ("scores.npy", "too fine for any scale", rewrite(lambda a: a * 1e-30), "no scale"),
]


@pytest.mark.parametrize("name, what, damage, word", CASES, ids=[f"{case[0]}, {case[1]}" for case in CASES])
def test_a_bad_file(tmp_path, model, name, what, damage, word):
    damage(model / name)
    assert_names_a_fix(rejected(tmp_path, model), name, word)


@pytest.mark.parametrize(
    "name", ["no/such/folder", "mosaic:", "mosaic:0x5", "mosaic:5x5,seed=x", "mosaic:5x5,sead=1", "mosaic:9999999999x1"]
)
def test_a_bad_model_name(tmp_path, name):
    assert_names_a_fix(rejected(tmp_path, name), name.split(",")[0])


@pytest.mark.parametrize(
    "output", ["no/such/folder/x.npy", "labels.npy/x.npy", "/proc/x.npy", "x" * 300 + ".npy", "x.jpg", "x", "a folder.npy"]
)
def test_an_unwritable_output_is_found_before_any_work(tmp_path, output):
    (tmp_path / "a folder.npy").mkdir()
    assert_names_a_fix(rejected(tmp_path, "mosaic:20000x20000", "--threads", 1, output=output), output)


def test_an_unwritable_certificate_is_too(tmp_path, model):
    assert_names_a_fix(rejected(tmp_path, model, "--certificate", tmp_path / "no/proof.npz"), "no/proof.npz")


def test_an_output_may_not_replace_the_input(tmp_path, model):
    assert_names_a_fix(rejected(tmp_path, model, output="model/scores.npy"), "scores.npy")


@pytest.mark.parametrize(
    "option",
    ["--tolerance=-1", "--tolerance=nan", "--tile=0", "--max-rounds=0", "--threads=0", "--shards=0", "--memory=lots"],
)
def test_a_bad_option(tmp_path, model, option):
    assert option.split("=")[0] in rejected(tmp_path, model, option)


@pytest.mark.parametrize(
    "model, options, resource",
    [
        ("mosaic:512x512", ["--memory", "1KiB"], "memory"),
        ("mosaic:512x512", ["--memory", "512MiB", "--certificate", "proof.npz"], "memory"),
        ("mosaic:200000x200000", ["--tile", "1000000"], "memory"),
        ("mosaic:16000000x16000000", [], "disk"),
    ],
)
def test_a_job_that_cannot_fit_is_refused(tmp_path, monkeypatch, model, options, resource):
    monkeypatch.chdir(tmp_path)
    message = rejected(tmp_path, model, *options, code=3)
    assert all(word in message for word in (resource, "need", "available")), message
