"""From what a network returns to a chunk of byte probabilities, on the device that has it."""

from __future__ import annotations

import enum
import sys
from typing import Any

import numpy as np

from . import _native
from ._chunks import Array, Window
from ._errors import BadInput, Failed

# A softmax in bfloat16 adds up to 1 within this.
SUM_TOLERANCE = 0.02
# What probabilities add up to: as fractions, as percent and as bytes.
WHOLES = (1, 100, 255)
# A window that spans so much of the range from 0 to 1, and no more, is a sigmoid's.
SIGMOID_SPAN = 0.9
# Fewer pixels than this may look like probabilities by chance.
TELLING_PIXELS = 64

IF_PROBABILITIES = (
    'if they are, give them from 0 to 1 and say scores="probabilities", and otherwise say trust_input=True'
)


class Verdict(enum.IntEnum):
    """Whether a network's output is what the caller says. A run's verdict is the greatest of its windows'."""

    OPEN = 0
    SUSPECT = 1
    SOUND = 2


def is_tensor(output: Any) -> bool:
    return "torch" in sys.modules and isinstance(output, sys.modules["torch"].Tensor)


def as_floats(output: Any, may_stay: bool) -> Any:
    """An array of float32, or a tensor on a GPU if it `may_stay` there."""
    if is_tensor(output):
        floats = output.detach().float()
        stays = may_stay and output.device.type != "cpu"
        return floats if stays else floats.cpu().numpy()
    array = np.asanyarray(output)
    return np.ma.filled(array.astype(np.float32, copy=False), np.nan)


def judge_logits(pixels: Array, part: Window) -> Verdict:
    """Refuses the output of a softmax, a sigmoid or an argmax, if one window is enough to tell."""
    are_labels = len(pixels) == 1 and (pixels == pixels.round()).all()
    add_up = len(pixels) > 1 and any((abs(pixels.sum(axis=0) / whole - 1) <= SUM_TOLERANCE).all() for whole in WHOLES)
    if (pixels < 0).any() or not (are_labels or add_up or (pixels <= 1).all()):
        return Verdict.SOUND
    if pixels.shape[1] < TELLING_PIXELS or (pixels == pixels[:, :1]).all():
        return Verdict.OPEN
    if are_labels:
        fix = "leave out its argmax, or say trust_input=True"
        raise BadInput(f"the network's logits on {part} look like labels; {fix}")
    if not add_up and np.ptp(pixels) < SIGMOID_SPAN:
        return Verdict.SUSPECT
    raise BadInput(f"the network's logits on {part} look like probabilities; {IF_PROBABILITIES}")


def to_chunk(
    scores: Any, are_probabilities: bool, is_valid: Array, part: Window, side: int, spares: _native.Spares
) -> _native.Chunk:
    """The softmax, in 255ths. A pixel without data is 0 in every class, and no other pixel is."""
    arrays: Any = sys.modules["torch"] if is_tensor(scores) else np
    valid: Any = is_valid if arrays is np else arrays.tensor(is_valid, device=scores.device)
    if are_probabilities:
        if (valid & ((scores < -SUM_TOLERANCE) | (scores > 1 + SUM_TOLERANCE))).any():
            fix = 'scale them, or say scores="logits"'
            raise BadInput(f"the network's probabilities on {part} are not all from 0 to 1; {fix}")
        if len(scores) == 1:
            scores = arrays.concatenate([1 - scores, scores])
        # As in a file, a pixel in which no class has any chance has no data.
        valid = valid & scores.any(0)
        scores = arrays.log(scores.clip(float(np.finfo(np.float32).tiny), None))
    elif len(scores) == 1:
        # One band is the logit of class 1 against class 0.
        scores = arrays.concatenate([arrays.zeros_like(scores), scores])

    if arrays is not np:
        if not (valid & ~scores.amax(0).isfinite()).any():
            probabilities = (scores.softmax(0) * 255).round_().to(arrays.uint8).masked_fill_(~valid, 0)
            return _native.Chunk.of_bytes(to_host(probabilities), side, spares)
        scores, valid = scores.cpu().numpy(), valid.cpu().numpy()
    if scores.strides[2] != scores.itemsize or not scores.flags.aligned:
        scores = scores.copy(order="C")
    chunk = _native.Chunk.of_logits(scores, valid.tobytes(), side, spares)
    if chunk.spoilt:
        place = f"row {part.top + chunk.spoilt[0]}, column {part.left + chunk.spoilt[1]}"
        raise Failed(f"the network returned NaN or infinity on {part}, first at {place}")
    return chunk


def to_host(tensor: Any) -> Any:
    """A GPU copies to pinned memory several times as fast."""
    host = sys.modules["torch"].empty(tensor.shape, dtype=tensor.dtype, pin_memory=tensor.is_cuda)
    return host.copy_(tensor).numpy()
