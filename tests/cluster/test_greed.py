"""A client that asks for too much gets an error, and harms neither the node, nor a job, nor another user."""
import contextlib
import json
import os
import resource
import select
import socket
import threading
import time

import flask
import numpy as np
import pytest
from werkzeug.serving import make_server

import jobs
import rasters
import rig
import stores
import users

MEMORY, DISK = 256 << 20, 200 << 20
SMALL = ("mosaic:64x64",)


@pytest.fixture
def cluster(up):
    return up(3, "--memory", MEMORY, "--disk", DISK)


@pytest.fixture
def hog(cluster):
    return rig.succeed("user", "add", "hog", "--cluster", cluster.folder).strip()


def ask_and_never_read(address, token, method, path, body=b""):
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    host, port = address.split(":")
    connection.connect((host, int(port)))
    head = f"{method} /v1/{path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n"
    connection.sendall(head.encode() + body)
    return connection


def status_of(connection):
    return int(connection.recv(12, socket.MSG_PEEK | socket.MSG_WAITALL).split()[1])


def assert_unharmed(cluster):
    assert cluster.follow(*SMALL).job().answer == jobs.label(*SMALL).answer
    for address in cluster.addresses():
        assert json.loads(cluster.call(address, "GET", "node")[1])["peak_memory_bytes"] < MEMORY


def test_results_that_are_asked_for_by_the_gigabyte_and_never_read(cluster, hog):
    client = cluster.follow("mosaic:32x32", "--tile", 32, "--max-rounds", 1, "--temperature", 100, "--share", "*", goal="marginals")
    expected, address = client.job().labels, cluster.addresses()[0]
    best = json.loads(cluster.call(address, "GET", f"jobs/{client.id()}/best")[1])
    path = f"jobs/{client.id()}/rounds/{best['round']}/tiles"
    response, text = cluster.call(address, "POST", path, [0] * 1024)
    assert response.status == 400
    most = json.dumps([0] * int(json.loads(text)["message"].split()[4])).encode()
    assert len(cluster.call(address, "POST", path, most)[1]) * 400 > 2 * MEMORY
    with contextlib.ExitStack() as held:
        connections = [held.enter_context(ask_and_never_read(address, hog, "POST", path, most)) for _ in range(400)]
        assert set(map(status_of, connections)) == {200, 503}
        assert cluster.call(address, "POST", path, most)[0].status == 200
        assert (cluster.fetch(client.id()) == expected).all()
        assert_unharmed(cluster)


def test_uploads_leave_the_disk_to_jobs(cluster, hog):
    """K17. Each user gets at most half of the room, and two together more than half of the disk."""
    address, taken = cluster.addresses()[0], []
    have_the_same_blobs = lambda: len({len(list(cluster.disk(name).glob("files/blob-*"))) for name in cluster.pids}) == 1
    for token in hog, rig.succeed("user", "add", "other-hog", "--cluster", cluster.folder).strip():
        statuses = []
        while 507 not in statuses:
            assert len(statuses) * (4 << 20) < DISK
            response, text = cluster.call(address, "POST", "blobs", os.urandom(4 << 20), {"Authorization": f"Bearer {token}"})
            statuses.append(response.status)
            # Each node counts what it has itself, and two of the three are enough to confirm a blob.
            rig.until(lambda: response.status != 200 or have_the_same_blobs(), "the third copy")
        assert b"disk" in text
        taken.append(statuses.count(200) * (4 << 20))
    assert max(taken) <= 0.75 * DISK / 2 and sum(taken) > DISK / 2
    assert_unharmed(cluster)
    for name in cluster.pids:
        assert sum(file.stat().st_size for file in cluster.disk(name).glob("files/blob-*")) <= 0.75 * DISK


