"""What a job says while it cannot move into a store that was added."""

from pathlib import Path

import pytest

import rig
import users
from bucket import error

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]
STORE = "--store", "s3://bucket/state"
SMALL = "--nodes", 1, "--threads", 1, "--memory", "1GiB"


def new_folder(name):
    (folder := Path(name).absolute()).mkdir()
    return folder


def reason_while_the_store_is_full(folders, bucket, has_store_at_first):
    model = rig.write_frustrated(new_folder("model"), 64, seed=2), "--tile", 16, "--tolerance", 0
    cluster = folders().up(*SMALL, *STORE * has_store_at_first)
    job = cluster.ask("label", *model, "--max-rounds", 10**6, "--patience", 10**6, "--detach")[0]["job"]
    rig.until(lambda: cluster.status(job)["saved_round"] > 3, "some rounds")
    cluster.down()
    bucket.meddle = lambda it: error(403, "QuotaExceeded") if it.command == "PUT" and "/logs/" in it.key else None
    cluster.up(*STORE)
    said = lambda: cluster.status(job).get("reason") or ""
    rig.until(said, "a reason")
    users.within(30, lambda: "store" in said())
    return said()


def test_a_job_that_cannot_move_into_the_store_says_so(bucket, folders):
    assert "store" in reason_while_the_store_is_full(folders, bucket, has_store_at_first=False)
