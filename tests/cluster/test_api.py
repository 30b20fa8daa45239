"""The HTTP API as docs/http-api.md gives it, and nonsense on both of a node's protocols while a job runs."""
import contextlib
import json
import random
import socket

import grpc
import numpy as np
import pytest

import jobs

REQUEST = {"key": "nonsense", "model": "mosaic:64x64"}


def test_a_job_with_nothing_but_http(calm):
    first, second, third = calm.addresses()[:3]
    request = {"key": "by hand", "model": "mosaic:100x150,seed=2", "config": {"tile": 32, "tolerance": 0, "max_rounds": 4}}
    [job] = {json.loads(calm.call(node, "POST", "jobs", request)[1])["job"] for node in (first, second)}
    stream = lambda node, query: [event for event in jobs.events_of(calm.call(node, "GET", f"jobs/{job}/events{query}")[1].decode()) if event["event"] != "waiting"]
    events = stream(second, "")
    response, labels = calm.call(third, "GET", f"jobs/{job}/labels")
    assert response.headers["seamline-shape"] == "100x150"
    found = jobs.Job(events, np.frombuffer(labels, np.uint8).reshape(100, 150))
    assert found.answer == jobs.label(request["model"], "--tile", 32, "--tolerance", 0, "--max-rounds", 4).answer
    assert calm.call(first, "GET", f"jobs/{job}/labels?window=30,31,5x40")[1] == found.labels[30:35, 31:71].tobytes()
    assert stream(third, "?from=3") == found.rounds[2:] + [found.done]


def bad_requests(job):
    """Each with the status that it must get."""
    for body in (b"", b"{", b"[" * 100_000, b"\xff\xfe", [], {}, REQUEST | {"key": ""}, REQUEST | {"key": "k" * 9999}):
        yield "POST", "jobs", body, 400
    for model in (7, {}, "", "mosaic:0x0", f"mosaic:{2**63}x{2**63}", "/dev/zero", "/dev", "a\0b", {"Mosaic": {"height": 0}}):
        yield "POST", "jobs", REQUEST | {"model": model}, 400
    for config in ({"tile": 0}, {"max_rounds": 0}, {"tolerance": -1}, {"tolerance": None}, {"tole": 1}, {"tile": 2**70}):
        yield "POST", "estimate", REQUEST | {"config": config}, 400
    yield "POST", "jobs", REQUEST | {"shards": 0}, 400
    yield "POST", "jobs", REQUEST | {"model": "mosaic:9000000x9000000"}, 507
    yield "POST", "jobs", b" " * (2 << 20), 413
    yield "POST", "blobs", bytes(9 << 20), 413
    for path in ("jobs/x", "jobs/%ff", f"jobs/{job}/events?from=-1", f"jobs/{job}/labels?window=0,0,{2**64 - 1}x2"):
        yield "GET", path, None, 400
    for path in ("", "jobs/0123456789abcdef", "jobs/0123456789abcdef/events", "jobs/0123456789abcdef/labels"):
        yield "GET", path, None, 404
    for tiles in ([], [2**32 - 1], [0] * 5000, "all"):
        yield "POST", f"jobs/{job}/rounds/1/tiles", tiles, 400
    yield "POST", f"jobs/{job}/rounds/4000000000/tiles", [0], 400
    yield "DELETE", f"jobs/{job}", None, 400
    yield "PUT", "jobs", REQUEST, 405


def peer_channel(address, authority, own=None):
    options = [("grpc.enable_http_proxy", 0), ("grpc.ssl_target_name_override", "node.seamline")]
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(authority.read_bytes(), *[own and own.read_bytes()] * 2), options)


def send_bad_packets(address, cluster, identity, draw):
    frame = lambda packet: b"\x0a" + bytes([len(packet)]) + packet
    ours = (("seamline-cluster", cluster), ("seamline-lane", "control"))
    cases = [(ours, frame(draw.randbytes(length)), "INVALID_ARGUMENT") for length in range(0, 128, 7)]
    cases += [(ours, bytes(2 << 20), "OUT_OF_RANGE"), (ours, b"\xff" * 20, "INTERNAL"), (ours[:1], frame(b""), "INVALID_ARGUMENT")]
    cases += [((("seamline-cluster", "another"), ours[1]), frame(b""), "PERMISSION_DENIED")]
    with peer_channel(address, *identity) as channel:
        for metadata, message, code in cases:
            with pytest.raises(grpc.RpcError) as error:
                channel.stream_unary("/seamline.v1.Peer/Deliver")(iter([message]), metadata=metadata)
            assert error.value.code().name == code, error.value


def send_noise(address, token, draw):
    """Returns connections that are left open, in the middle of a request."""
    host, port = address.split(":")
    starts = (b"", b"\x16\x03\x01", b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", b"GET /v1/node HTTP/1.1\r\nX: ")
    for start in starts:
        with socket.create_connection((host, port)) as connection, contextlib.suppress(ConnectionError):
            connection.sendall(start + draw.randbytes(1 << 20))
    stalled = [socket.create_connection((host, port)) for _ in range(40)]
    for connection in stalled:
        connection.sendall(f"POST /v1/blobs HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: 8000000\r\n\r\nabc".encode())
    return stalled


def test_nonsense_gets_an_error_and_harms_no_job(calm, endless):
    client, draw = calm.follow(*endless), random.Random(1)
    client.advance()
    pids, cluster = {node["pid"] for node in calm.nodes().values()}, json.loads((calm.folder / "cluster.json").read_text())["id"]
    with contextlib.ExitStack() as stalled:
        for address in calm.addresses():
            for method, path, body, status in bad_requests(client.id()):
                response, text = calm.call(address, method, path, body)
                if text.startswith(b'{"event":"waiting"}'):
                    # The leader was slow, so the error comes in the stream.
                    assert status == 404 and json.loads(text.splitlines()[-1])["cause"]["error"] == "not_found", text
                    continue
                assert response.status == status and json.loads(text)["message"], (method, path, str(body)[:200], text)
            send_bad_packets(address, cluster, calm.identity(), draw)
        for address in calm.addresses():
            for connection in send_noise(address, calm.token(), draw):
                stalled.enter_context(connection)
        client.advance(2)
        assert calm.ask("cancel", client.id())[0]["state"] == "cancelled"
    client.end()
    rounds = client.seen("round")
    assert rounds[:-1] == jobs.label(*endless, "--max-rounds", len(rounds)).rounds[:-1] and not client.seen("paused")
    assert {node["pid"] for node in calm.nodes().values() if node["up"]} == pids
