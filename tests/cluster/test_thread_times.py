"""A node's metrics say what its solving threads have done with all their time."""

import time
import urllib.request
from collections import Counter

from prometheus_client.openmetrics.parser import text_string_to_metric_families

import rig


def thread_seconds(cluster: rig.Cluster) -> Counter[str]:
    [address] = cluster.addresses()
    headers = {"Authorization": f"Bearer {cluster.token()}"}
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = direct.open(urllib.request.Request(f"http://{address}/metrics", headers=headers)).read().decode()
    [family] = (family for family in text_string_to_metric_families(text) if family.name == "seamline_thread_seconds")
    return Counter({sample.labels["state"]: sample.value for sample in family.samples})


def test_the_parts_of_a_threads_time_add_up_to_the_time_that_has_passed(up, tmp_path) -> None:
    cluster = up(1)
    earliest_start, before, latest_start = time.monotonic(), thread_seconds(cluster), time.monotonic()
    assert set(+before) == {"no_work"}

    rig.succeed("label", "mosaic:512x512", "-o", tmp_path / "map.npy", "--cluster", cluster.folder)

    def without_a_task() -> tuple[float, Counter[str], float] | None:
        first, earliest_end, second = thread_seconds(cluster), time.monotonic(), thread_seconds(cluster)
        return (earliest_end, second - before, time.monotonic()) if set(second - first) == {"no_work"} else None

    earliest_end, spent, latest_end = rig.until(without_a_task, "the end of the last task")
    assert spent["computing"] > 0 and spent["chores"] > 0
    assert earliest_end - latest_start <= spent.total() <= latest_end - earliest_start
