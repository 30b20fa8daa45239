"""The keywords of each job, for type checkers. `seamline label --help` and its like say what each means."""
import os
from collections.abc import Sequence
from typing import Any, Literal, TypedDict, Union

from numpy.typing import ArrayLike

from ._models import Scenes
from ._results import Weights

Place = Union[str, os.PathLike[str]]
"""A path or a URL."""

ByDate = Union[Sequence[Union[Place, ArrayLike, None]], dict[Any, Union[Place, ArrayLike]]]
"""In a series: one for each date, or some by their dates' names."""

Size = Union[int, str]
"""Bytes, or such as "4GiB"."""


# Each keyword is off unless it is given. The comment beside its flag, in crates/cli/src/commands/run/ or
# crates/job/src/model/, says what it gains, why it is off and when to turn it on, and names the journal entry.
class Options(TypedDict, total=False):
    # What the output may replace
    overwrite: bool
    require_converged: bool
    # How to read the model
    weights: Union[Place, Weights, dict[str, Any]]
    scores: Literal["logits", "probabilities"]
    bands: Union[int, str, Sequence[int]]
    asset: str
    guide_asset: str
    trust_input: bool
    # The grid that every input is resampled to
    like: Union[Place, ArrayLike]
    crs: Any
    resolution: float
    # How to read vector files, which only this package does
    field: str
    layer: str
    line_width: Union[float, str]
    smallest_on_top: bool
    # What decides the answer
    tolerance: float
    max_rounds: int
    tile: int
    # What changes no bit of it
    threads: int
    shards: int
    memory: Size
    disk: Size
    state: Place
    rounds_ahead: int
    # On a cluster
    cluster: Union[Place, bool]
    name: str
    share: Sequence[str]
    forget_after: str
    token_file: Place
    priority: Literal["low", "normal", "high"]
    max_cores: int
    upload: bool
    key: str


class InferenceOptions(Options, total=False):
    filter: bool
    smoothing: float
    sharpness: float
    guide: Union[Place, ArrayLike, ByDate]
    pins: Union[Place, ArrayLike, ByDate]
    aoi: Union[Place, ArrayLike]
    aoi_layer: str
    aoi_margin: int
    previous: Union[Place, ArrayLike]
    change_cost: float
    legend: Union[Place, dict[str, Any]]
    window: Union[tuple[int, int, int, int], str]
    bbox: Sequence[float]
    evidence: Place
    confidence: Place


class LabelOptions(InferenceOptions, total=False):
    update: bool
    changed: Union[Place, Sequence[Any]]
    certificate: Place
    trust_map: Place
    min_area: Union[int, str, dict[Any, Union[int, str]]]
    patience: int
    # For a series
    time: Union[str, int]
    dates: Sequence[Any]
    hold: Any
    change: Place
    tighten: bool


class MarginalsOptions(InferenceOptions, total=False):
    temperature: float
    row_share: float
    top: int


class LearnOptions(Options, total=False):
    labels: int
    legend: Union[Place, dict[str, Any]]
    annotations: Place
    guide: Place
    validate: Scenes
    objective: Literal["errors", "likelihood"]
    class_weights: Sequence[float]
    learn_penalty: bool
    windows: int
    regularisation: float
    lag: int
    turns: int
    sweeps: int
