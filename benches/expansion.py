"""The rival: two cycles of gco-wrapper's alpha-expansion on a Potts model folder.

    expansion.py MODEL_FOLDER LABELS.npy

Prints the seconds of the expansion alone, leaving out Python's start, the reading and the building of the graph.
"""
import sys
import time
from pathlib import Path

import gco
import numpy as np

scores, right, down = (np.load(Path(sys.argv[1], f"{name}.npy")) for name in ("scores", "right", "down"))
height, width, labels = scores.shape
pixel = np.arange(height * width).reshape(height, width)
first, second, strength = (
    np.concatenate([across.ravel(), along.ravel()])
    for across, along in ((pixel[:, :-1], pixel[:-1]), (pixel[:, 1:], pixel[1:]), (right, down))
)
graph = gco.GCO()
graph.create_general_graph(height * width, labels)
graph.set_data_cost((scores.max(2, keepdims=True) - scores).reshape(-1, labels))
graph.set_all_neighbors(first, second, strength)
started = time.perf_counter()
graph.expansion(2)
print(time.perf_counter() - started)
np.save(sys.argv[2], graph.get_labels().reshape(height, width))
