"""Open bugs that take minutes or a steady machine to show, so `make test` leaves this file out: damaged logs."""

import time

import pytest

import rig


def within(seconds, look):
    deadline = time.monotonic() + seconds
    while not (found := look()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return found


def damage_one_entry(up, bucket, tmp_path, rounds):
    """One byte of the store's logs is flipped while the only node is down. The job has a hundred shards."""
    cluster = up(1, "--store", "s3://bucket/state")
    (tmp_path / "model").mkdir()
    model = rig.write_frustrated(tmp_path / "model", 320, seed=1), "--tile", 32, "--tolerance", 0, "--patience", 1000
    client = cluster.follow(*model, "--shards", 100, "--rounds-ahead", 1)
    client.advance(rounds)
    cluster.kill(*cluster.pids)
    flipped = []

    def flip_the_first_read(request):
        with bucket.lock:
            if (
                "Range" in request.headers
                and "/packs/" in request.key
                and request.key in bucket.objects
                and not flipped
            ):
                start, end = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
                content, *rest = bucket.objects[request.key]
                content = bytearray(content)
                content[end - min(20, (end - start) // 2)] ^= 1
                bucket.objects[request.key] = (bytes(content), *rest)
                flipped.append(request.key)

    bucket.meddle = flip_the_first_read
    cluster.start(*cluster.pids)
    assert within(100, lambda: client.seen("recomputed")), f"the damage went unnoticed: {flipped}"
    assert client.seen("recomputed")[0]["shards"] <= 25


@pytest.mark.known_bug("RC11", fails_with='["shards"] <= 25')
def test_one_damaged_log_costs_only_the_shards_around_it(bucket, up, tmp_path):
    damage_one_entry(up, bucket, tmp_path, rounds=80)
