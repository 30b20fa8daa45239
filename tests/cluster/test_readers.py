"""What it costs a cluster to be looked at."""

import contextlib
import http.client
import time

import rig
import users


def test_a_confirmed_status_adds_nothing_to_etcds_history(their_etcd, up):
    cluster = up(3, "--etcd", ",".join(their_etcd.urls))
    client = cluster.follow("mosaic:64x64")
    client.job()
    began, before = time.monotonic(), their_etcd.revision()
    for _ in range(200):
        rig.until(lambda: users.state(cluster, client.id()) == "done", "its status")
    # The leader gives a sign of life once a second.
    assert their_etcd.revision() - before < 50 + time.monotonic() - began


def reaches_the_end(stream):
    """A node that is busy may refuse a stream instead, or break it off."""
    with stream, contextlib.suppress(ConnectionError, http.client.IncompleteRead):
        stream.settimeout(120)
        with http.client.HTTPResponse(stream) as response:
            response.begin()
            return b'"done"' in response.read()
    return False


def test_a_crowd_that_watches_an_ended_job_does_not_fill_the_node(up, tmp_path):
    cluster = up(1, "--memory", "256MiB")
    settings = ("--tile", 12, "--tolerance", 0, "--max-rounds", 1500, "--patience", 1500)
    job = cluster.ask("label", rig.write_frustrated(tmp_path, 24, seed=1), *settings, "--detach")[0]["job"]
    rig.until(lambda: cluster.count_in_logs("is archived"), "the job to be archived")
    address, tokens = cluster.addresses()[0], [cluster.token(), users.add(cluster, "eve", "--role", "operator")]
    # The other half must be left for jobs.
    with users.MemoryLimit(cluster, 128 * users.MIB) as limit:
        streams = [users.begin(address, token, "GET", f"jobs/{job}/events") for token in tokens * 450]
        ends = [reaches_the_end(stream) for stream in streams]
    limit.check()
    assert any(ends)
