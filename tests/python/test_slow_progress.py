"""A call publishes nothing while its caller is still busy with earlier events."""

import contextlib
import signal
import time

import pytest

import seamline

pytestmark = pytest.mark.filterwarnings("ignore::seamline.NotConverged")


@pytest.fixture(autouse=True)
def heeding_ctrl_c():
    """A shell has its background jobs ignore it."""
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, before)


@pytest.mark.parametrize(
    ("react", "raised"),
    [
        pytest.param(lambda: signal.raise_signal(signal.SIGINT), KeyboardInterrupt, id="Ctrl-C"),
        pytest.param(lambda: 1 / 0, ZeroDivisionError, id="exception"),
        pytest.param(lambda: None, None, id="control"),
    ],
)
def test_a_call_that_is_ended_in_a_slow_progress_function_writes_nothing(tmp_path, react, raised):
    def plot(event):
        if event["event"] == "round" and event["round"] == 1:
            time.sleep(2)
            react()

    seamline.label("mosaic:32x32,seed=7", out := tmp_path / "map.npy")
    before = out.read_bytes()
    with pytest.raises(raised) if raised else contextlib.nullcontext():
        seamline.label("mosaic:32x32", out, threads=1, progress=plot)
    time.sleep(0.3)
    assert (out.read_bytes() == before) == bool(raised)
