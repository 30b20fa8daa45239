"""Values in the user's own etcd that fail their checksum: damaged ones, and those of another version."""
import base64
import contextlib
import http.client
import json
import urllib.parse

import pytest

import jobs
import rig
import stores
from vouching import *

PREFIX = b"seamline/seamline/"


def ask(their_etcd, method, member=0, **request):
    """Repeats a request until etcd grants it."""
    body = json.dumps({name: base64.b64encode(value).decode() for name, value in request.items()})

    def look():
        address = their_etcd.urls[member].removeprefix("http://")
        with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
            connection.request("POST", f"/v3/kv/{method}", body)
            return "header" in (answer := json.load(connection.getresponse())) and answer

    return rig.until(look, "etcd to answer")


def values(their_etcd, member=0):
    pairs = ask(their_etcd, "range", member, key=b"\0", range_end=b"\0").get("kvs", [])
    return {base64.b64decode(it["key"]): base64.b64decode(it["value"]) for it in pairs}


def stopped_with_a_job(up, their_etcd):
    """Gives the cluster, the job, its labels, and a user's token."""
    cluster = up(3, "--etcd", ",".join(their_etcd.urls))
    token = rig.succeed("user", "add", "ada", "--cluster", cluster.folder).strip()
    job = finish(cluster, "n1", "precious")
    rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the job to be archived")
    labels = cluster.fetch(job)
    all_serve(cluster, job)
    cluster.kill(*cluster.pids)
    return cluster, job, labels, token


def start_until_it_says(cluster, words):
    cluster.start(*cluster.pids)
    answers = lambda: rig.side_by_side(lambda name: call(cluster, name, "GET", "jobs", seconds=20), list(cluster.pids))
    rig.until(lambda: words in str(list(answers())), f"some node to say {words!r}")


def flipped(value):
    return bytes([value[0] ^ 1]) + value[1:]


def flip_in_database(their_etcd, member, value):
    database = their_etcd.folder / f"{member}/member/snap/db"
    assert value in (content := database.read_bytes())
    database.write_bytes(content.replace(value, flipped(value)))


@pytest.mark.parametrize("ending", [b"/header", b"/state", b"/users", b"/leader"])
def test_a_recovery_sets_a_damaged_value_aside_and_loses_nothing(their_etcd, up, ending):
    """A88."""
    cluster, job, labels, token = stopped_with_a_job(up, their_etcd)
    ((key, value),) = [pair for pair in values(their_etcd).items() if pair[0].endswith(ending)]
    ask(their_etcd, "put", key=key, value=flipped(value))
    prefix = b"/".join(key.split(b"/")[:2]) + b"/"
    ask(their_etcd, "put", key=prefix + b"note", value=b"not ours")
    start_until_it_says(cluster, "damaged value")

    assert cluster.recover()["recovered"]
    all_serve(cluster, job)
    assert (cluster.fetch(job) == labels).all()
    assert call(cluster, "n1", "GET", "session", token=token, seconds=60)[0] == 200
    after = values(their_etcd)
    assert [it for name, it in after.items() if name.startswith(prefix + b"damaged/")] == [flipped(value)]
    assert after[prefix + b"note"] == b"not ours"

    cluster.kill(*cluster.pids)
    cluster.start(*cluster.pids)
    all_serve(cluster, job, finish(cluster, "n1", "later"))
    assert cluster.recover() == {"recovered": False}


def test_a_recovery_takes_a_sound_copy_from_another_member_and_waits_for_one_that_may_have_it(their_etcd, up):
    """A88. Two members have a damaged header, and the third has damaged users."""
    cluster, job, labels, _ = stopped_with_a_job(up, their_etcd)
    before = values(their_etcd)
    (header,) = [key for key in before if key.endswith(b"/header")]
    (users,) = [key for key in before if key.endswith(b"/users")]
    # A member that is stopped in good order first writes all that it has applied to its database.
    for member in range(3):
        values(their_etcd, member)
    for process in their_etcd.members.values():
        process.terminate()
        process.wait()
    for member, key in enumerate([header, header, users]):
        flip_in_database(their_etcd, member, before[key])
    their_etcd.start(0, 1)
    values(their_etcd, 0)
    start_until_it_says(cluster, "etcd at")
    refused = jobs.run("cluster", "recover", cluster.folder)
    assert refused.returncode != 0 and "may have a sound copy" in refused.stderr
    assert values(their_etcd)[header] == flipped(before[header])

    their_etcd.start(2)
    values(their_etcd, 2)
    assert cluster.recover()["recovered"]
    all_serve(cluster, job)
    assert (cluster.fetch(job) == labels).all()
    for member in range(3):
        after = values(their_etcd, member)
        assert after[header] == before[header] and not [key for key in after if b"/damaged/" in key]


