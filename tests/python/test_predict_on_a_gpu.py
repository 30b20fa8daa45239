"""The softmax on a GPU gives what the one on a CPU does. These need PyTorch and a GPU."""

import numpy as np
import pytest

import seamline
from seamline import _native

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")

IMAGE = np.random.default_rng(0).normal(size=(3, 150, 210)).astype("f4")
IMAGE[:, 40:60, 70:130] = np.nan


def stored(network, path, **options):
    reader = _native.Reader(seamline.predict(network, IMAGE, path, 32, 4, **options))
    return np.frombuffer(reader.read(0, 0, *IMAGE.shape[1:])[0], np.float32)


@pytest.mark.parametrize("classes", [1, 5, 180])
@pytest.mark.parametrize("scores", ["logits", "probabilities"])
def test_a_module_gives_the_same_store_on_either_device(classes, scores, tmp_path):
    ending = {"logits": [], "probabilities": [torch.nn.Sigmoid() if classes == 1 else torch.nn.Softmax(1)]}
    module = torch.nn.Sequential(torch.nn.Conv2d(3, classes, 3, padding=1), *ending[scores]).double().eval()
    on_cpu = stored(module, tmp_path / "cpu.zarr", scores=scores)
    on_gpu = stored(module.cuda(), tmp_path / "gpu.zarr", scores=scores)
    assert np.nanmax(abs(on_cpu - on_gpu)) <= 1 and (on_cpu == on_gpu).mean() > 0.9 and on_cpu.any()


def test_a_function_may_return_a_tensor_on_the_gpu_and_its_nan_is_found(tmp_path):
    calls = []

    def network(window):
        calls.append(1)
        return torch.from_numpy(window).cuda() * (np.nan if len(calls) == 20 else 1)

    with pytest.raises(seamline.Failed, match="NaN or infinity on the window"):
        stored(network, tmp_path / "p.zarr", workers=1)
    assert np.nanmax(abs(stored(network, tmp_path / "p.zarr") - stored(np.copy, tmp_path / "cpu.zarr"))) <= 1
