"""`predict` takes the output, the weights, the input and the mode that a network really has."""

import os
import shutil
import subprocess
import sys
from collections import namedtuple
from pathlib import Path

import numpy as np
import onnx
import pytest
import zarr
from onnx import TensorProto, helper, numpy_helper
from scipy.special import softmax

import seamline
import torch_stand_in

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

IMAGE = np.random.default_rng(0).integers(0, 256, (3, 32, 64), np.uint8)
BESIDE = dict(save_as_external_data=True, location="weights.data", size_threshold=0)


def weights(seed=0):
    return np.float32(np.random.default_rng(seed).normal(0, 0.02, (4, 3, 1, 1)))


def logits(window, seed=0):
    return np.einsum("cb,byx->cyx", weights(seed)[..., 0, 0], window)


def write_onnx(name, heads, takes=TensorProto.FLOAT, **saving):
    """A file with an output for each of the `heads`, which map its name to the seed of its weights."""
    nodes = [helper.make_node("Cast", ["image"], ["floats"], to=TensorProto.FLOAT)]
    nodes += [helper.make_node("Conv", ["floats", f"for {head}"], [head]) for head in heads]
    inputs = [helper.make_tensor_value_info("image", takes, ["n", 3, "y", "x"])]
    outputs = [helper.make_tensor_value_info(head, TensorProto.FLOAT, ["n", 4, "y", "x"]) for head in heads]
    stored = [numpy_helper.from_array(weights(seed), f"for {head}") for head, seed in heads.items()]
    graph = helper.make_graph(nodes, "network", inputs, outputs, stored)
    Path(name).parent.mkdir(exist_ok=True)
    onnx.save(helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=9), name, **saving)
    return name


def predict(network, image=IMAGE, **options):
    return seamline.predict(network, image, "p.zarr", 32, 0, **options)


def is_right(network, **options):
    return abs(zarr.open(predict(network, **options))[:] - 255 * softmax(logits(IMAGE), 0)).max() < 0.6


@pytest.fixture(params=["stand-in", "installed"])
def torch(request, monkeypatch):
    """The same tests hold the stand-in to PyTorch, wherever that is installed."""
    return pytest.importorskip("torch") if request.param == "installed" else torch_stand_in.install(monkeypatch)


def convolution(torch):
    layer = torch.nn.Conv2d(3, 4, 1, bias=False)
    layer.weight.data = torch.from_numpy(weights())
    return layer


@pytest.mark.parametrize("kind", ["onnx", "dict", "named tuple"])
@pytest.mark.parametrize(
    ("heads", "stated", "is_refused"),
    [
        ({"anything": 0}, None, False),
        ({"aux": 1, "logits": 0}, None, False),
        ({"aux": 1, "out": 0}, None, False),
        ({"edges": 1, "mask": 0}, "mask", False),
        ({"logits": 1, "mask": 0}, 1, False),
        ({"edges": 1, "mask": 0}, None, True),
        ({"out": 1, "logits": 0}, None, True),
        ({"aux": 1, "logits": 0}, "mask", True),
    ],
)
def test_the_scores_are_the_output_that_is_named_so(kind, heads, stated, is_refused):
    outputs = lambda window: {head: logits(window, seed) for head, seed in heads.items()}
    networks = {"dict": outputs, "named tuple": lambda window: namedtuple("Outputs", heads)(**outputs(window))}
    network = networks.get(kind) or write_onnx("network.onnx", heads)
    if is_refused:
        with pytest.raises(seamline.BadInput, match=f"the outputs .*{list(heads)[1]}.*network_output="):
            predict(network, network_output=stated)
    else:
        assert is_right(network, network_output=stated)


def test_a_store_of_one_output_is_not_resumed_with_another():
    network = write_onnx("network.onnx", {"aux": 1, "logits": 0})
    predict(network, network_output="aux")
    with pytest.raises(seamline.BadInput, match="another network"):
        predict(network)