def flip_on(their_etcd, members, value):
    for member in range(3):
        values(their_etcd, member)
    for process in their_etcd.members.values():
        process.terminate()
        process.wait()
    for member in members:
        flip_in_database(their_etcd, member, value)
    their_etcd.start(0, 1, 2)
    for member in range(3):
        values(their_etcd, member)


def test_a_recovery_takes_no_stale_copy_for_a_sound_one(their_etcd, up):
    """A109. A member whose value of `leader` is damaged applies no more commits."""
    cluster, job, labels, token = stopped_with_a_job(up, their_etcd)
    before = values(their_etcd)
    (leader,) = [key for key in before if key.endswith(b"/leader")]
    (users,) = [key for key in before if key.endswith(b"/users")]
    flip_on(their_etcd, [0], before[leader])
    cluster.start(*cluster.pids)
    all_serve(cluster, job)
    rig.succeed("user", "revoke", "ada", "--cluster", cluster.folder)
    rig.until(lambda: all(call(cluster, name, "GET", "session", token=token, seconds=20)[0] == 401 for name in cluster.pids), "the revocation")
    cluster.kill(*cluster.pids)
    latest = values(their_etcd, 1)[users]
    assert values(their_etcd, 0)[users] == before[users] != latest
    flip_on(their_etcd, [1, 2], latest)
    cluster.start(*cluster.pids)
    rig.until(lambda: all(call(cluster, name, "GET", "health")[0] for name in cluster.pids), "the nodes to listen")

    assert cluster.recover()["recovered"]
    all_serve(cluster, job)
    assert (cluster.fetch(job) == labels).all()
    assert call(cluster, "n1", "GET", "session", token=token, seconds=60)[0] == 401
    assert [it for name, it in values(their_etcd, 1).items() if b"/damaged/" in name] == [flipped(latest)]


def test_a_recovery_repeats_a_call_that_fails(their_etcd, up):
    """A109. As calls do during an election. Only the search for damage asks for ranges."""
    failures = []

    def mischief(_method, path):
        if path.endswith("kv/range") and failures:
            return failures.pop()

    member = urllib.parse.urlsplit(their_etcd.urls[0])
    proxy = stores.Proxy(member.port, mischief)
    proxy.host = member.hostname
    with stores.serving(proxy) as port:
        cluster = up(3, "--etcd", f"http://127.0.0.1:{port}")
        job = finish(cluster, "n1", "precious")
        rig.until(lambda: cluster.count_in_logs(f"job {job} is archived"), "the job to be archived")
        all_serve(cluster, job)
        cluster.kill(*cluster.pids)
        ((key, value),) = [pair for pair in values(their_etcd).items() if pair[0].endswith(b"/header")]
        ask(their_etcd, "put", key=key, value=flipped(value))
        start_until_it_says(cluster, "damaged value")
        failures.append("throttle")
        assert cluster.recover()["recovered"] and not failures
        all_serve(cluster, job)


@pytest.mark.parametrize("keys", [(b"cluster", b"leader", b"state/users"), (b"state/users",)], ids=["all", "some"])
@pytest.mark.parametrize("remedy", ["--cluster-id", "etcdctl del --prefix seamline/seamline/"], ids=["another id", "deletion"])
def test_the_keys_of_another_version_are_left_alone_and_the_remedies_work(their_etcd, folders, keys, remedy):
    """A89. The values of 0.2.0 have no checksums."""
    old = {PREFIX + key: b"written by 0.2.0" for key in keys}
    for key, value in old.items():
        ask(their_etcd, "put", key=key, value=value)
    cluster = folders(Plain).plan(1)
    cluster.create("n1")
    options = {"etcd": ",".join(their_etcd.urls), "replicas": 1}
    cluster.run("n1", **options)
    rig.until(lambda: cluster.count_in_logs(remedy), "the node to name the remedy")
    refused = jobs.run("cluster", "recover", cluster.folder)
    assert refused.returncode != 0 and remedy in refused.stderr
    assert values(their_etcd) == old

    if remedy == "--cluster-id":
        cluster.kill("n1")
        cluster.run("n1", **options, **{"cluster-id": "new"})
    else:
        ask(their_etcd, "deleterange", key=PREFIX, range_end=PREFIX + b"\xff")
    finish(cluster, "n1", "first")
    assert remedy != "--cluster-id" or values(their_etcd).items() >= old.items()
