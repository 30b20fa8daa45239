"""A paused job holds up no node that leaves."""

import time

import rig
from staging import ENDLESS


def test_a_node_whose_copies_are_ahead_of_a_paused_job_can_leave(up, tmp_path):
    (model := tmp_path / "model").mkdir()
    cluster = up(4, "--memory", "512MiB")
    job = cluster.ask(
        "label", rig.write_frustrated(model, 192, seed=1), "--tile", 32, "--shards", 18, *ENDLESS, "--detach"
    )[0]["job"]
    rig.until(lambda: cluster.status(job)["saved_round"] > 30, "some rounds")
    # While one node is frozen nothing is saved, and the others work ahead. If they do not, the test is only easier.
    cluster.freeze("n4")
    time.sleep(0.5)
    cluster.down()
    model.rename(tmp_path / "away")
    cluster.up()
    saved = rig.until(lambda: (it := cluster.status(job))["state"] == "paused" and it, "the pause")["saved_round"]
    for name in "n1", "n2", "n3", "n4":
        cluster.add()
        cluster.leave(name)
    (tmp_path / "away").rename(model)
    rig.until(lambda: cluster.status(job)["saved_round"] > saved + rig.BEYOND_THE_WINDOW, "the job to go on")
    assert not cluster.count_in_logs("rewinding")