def test_a_module_that_returns_a_tuple_is_asked_which_part_counts(torch):
    class TwoHeads(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.layer = convolution(torch)

        def forward(self, batch):
            return batch, self.layer(batch)

    with pytest.raises(seamline.BadInput, match=r"the outputs \[0, 1\]; say which holds its logits"):
        predict(TwoHeads().eval())
    assert is_right(TwoHeads().eval(), network_output=1)


@pytest.mark.parametrize("kind", [np.float32, np.float16, np.int64])
def test_labels_of_any_type_are_not_taken_for_logits(kind):
    with pytest.raises(seamline.BadInput, match="look like labels"):
        predict(lambda window: logits(window - 128).argmax(0)[None].astype(kind))


@pytest.mark.parametrize("takes", [TensorProto.FLOAT16, TensorProto.DOUBLE, TensorProto.UINT8, TensorProto.INT16])
def test_an_onnx_network_gets_the_type_that_it_takes(takes):
    assert is_right(write_onnx("network.onnx", {"logits": 0}, takes))


@pytest.mark.parametrize(("takes", "value"), [("UINT8", 256), ("UINT8", -1), ("UINT8", 0.5), ("FLOAT16", 65535)])
def test_a_value_that_an_onnx_network_cannot_take_is_refused(takes, value):
    image = np.float32(IMAGE)
    image[1, 5, 40] = value
    with pytest.raises(seamline.BadInput, match=f"cannot hold the image's value {value}"):
        predict(write_onnx("network.onnx", {"logits": 0}, getattr(TensorProto, takes)), image)


def test_rays_workers_are_sent_the_weights_that_lie_beside_an_onnx_file(cloud):
    write_onnx("network.onnx", {"logits": 5}, **BESIDE)
    network = write_onnx("new/network.onnx", {"logits": 0}, **BESIDE | {"location": "w" * 200})
    cloud.cpus = 1
    cloud.up(1)
    assert is_right(network, ray=True)
    shutil.rmtree("p.zarr")
    Path("new", "w" * 200).unlink()
    with pytest.raises(seamline.BadInput, match="www cannot be read"):
        predict(network, ray=True)


def test_the_bytes_of_an_onnx_file_take_no_weights_from_the_current_folder():
    network = write_onnx("new/network.onnx", {"logits": 0}, **BESIDE)
    write_onnx("network.onnx", {"logits": 5}, **BESIDE)
    with pytest.raises(seamline.BadInput, match="give its path"):
        predict(Path(network).read_bytes())
    assert is_right(network)


def test_a_file_of_weights_that_has_changed_is_noticed_without_a_version():
    predict(write_onnx("network.onnx", {"logits": 0}, **BESIDE))
    Path("weights.data").write_bytes(weights(1).tobytes())
    with pytest.raises(seamline.BadInput, match="another network"):
        predict("network.onnx")


def test_a_part_that_was_replaced_after_eval_is_refused(torch):
    module = torch.nn.Sequential(convolution(torch), torch.nn.Sequential()).eval()
    module[1].append(torch.nn.Dropout(0.5))
    with pytest.raises(seamline.BadInput, match=r"the part 1\.0 of the PyTorch module is in training mode"):
        predict(module)
    assert is_right(module.eval())


SHIPPED = {
    "exported": lambda torch, module, batch: torch.export.export(module, (batch,)),
    "exported module": lambda torch, module, batch: torch.export.export(module, (batch,)).module(),
    "traced": lambda torch, module, batch: torch.jit.trace(module, batch, check_trace=False).eval(),
    "frozen": lambda torch, *given: torch.jit.freeze(SHIPPED["traced"](torch, *given), optimize_numerics=False),
}


@pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::FutureWarning", "ignore:Converting a tensor")
@pytest.mark.parametrize("layer", ["dropout", "batch norm"])
@pytest.mark.parametrize("form", SHIPPED)
def test_a_shipped_module_runs_unless_it_was_recorded_in_training(torch, form, layer):
    def shipped(is_training):
        last = torch.nn.Dropout(0.5) if layer == "dropout" else torch.nn.BatchNorm2d(4)
        module = torch.nn.Sequential(convolution(torch), last).train(is_training)
        return SHIPPED[form](torch, module, torch.from_numpy(np.float32(IMAGE[None, :, :, :32])))

    with pytest.raises(seamline.BadInput, match="recorded in training mode"):
        predict(shipped(is_training=True))
    assert is_right(shipped(is_training=False))


def test_pytorch_shares_the_threads_and_gets_its_own_number_back(torch):
    before, seen = torch.get_num_threads(), set()
    predict(lambda window: seen.add(torch.get_num_threads()) or logits(window), threads=2)
    assert seen == {1} and torch.get_num_threads() == before


def test_onnx_runtime_keeps_to_the_cores_of_the_process():
    """It would bind a thread of its own to each core of the machine."""
    np.save("image.npy", IMAGE)
    core = min(os.sched_getaffinity(0))
    script = f"""
import os
os.sched_setaffinity(0, [{core}])
import numpy, seamline
cores = set()
def look(_):
    for thread in map(int, os.listdir("/proc/self/task")):
        try:
            cores.update(os.sched_getaffinity(thread))
        except ProcessLookupError:
            pass
seamline.predict("network.onnx", numpy.load("image.npy"), "p.zarr", 32, 0, progress=look)
print(*cores)
"""
    write_onnx("network.onnx", {"logits": 0})
    assert subprocess.check_output([sys.executable, "-c", script], text=True).split() == [str(core)]


@pytest.mark.parametrize("update", [False, True])
def test_without_a_version_a_change_that_shows_in_one_dull_window_is_noticed(update):
    image = np.float32(IMAGE)
    image[:, :, 32:] = 300
    network = lambda window: logits(window * (window < np.load("limit.npy")))
    np.save("limit.npy", 1000)
    predict(network, image)
    np.save("limit.npy", 256)
    with pytest.raises(seamline.BadInput, match="another network"):
        predict(network, image, update=update)


def test_a_version_alone_vouches_for_a_function():
    calls = []
    predict(logits, version=1)
    predict(lambda window: calls.append(1) or logits(window), version=1)
    assert len(calls) == 1