def test_one_users_stalled_requests_and_a_strangers_connections_keep_nobody_out(cluster, hog):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if most < 10_000:
        pytest.skip("this takes 10,000 open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    job = cluster.ask("label", *SMALL, "--detach")[0]["job"]
    address = cluster.addresses()[0]
    with contextlib.ExitStack() as held:
        head = f"POST /v1/jobs HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {hog}\r\nContent-Length: 100\r\n\r\n".encode()
        for _ in range(600):
            held.enter_context(socket.create_connection(address.split(":"))).sendall(head)
        assert cluster.call(address, "GET", f"jobs/{job}")[0].status == 200
        silent = [held.enter_context(socket.create_connection(address.split(":"))) for _ in range(8500)]
        assert cluster.call(address, "GET", f"jobs/{job}")[0].status == 200
        assert len(os.listdir(f"/proc/{cluster.pids['n1']}/fd")) < len(silent) / 2
        assert_unharmed(cluster)


@pytest.mark.parametrize("hogs", [2, 4])
def test_long_checks_of_any_number_of_users_keep_no_quick_one_out(up, tmp_path, hogs):
    """S41. Each is of a mosaic that takes hours to open. Four users are enough for the threads of the slow checks too."""
    piece, begun = rasters.write(tmp_path / "piece.tif", np.zeros((2, 8, 8), np.float32)), set()
    app = flask.Flask("slow")

    @app.route("/<int:check>/<name>")
    def slowly(check, name):
        begun.add(check)
        time.sleep(1)
        return flask.send_file(piece) if name.endswith(".tif") else flask.abort(404)

    with stores.serving(make_server("127.0.0.1", 0, app, threaded=True)) as port, contextlib.ExitStack() as held:
        site = f"http://127.0.0.1:{port}"
        cluster = up(1, "--allow-read", site, "--allow-read", tmp_path)
        address, connections = cluster.addresses()[0], []
        tokens = [users.add(cluster, f"user-{number}") for number in range(hogs + 1)]
        for check in range(2 * hogs):
            (listing := tmp_path / f"{check}.txt").write_text("".join(f"{site}/{check}/{at}.tif\n" for at in range(20_000)))
            request = json.dumps({"key": str(check), "model": str(listing), "reading": {"scores": "logits"}}).encode()
            connections.append(held.enter_context(ask_and_never_read(address, tokens[check // 2], "POST", "jobs", request)))
        answered = lambda: [status_of(it) for it in select.select(connections, [], [], 0)[0]]
        rig.until(lambda: len(begun) == len(connections) or answered(), "every check's beginning")
        users.submit(cluster, tokens[-1], {"key": "quick", "model": SMALL[0]}, seconds=rig.HANG_SECONDS)
        assert set(answered()) == (set() if hogs == 2 else {503})


def is_served(address, token, method, path, body=None):
    """Whether a request gets its answer in three tries. Each waits for 10 s if the node is busy."""
    return any(users.ask(address, token, method, path, body, rig.HANG_SECONDS)[0] == 200 for _ in range(3))


def result_of_some_mebibytes(cluster):
    """The path and body of a request for as many of a job's tiles as one may have."""
    client = cluster.follow("mosaic:32x32", "--tile", 32, "--max-rounds", 1, "--temperature", 100, "--share", "*", goal="marginals")
    client.job()
    address = cluster.addresses()[0]
    best = json.loads(cluster.call(address, "GET", f"jobs/{client.id()}/best")[1])
    path = f"jobs/{client.id()}/rounds/{best['round']}/tiles"
    refusal = json.loads(cluster.call(address, "POST", path, [0] * 1024)[1])
    return path, json.dumps([0] * int(refusal["message"].split()[4])).encode()


@pytest.mark.parametrize("hogs, path, length", [(2, "jobs", 1 << 20), (2, "blobs", 4 << 20), (6, "blobs", 4 << 20)])
def test_bodies_that_trickle_keep_no_other_user_from_an_upload_or_a_download(up, hogs, path, length):
    """S48. The hogs have all of the node's memory for bodies, and send a byte a second."""
    cluster = up(1, "--memory", MEMORY)
    address, ada = cluster.addresses()[0], users.add(cluster, "ada")
    tokens = [users.add(cluster, f"hog-{number}") for number in range(hogs)]
    tiles, wanted = result_of_some_mebibytes(cluster)
    connections, is_over = [], threading.Event()

    def trickle():
        while not is_over.wait(1):
            for connection in list(connections):
                with contextlib.suppress(OSError):
                    connection.send(b" ")

    with contextlib.ExitStack() as held:
        trickler = threading.Thread(target=trickle)
        trickler.start()
        held.callback(trickler.join)
        held.callback(is_over.set)
        for token in tokens * (6 // hogs if path == "blobs" else 1):
            connection = held.enter_context(socket.create_connection(address.split(":"), timeout=rig.HANG_SECONDS))
            head = f"POST /v1/{path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n"
            connection.sendall(f"{head}Expect: 100-continue\r\n\r\n".encode())
            assert connection.recv(100).startswith(b"HTTP/1.1 100"), "the body has not been given its memory"
            connections.append(connection)
        assert is_served(address, ada, "POST", "blobs", os.urandom(4 << 20))
        assert is_served(address, ada, "POST", tiles, wanted)
        assert connections[0] not in select.select(connections, [], [], 0)[0], "the oldest was cut off"


def test_answers_that_are_never_read_keep_no_other_user_from_an_upload_or_a_download(up):
    """S48. Each hog asks until it is refused."""
    cluster = up(1, "--memory", MEMORY)
    address, ada = cluster.addresses()[0], users.add(cluster, "ada")
    tokens = [users.add(cluster, f"hog-{number}") for number in range(2)]
    tiles, wanted = result_of_some_mebibytes(cluster)
    with contextlib.ExitStack() as held:
        connections = [held.enter_context(ask_and_never_read(address, token, "POST", tiles, wanted)) for token in tokens * 100]
        assert set(map(status_of, connections)) == {200, 503}
        assert is_served(address, ada, "POST", "blobs", os.urandom(4 << 20))
        assert is_served(address, ada, "POST", tiles, wanted)
        assert json.loads(cluster.call(address, "GET", "node")[1])["peak_memory_bytes"] < MEMORY


@contextlib.contextmanager
def slow_site(tmp_path):
    """A site on which each file takes a second, a maker of requests for mosaics of its files, and those that were begun."""
    piece, begun = rasters.write(tmp_path / "piece.tif", np.zeros((2, 8, 8), np.float32)), set()
    app = flask.Flask("slow")

    @app.route("/<folder>/<name>")
    def slowly(folder, name):
        begun.add(folder)
        time.sleep(1)
        return flask.send_file(piece) if name.endswith(".tif") else flask.abort(404)

    def request(key, folder=None):
        folder = folder or key
        (listing := tmp_path / f"{folder}.txt").write_text("".join(f"{site}/{folder}/{at}.tif\n" for at in range(20_000)))
        return json.dumps({"key": key, "model": str(listing), "reading": {"scores": "logits"}}).encode()

    with stores.serving(make_server("127.0.0.1", 0, app, threaded=True)) as port:
        site = f"http://127.0.0.1:{port}"
        yield site, request, begun


def test_large_submissions_that_are_checked_for_hours_keep_no_other_user_from_an_upload(up, tmp_path):
    """S48. Each is padded, so that it holds half of the node's memory for bodies."""
    with slow_site(tmp_path) as (site, request, begun), contextlib.ExitStack() as held:
        cluster = up(1, "--memory", MEMORY, "--allow-read", site, "--allow-read", tmp_path)
        address, ada = cluster.addresses()[0], users.add(cluster, "ada")
        for hog in "first", "second":
            held.enter_context(ask_and_never_read(address, users.add(cluster, hog), "POST", "jobs", request(hog).ljust(1 << 20)))
        rig.until(lambda: len(begun) == 2, "both checks' beginning")
        assert is_served(address, ada, "POST", "blobs", os.urandom(4 << 20))


def test_two_users_slow_checks_keep_no_third_users_out(up, tmp_path):
    """S48. The hogs' four checks make way for four others, and so take all the room for slow ones.

    One of those others is then put off for a quick check, and comes back as a slow one."""
    with slow_site(tmp_path) as (site, request, begun), contextlib.ExitStack() as held:
        cluster = up(1, "--allow-read", site, "--allow-read", tmp_path)
        address = cluster.addresses()[0]
        first, second, ada, bob = (users.add(cluster, name) for name in ("first", "second", "ada", "bob"))
        submit = lambda token, key: held.enter_context(ask_and_never_read(address, token, "POST", "jobs", request(key)))
        checks = {}
        for number, token in enumerate([first, first, second, second, ada, ada, bob, bob]):
            key = f"check-{number}"
            checks[submit(token, key)] = token, key
            rig.until(lambda: key in begun, f"the beginning of {key}")
        users.submit(cluster, cluster.token(), {"key": "quick", "model": SMALL[0]}, seconds=rig.HANG_SECONDS)
        put_off = rig.until(lambda: select.select(list(checks), [], [], 0)[0], "a check to be put off")[0]
        token, key = checks[put_off]
        assert status_of(put_off) == 503 and token in (ada, bob)
        held.enter_context(ask_and_never_read(address, token, "POST", "jobs", request(key, "again")))
        rig.until(lambda: "again" in begun, "its turn among the slow checks")


@pytest.mark.parametrize("name", ["map.vrt", "map.zarr"])
def test_a_node_whose_memory_for_opening_files_is_taken_refuses_no_nightly_job_for_good(up, tmp_path, name):
    """F67. Another user's legend comes slowly, and is as large as all of that memory."""
    memory, is_being_read, is_over = 512 << 20, threading.Event(), threading.Event()
    app = flask.Flask("slow")

    @app.route("/legend.json")
    def slowly():
        def parts():
            # No socket's buffer holds so much.
            yield b" " * (32 << 20)
            is_being_read.set()
            while not is_over.wait(0.1):
                yield b" "

        return flask.Response(parts(), headers={"Content-Length": memory // 4 - 1024})

    with stores.serving(make_server("127.0.0.1", 0, app, threaded=True)) as port, contextlib.ExitStack() as held:
        held.callback(is_over.set)
        site, model = f"http://127.0.0.1:{port}", rasters.write(tmp_path / "scores.tif", np.zeros((2, 8, 8), np.float32))
        (out := tmp_path / "results").mkdir()
        cluster = up(1, "--memory", memory, "--allow-read", site, "--allow-read", model, "--allow-write", out)
        address, alice, hog = cluster.addresses()[0], users.add(cluster, "alice"), users.add(cluster, "hog")
        nightly = lambda key: {"key": key, "model": SMALL[0], "output": {"path": str(out / name)}}
        job = users.submit(cluster, alice, nightly("first"), seconds=rig.HANG_SECONDS)
        rig.until(lambda: users.state(cluster, job) == "done", "the first map")

        def is_taken_or_put_off():
            is_being_read.clear()
            request = {"key": os.urandom(8).hex(), "model": str(model), "reading": {"scores": "logits", "legend": f"{site}/legend.json"}}
            with ask_and_never_read(address, hog, "POST", "jobs", json.dumps(request).encode()):
                if not is_being_read.wait(10):
                    return False
                status, text = users.ask(address, alice, "POST", "check", nightly("second"))
            assert status in (None, 200, 503), text
            return status == 200 or b"is taken just now" in text

        rig.until(is_taken_or_put_off, "a submission while the memory is taken")
        is_over.set()
        rig.until(lambda: users.ask(address, alice, "POST", "jobs", nightly("second"))[0] == 200, "its admission")


def slow_parts(is_being_read, is_over):
    # No socket's buffer holds so much.
    yield b" " * (32 << 20)
    is_being_read.set()
    while not is_over.wait(0.1):
        yield b" "


def test_an_output_whose_store_stands_still_holds_up_no_other(up, tmp_path, monkeypatch):
    has_pieces, is_over = threading.Event(), threading.Event()

    def mischief(method, path):
        if path.endswith("/0-0.tif"):
            has_pieces.set()
        return is_over if has_pieces.is_set() else None

    with stores.s3("slow-index") as store, contextlib.ExitStack() as held:
        port = held.enter_context(stores.serving(stores.Proxy(store.port, mischief)))
        held.callback(is_over.set)
        for variable, value in store.env(port).items():
            monkeypatch.setenv(variable, value)
        jobs.succeed("label", SMALL[0], "-o", tmp_path / "map.vrt")
        cluster = up(1, "--memory", 512 << 20, "--allow-write", store.url, "--allow-write", tmp_path)
        submit = lambda key, path: users.submit(cluster, cluster.token(), {"key": key, "model": SMALL[0], "output": {"path": path}}, seconds=rig.HANG_SECONDS)
        hog = submit("hog", f"{store.url}/hog.vrt")
        assert has_pieces.wait(rig.HANG_SECONDS)
        for job in (submit("nightly", f"{tmp_path}/map.vrt"), hog):
            rig.until(lambda: users.state(cluster, job) in ("done", "failed"), "the job's end")
            assert users.state(cluster, job) == "done"
            is_over.set()


def test_a_node_whose_memory_for_opening_files_is_taken_gives_up_no_confidence(up, tmp_path, monkeypatch):
    """F79. To paint it, the model is opened again. By then another user's legend comes slowly."""
    memory, is_being_read, is_over = 512 << 20, threading.Event(), threading.Event()
    is_publishing, may_publish = threading.Event(), threading.Event()
    app = flask.Flask("slow")
    app.add_url_rule("/legend.json", "legend", lambda: flask.Response(slow_parts(is_being_read, is_over), headers={"Content-Length": memory // 4 - 16}))

    def mischief(method, path):
        if cluster.count_in_logs("this node is publishing"):
            is_publishing.set()
            return may_publish

    with stores.s3("confidence") as store, contextlib.ExitStack() as held:
        port = held.enter_context(stores.serving(make_server("127.0.0.1", 0, app, threaded=True)))
        for variable, value in store.env(held.enter_context(stores.serving(stores.Proxy(store.port, mischief)))).items():
            monkeypatch.setenv(variable, value)
        held.callback(is_over.set)
        held.callback(may_publish.set)
        site, model = f"http://127.0.0.1:{port}", rasters.write(tmp_path / "scores.tif", np.zeros((2, 8, 8), np.float32))
        cluster = up(1, "--memory", memory, "--allow-read", site, "--allow-read", model, "--allow-write", store.url)
        request = {"key": "nightly", "model": str(model), "reading": {"scores": "logits"}}
        output = {"path": f"{store.url}/map.tif", "confidence": f"{store.url}/sure.tif"}
        job = users.submit(cluster, cluster.token(), request | {"output": output}, seconds=rig.HANG_SECONDS)
        assert is_publishing.wait(rig.HANG_SECONDS)
        request = request | {"key": "hog", "reading": {"scores": "logits", "legend": f"{site}/legend.json"}}
        ask = lambda: ask_and_never_read(cluster.addresses()[0], cluster.token(), "POST", "jobs", json.dumps(request).encode())
        rig.until(lambda: held.enter_context(ask()) and is_being_read.wait(30), "the legend to be read")
        may_publish.set()
        rig.until(lambda: "is taken just now" in json.dumps(cluster.status(job)) or users.state(cluster, job) in ("done", "failed"), "its reason")
        is_over.set()
        rig.until(lambda: users.state(cluster, job) in ("done", "failed"), "the job's end")
        assert users.state(cluster, job) == "done"
