"""Open bugs, which docs/known-issues.md or the README lists: the package and the products."""

import numpy as np
import pytest

import seamline

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


def computations_of_each_chunk(classes, side):
    import dask.array

    calls = []

    def network(block, block_id=None):
        calls.append(block_id)
        return np.broadcast_to(np.linspace(-1, 2, classes, dtype="f4")[:, None, None], (classes, side, side))

    image = dask.array.zeros((1, side, side), chunks=-1)
    logits = image.map_blocks(network, chunks=(classes, side, side), meta=np.empty((0, 0, 0), "f4"))
    seamline.label(logits, scores="logits", threads=2, trust_input=True)
    return len(calls)


@pytest.mark.known_bug("CL18", fails_with="computations_of_each_chunk(180, 512) == 1")
def test_a_chunk_of_a_lazy_array_is_computed_once():
    assert computations_of_each_chunk(180, 512) == 1
