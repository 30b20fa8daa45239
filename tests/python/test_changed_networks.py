"""`predict` keeps no window of an earlier network, though the caller forgets to change `version=`."""

import functools
import os
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import seamline

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

# Networks that differ only above 8 differ only on the second window, which is the duller.
IMAGE = np.zeros((3, 16, 32), np.float32)
IMAGE[..., :16], IMAGE[0, :, 16:] = np.random.default_rng(0).uniform(-4, 4, (3, 16, 16)), 9


def predict(network, **options):
    return seamline.predict(network, IMAGE, "p.zarr", 16, 0, version=1, **options)


def below(window, limit):
    return window * (window < limit)


class Below:
    def __init__(self, limit):
        self.weights = {"limit": np.float32([limit])}

    def __call__(self, window):
        return below(window, self.weights["limit"])


def typed(source):
    def network(limit):
        exec(source.format(limit), notebook := {"functools": functools, "__name__": "__main__"})
        return notebook["network"]

    return network


NETWORKS = {
    "code": typed("network = lambda it: it * (it < {})"),
    "a global": typed("LIMIT = {}\nnetwork = lambda it: it * (it < LIMIT)"),
    "a function that it calls": typed("@functools.cache\ndef top(): return {}\nnetwork = lambda it: it * (it < top())"),
    "a class": typed("class Base:\n def __call__(self, it): return it * (it < {})\nclass network(Base): pass"),
    "slots": typed(
        "class N:\n __slots__ = 'top',\n def __call__(s, it): return it * (it < s.top)\nnetwork = N()\nnetwork.top = {}"
    ),
    "a cached property": typed(
        "class network:\n top = functools.cached_property(lambda _: {})\n def __call__(s, it): return it * (it < s.top)"
    ),
    "a closure": lambda limit: lambda it: below(it, limit),
    "a default": lambda limit: lambda it, settings=SimpleNamespace(limit=limit): below(it, settings.limit),  # noqa: B008
    "a partial": lambda limit: functools.partial(below, limit=limit),
    "weights": Below,
    "a method's weights": lambda limit: Below(limit).__call__,
}


@pytest.mark.parametrize("update", [False, True])
@pytest.mark.parametrize("changed", NETWORKS)
def test_a_change_is_noticed_wherever_the_network_keeps_it(changed, update, caplog):
    network = NETWORKS[changed]
    predict(network(10))
    predict(network(10), update=update)
    assert "are made again" not in caplog.text
    for _ in range(2):
        with pytest.raises(seamline.BadInput, match="another network"):
            predict(network(9), update=update)


@pytest.mark.parametrize("update", [False, True])
def test_a_change_without_effect_costs_one_full_comparison(update, caplog):
    for limit in 10, 11, 11:
        predict(Below(limit), update=update)
    assert caplog.text.count("are made again") == 1


def test_a_network_that_returns_is_compared_with_what_another_has_added():
    name = predict(Below(10))
    next(Path(name).glob("0?0?1"), Path(name, "0/0/1")).unlink()
    predict(Below(9))
    with pytest.raises(seamline.BadInput, match="another network"):
        predict(Below(10))


def test_the_same_script_checks_one_window_in_a_new_process():
    np.save("image.npy", IMAGE)
    script = """
import argparse, dataclasses, enum, logging, os, threading, weakref, numpy as np, seamline
lock, log = threading.Lock(), logging.getLogger()
start, RGB, options = os.getpid(), slice(0, 3), argparse.Namespace(gain=1, workers=os.getpid())
odd = weakref.proxy(set()), np.broadcast_to(0.0, (10**6, 10**6)), dict.fromkeys(set("abcdef"))
Step = enum.Enum("Step", {"FIRST": (lambda: 1,)})
@dataclasses.dataclass
class Network:
    names: set
    def __call__(self, window):
        with lock:
            log.info(print("called") or "a" in {"a", "b", "c"}, RGB.start, options.gain, odd, Step.FIRST)
        return np.copy(window)
network = Network({"road", "roof", "water"})
network.itself = network
seamline.predict(network, np.load("image.npy"), "p.zarr", 16, 0, version=1)
"""
    run = lambda seed: subprocess.check_output(
        [sys.executable, "-c", script], env=os.environ | {"PYTHONHASHSEED": seed}
    )
    assert [run(seed).count(b"called") for seed in "12"] == [2, 1]


@pytest.mark.parametrize("source", ["import own.masks\ndef network(it):", "def network(it):\n import own.masks"])
def test_a_change_in_the_users_package_is_noticed(source):
    np.save("image.npy", IMAGE)
    Path("own").mkdir()
    script = f"{source}\n return own.masks.clouds(it)\nimport numpy, seamline\n"
    script += "seamline.predict(network, numpy.load('image.npy'), 'p.zarr', 16, 0, version=1)"
    for limit in 10, 9:
        Path("own/masks.py").write_text(f"clouds = lambda it: it * (it < {limit})")
        ended = subprocess.run([sys.executable, "-Bc", script], capture_output=True, text=True, check=False)
        assert ("another network" in ended.stderr) == (limit == 9) == bool(ended.returncode), ended.stderr


def test_a_refused_first_try_leaves_no_doubt(caplog):
    image = np.concatenate([np.zeros_like(IMAGE), IMAGE], axis=2)
    with pytest.raises(seamline.BadInput):
        seamline.predict(lambda it: np.exp(it) / np.exp(it).sum(0), image, "p.zarr", 16, 0, version=1)
    for _ in range(2):
        seamline.predict(np.copy, image, "p.zarr", 16, 0, version=1)
    assert "are made again" not in caplog.text


@pytest.mark.known_bug("Q42")
def test_predict_notices_a_change_in_a_file_that_the_network_reads():
    network = lambda it: below(it, np.load("limit.npy"))
    np.save("limit.npy", 10)
    predict(network)
    np.save("limit.npy", 9)
    with pytest.raises(seamline.BadInput, match="another network"):
        predict(network)
