"""Networks that do not give logits, sound ones that only look so, and stores of theirs that have come to harm."""

import contextlib
from pathlib import Path

import numpy as np
import pytest

pytest.importorskip("rasterio")

import seamline  # noqa: E402
from specimens import COLLAR, HOLE, LOGITS, TRUTH, Specimen, refusal_by_the_program, softmax, write  # noqa: E402

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]


def predict(network, image=LOGITS, **options):
    image = Path("image.tif") if Path("image.tif").exists() else write("image.tif", image)
    return seamline.predict(network, image, "p.zarr", window=16, halo=0, workers=1, **options)


def error_of(store, wanted):
    found = np.asarray(seamline.marginals(store, scores="probabilities", smoothing=0, threads=1).probabilities)
    return np.nanmax(abs(found[-len(wanted) :] - wanted))


def sigmoid(logits):
    return 1 / (1 + np.exp(-logits))


@pytest.mark.parametrize(
    "image", [LOGITS, np.where(COLLAR, np.nan, LOGITS), LOGITS * ~COLLAR], ids=["full", "holes first", "black first"]
)
@pytest.mark.parametrize("head", ["softmax", "half precision", "sigmoid", "percent", "argmax"])
def test_a_network_that_gives_no_logits_is_understood_or_refused(head, image):
    heads = {
        "softmax": softmax,
        "half precision": lambda it: np.float16(softmax(it)),
        "sigmoid": lambda it: sigmoid(it[:1] - 2),
    }
    heads |= {"percent": lambda it: 100 * softmax(it), "argmax": lambda it: it.argmax(0)[None]}
    with contextlib.suppress(seamline.BadInput, seamline.Failed):
        assert (
            error_of(
                predict(heads[head], image), sigmoid(image[:1] - 2) if head in ("sigmoid", "argmax") else softmax(image)
            )
            < 0.02
        )


SOUND_NETWORKS = {
    "logarithms of probabilities": lambda window: np.log(softmax(window)),
    "a fifth for each class where the image is black": lambda window: window + np.float32(0.2),
    "one logit that is 0 where the image is black": lambda window: window[:1],
    "one logit that is small where the image is black": lambda window: (
        window[:1] + np.linspace(0.1, 0.4, 16, dtype="float32")
    ),
    "one logit of a class that is nowhere": lambda window: window[:1] - 6,
}


@pytest.mark.parametrize("name", SOUND_NETWORKS)
def test_logits_that_look_like_probabilities_in_some_windows_are_taken(name):
    logits = np.concatenate(list(map(SOUND_NETWORKS[name], np.split(LOGITS * ~COLLAR, 8, 2))), 2)
    wanted = softmax(logits) if len(logits) > 1 else sigmoid(logits)
    assert error_of(predict(SOUND_NETWORKS[name], LOGITS * ~COLLAR), wanted) < 0.02


@pytest.mark.parametrize("harm", ["flipped", "cut short", "emptied", "zeroed", "deleted"])
def test_a_damaged_window_gives_no_wrong_map_and_no_hole(harm):
    store = predict(lambda window: window)
    windows = [path for path in Path("p.zarr").rglob("*[0-9]") if path.is_file() and path.stat().st_size > 600]
    victim = max((path for path in windows if not {"x", "y"} & set(path.parts)), key=str)
    data = victim.read_bytes()
    harmed = {
        "flipped": data[:400] + bytes([data[400] ^ 64]) + data[401:],
        "cut short": data[:400],
        "emptied": b"",
        "zeroed": bytes(len(data)),
    }
    victim.write_bytes(harmed[harm]) if harm in harmed else victim.unlink()
    assert refusal_by_the_program(Specimen(store, "probabilities"))


def test_a_function_whose_setting_has_changed_for_one_window_keeps_no_old_one():
    settings = {"floods": False}
    image = LOGITS.copy()
    image[0, 50, 70] = -77

    def network(window):
        return window + np.float32([99, 0, 0, 0, 0])[:, None, None] * (settings["floods"] and window.min() == -77)

    predict(network, image)
    settings["floods"], flooded = True, TRUTH.copy()
    flooded[48:64, 64:80] = 0
    with contextlib.suppress(seamline.BadInput):
        assert not refusal_by_the_program(Specimen(predict(network), "probabilities", flooded))


def test_a_window_without_data_stays_a_hole():
    store = predict(lambda window: window[:1] - 2, np.where(COLLAR, np.nan, LOGITS))
    assert not refusal_by_the_program(Specimen(store, "probabilities", np.where(COLLAR, HOLE, TRUTH == 0)))
