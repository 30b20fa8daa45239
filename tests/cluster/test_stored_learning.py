"""A store keeps the rounds of learning, whose decisions are too large for etcd."""

from bucket import error
from test_faults_of_the_store import STORE

LESSON = "scenes:2x40x40,labels=6", "--labels", 6, "--tile", 20, "--tolerance", 0, "--max-rounds", 200


def test_learning_goes_on_from_its_saved_round_when_every_disk_is_lost(bucket, up):
    def hold_the_later_rounds(request):
        if "/decisions/" in request.key and int(request.key.rpartition("/")[2]) > 12:
            return error(503, "SlowDown")

    bucket.meddle = hold_the_later_rounds
    cluster = up(1, "--store", STORE)
    client = cluster.follow(*LESSON, goal="learn")
    client.wait_for("round", 12)
    assert cluster.status(client.id())["saved_round"] == 12
    cluster.kill("n1")
    cluster.wipe("n1")
    bucket.meddle = lambda request: None
    cluster.start("n1")
    cluster.recover()
    client.wait_for("round", 16)
    assert not client.seen("recomputed") and not cluster.count_in_logs("rewinding")
