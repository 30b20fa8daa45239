"""Revoked means revoked, and one user can neither harm another nor learn what lies outside the roots."""
import contextlib
import json
import os
import resource
import shutil
import socket
import ssl
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import pytest
import rasterio

import jobs
import network
import rig
import stores
from users import MIB, ONE_PIXEL, MemoryLimit, add, ask, begin, dead, held_by, put_blob, revoke, state, submit, uploaded_grid, within

ESCAPES = "x\x1b[2K\x1b]52;c;ZWNobyBoaQo=\x07\x9b2K\u202e\n0123456789abcdef  a forged row"


@pytest.fixture
def start(folders):
    """A cluster of one-thread nodes. Unless told otherwise it has no roots, as by default."""
    return lambda nodes, *options, roots=(): folders().up("--nodes", nodes, "--threads", 1, *options, roots=roots)


def ending(cluster, job):
    assert within(rig.HANG_SECONDS, lambda: state(cluster, job) in ("done", "failed"))
    return state(cluster, job)


def is_closed(connection):
    """Reads all that has come, and says whether the answer has ended."""
    connection.settimeout(0.1)
    # The last, empty chunk may be all that has come since an earlier read.
    seen = b"\r\n"
    try:
        while piece := connection.recv(1 << 16):
            seen = seen[-7:] + piece
            if seen.endswith(b"\r\n0\r\n\r\n"):
                break
    except TimeoutError:
        return False
    except OSError:
        pass
    return True


@pytest.mark.parametrize("is_revoked", [False, True], ids=["control", "revoked"])
def test_a_request_that_began_before_a_revocation_does_nothing_after_it(start, is_revoked):
    """S4. Each request lacks only its last byte."""
    cluster = start(3)
    deputy = add(cluster, "deputy", "--role", "operator")
    bodies = {"users": {"key": "k", "name": "comeback", "role": "operator"}, "jobs": {"key": "k", "model": "mosaic:64x64"}}
    with contextlib.ExitStack() as held:
        requests = [(address, path, json.dumps(body).encode()) for address in cluster.addresses() for path, body in bodies.items()]
        begun = [held.enter_context(begin(address, deputy, "POST", path, len(body) + 1, body)) for address, path, body in requests]
        assert all(ask(address, deputy, "GET", "session")[0] == 200 for address in cluster.addresses())
        if is_revoked:
            revoke(cluster, "deputy")
        for connection in begun:
            with contextlib.suppress(OSError):
                connection.sendall(b" ")
                connection.recv(4096)
    assert ("comeback" in {user["name"] for user in cluster.ask("user", "list")}) != is_revoked
    assert len(cluster.ask("jobs")) == (0 if is_revoked else 1)


def test_a_job_whose_check_outlasts_its_token_is_not_started(start):
    """S4. The check of the model waits for a web server, which answers only after the revocation."""
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as pool:
        site = f"http://127.0.0.1:{server.getsockname()[1]}"
        cluster = start(1, "--allow-read", site)
        request = {"key": "k", "model": f"{site}/scores.tif", "reading": {"scores": "logits"}}
        answer = pool.submit(ask, cluster.addresses()[0], add(cluster, "leaver"), "POST", "jobs", request)
        server.settimeout(rig.HANG_SECONDS)
        with server.accept()[0]:
            revoke(cluster, "leaver")
            assert answer.result()[0] == 401


def test_a_request_that_waits_on_a_node_that_is_cut_off_does_nothing_after_a_revocation(relayed):
    """S4. The node takes the request while its table is fresh, and passes it on once the network is whole again."""
    cluster = relayed("abcd")
    leaver = add(cluster, "leaver")
    leader = cluster.leader()
    far = [name for name in cluster.pids if name != leader][-1]
    address = cluster.nodes()[far]["address"]
    request = {"key": "k", "model": "mosaic:64x64"}
    assert ask(address, leaver, "POST", "check", request)[0] == 200
    cluster.partition(far)
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(ask, address, leaver, "POST", "jobs", request)
        pool.submit(ask, cluster.nodes()[leader]["address"], cluster.token(), "DELETE", "users/leaver")
        rig.until(lambda: ask(cluster.nodes()[leader]["address"], leaver, "GET", "session")[0] == 401, "the revocation")
        time.sleep(1)
        cluster.heal()
        assert answer.result()[0] != 200
    assert cluster.ask("jobs") == []


def test_an_event_stream_ends_with_its_token(start, endless):
    """S18."""
    cluster = start(3, roots=[endless[0]])
    job = cluster.ask("label", *endless, "--detach")[0]["job"]
    tokens = {name: add(cluster, name, "--role", "viewer") for name in ("leaver", "stayer")}
    with contextlib.ExitStack() as held:
        streams = {
            name: [held.enter_context(begin(address, token, "GET", f"jobs/{job}/events")) for address in cluster.addresses()]
            for name, token in tokens.items()
        }
        assert all(b" 200 " in stream.recv(1 << 16) for own in streams.values() for stream in own)
        revoke(cluster, "leaver")
        time.sleep(2)
        assert all(map(is_closed, streams["leaver"]))
        assert not any(map(is_closed, streams["stayer"]))


@pytest.mark.parametrize("pattern", ["/*" * 30, "/*" * 6000, "/" + "*a" * 100_000], ids=["control", "parts", "wildcards"])
def test_no_pattern_overflows_a_stack(start, tmp_path, pattern):
    """S2."""
    cluster = start(1)
    status, text = ask(cluster.addresses()[0], add(cluster, "ordinary"), "POST", "check", {"key": "k", "model": f"s3://b{pattern}"})
    assert status in (400, 422) and dead(cluster) == []
    assert (b"may have at most" in text) == (len(pattern) > 100)


def frame(kind, flags, stream, body):
    return struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body


def http2_requests():
    """Two hundred for the page, each with 400 empty `accept` headers, and no window for the answers."""
    head = b"\x82\x86\x84\x01\x01x" + b"\x93" * 400
    no_window = frame(4, 0, 0, struct.pack(">HI", 4, 0))
    return b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + no_window + b"".join(frame(1, 5, 2 * at + 1, head) for at in range(200))


def http1_requests():
    """One after another for the page's largest file, and the start of a long one."""
    return b"GET /vendor/leaflet.js HTTP/1.1\r\nHost: x\r\n\r\n" * 2 + b"GET / HTTP/1.1\r\nHost: " + b"x" * 30_000


@pytest.mark.parametrize("is_encrypted", [False, True], ids=["plain", "tls"])
@pytest.mark.parametrize("requests", [http1_requests, http2_requests])
def test_a_client_without_a_token_fills_no_node(start, requests, is_encrypted):
    """S7, S27. It opens more connections than a node keeps, and reads nothing. It may take a quarter of the node's memory."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    cluster, sent = start(1, "--memory", "256MiB"), requests()
    host, port = cluster.addresses()[0].split(":")
    tls = ssl.create_default_context(cafile=cluster.folder / "credentials/ca.pem")
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    opened, at_rest = 0, held_by(cluster.pids["n1"])
    with MemoryLimit(cluster, min(256 * MIB, at_rest + 64 * MIB)) as limit, contextlib.ExitStack() as held:
        for _ in range(1600):
            with contextlib.suppress(OSError):
                connection = held.enter_context(socket.create_connection((host, int(port)), timeout=5))
                if is_encrypted:
                    connection = held.enter_context(tls.wrap_socket(connection, server_hostname="node.seamline"))
                opened += 1
                connection.sendall(sent)
        within(2, lambda: limit.killed)
        status, _ = ask(cluster.addresses()[0], cluster.token(), "GET", "jobs")
    print(limit.peaks)
    limit.check()
    assert opened > 1536 and status == 200


def test_no_answer_tells_what_exists_outside_the_roots(start, tmp_path):
    """S19. Every argument that names a file is asked for one that exists, and for one that does not."""
    jobs.write_mosaic(tmp_path / "data/model", 16, 16, seed=1)
    endings = ("", ".txt", ".uai", ".tif", ".vrt", ".zarr", ".npy", ".json", ".h5")
    for kind in ("subdir", "plain_", "link__"):
        (tmp_path / "private").mkdir(exist_ok=True)
        for path in (tmp_path / f"private/{kind}{ending}" for ending in endings):
            {"subdir": path.mkdir, "plain_": path.touch, "link__": lambda: path.symlink_to("plain_")}[kind]()
    cluster = start(1, "--allow-write", tmp_path / "data")
    user, model, small = add(cluster, "ordinary"), f"{tmp_path}/data/model", "mosaic:8x8"

    def answers(name):
        for ending in endings:
            path = f"{tmp_path}/private/{name}{ending}"
            requests = [{"model": path + rest} for rest in ("", "/*.tif", "/../../data/model")]
            requests += [{"model": path, "goal": "learn", "config": {"labels": 2}}, {"model": path, "reading": {"scores": "logits"}}]
            requests += [{"model": model, "reading": {key: path}} for key in ("weights", "legend", "pins", "evidence")]
            requests += [{"model": small, "output": {"path": path + rest}} for rest in ("", "/a.tif", "/../../data/a.tif")]
            requests += [{"model": small, "output": {"path": f"{tmp_path}/data/a.tif", "confidence": path}}]
            for request in requests:
                status, text = ask(cluster.addresses()[0], user, "POST", "check", request | {"key": "k"})
                yield status, text.decode().replace(name, "NAME")

    absent = list(answers("absent"))
    for name in ("subdir", "plain_", "link__"):
        assert [pair for pair in zip(answers(name), absent) if pair[0] != pair[1]] == []
    assert ask(cluster.addresses()[0], user, "POST", "check", {"key": "k", "model": f"{model}/../model"})[0] == 200


def test_a_user_may_name_an_output_from_a_folder_outside_the_roots(start, tmp_path, monkeypatch):
    """S19's fix must not cost `-o ../results/map.tif`."""
    for name in ("results", "home"):
        (tmp_path / name).mkdir()
    cluster = start(1, "--allow-write", tmp_path / "results")
    job = cluster.ask("label", "mosaic:64x64", "--detach", "-o", f"{tmp_path}/home/../results/map.tif")[0]["job"]
    assert ending(cluster, job) == "done" and (tmp_path / "results/map.tif").exists()


def test_a_job_writes_no_object_outside_its_prefix(start, monkeypatch):
    """S20."""
    with stores.s3("access-prefix") as store:
        for name, value in store.env().items():
            monkeypatch.setenv(name, value)
        cluster = start(1, "--allow-write", f"{store.url}/results", "--allow-write", f"{store.url}/my maps/")
        user = add(cluster, "ordinary")
        allowed = ["my maps/a.tif", "results/a#1.tif", "results/good.tif"]
        for key in (*allowed, "finance/%2e%2e/results/a.tif", "results#old/b.tif", "my%20maps/c.tif", "./results/d.tif"):
            request = {"key": key, "model": "mosaic:64x64", "output": {"path": f"{store.url}/{key}"}}
            status, text = ask(cluster.addresses()[0], user, "POST", "jobs", request)
            if status == 200:
                ending(cluster, json.loads(text)["job"])
        logs = ("my maps/.seamline/", "results/.seamline/")
        assert sorted(key for key in store.keys() if not key.startswith(logs)) == allowed


@pytest.mark.parametrize("given", ["", "cluster.key"], ids=["folder", "key"])
def test_no_root_opens_a_token_or_a_key(folders, tmp_path, given):
    """S21. The launchers for systemd and Ray give a node the key's file, and not its folder."""
    cluster, address = folders(network.ByHand), f"{network.loopback_address()}:9000"
    cluster.describe({"n1": address})
    cluster.launch("n1", dict(listen=address, machine="a", replicas=1, credentials=cluster.credentials / given))
    cluster.create("n1")
    user = add(cluster.ready(), "ordinary")
    (tmp_path / "link.txt").symlink_to(cluster.credentials / "operator.token")
    (tmp_path / "hard.txt").hardlink_to(cluster.credentials / "operator.token")
    (tmp_path / "anothers.txt").write_text(add(cluster, "other") + "\n")
    shutil.copy(cluster.credentials / "cluster.key", tmp_path / "key.txt")
    (tmp_path / "control.txt").write_text("seamline_tile.tif\n")
    for name in ("link", "hard", "anothers", "key", "control"):
        (tmp_path / f"{name}.txt.aux.xml").write_text("<PAMDataset/>")
        request = {"key": "k", "model": f"{tmp_path}/{name}.txt", "reading": {"scores": "logits"}}
        _, text = ask(address, user, "POST", "check", request)
        first_line = (tmp_path / f"{name}.txt").read_bytes().splitlines()[0]
        assert (first_line in text) == (name == "control"), name


def test_a_hard_link_opens_no_file_that_its_maker_may_not_read(start, tmp_path):
    """S28. The links lie in a folder to which anybody may write. A data set that anybody may read is the control."""
    jobs.write_mosaic(tmp_path / "private", 16, 16, seed=1)
    model = shutil.copytree(tmp_path / "private", tmp_path / "data/model", copy_function=os.link)
    model.chmod(0o777)
    cluster = start(1, "--allow-read", tmp_path / "data")
    user = add(cluster, "ordinary")
    for mode, status in [(0o644, 200), (0o600, 422), (0o640, 422)]:
        for file in model.iterdir():
            file.chmod(mode)
        assert ask(cluster.addresses()[0], user, "POST", "check", {"key": "k", "model": str(model)})[0] == status, oct(mode)


def test_no_text_of_one_users_writes_to_anothers_terminal(start, tmp_path):
    """S22. The text is a model's name, a key, an output's name, and part of the reason why a job has failed."""
    (out := tmp_path / "results").mkdir()
    cluster = start(1, "--allow-write", out)
    user = add(cluster, "ordinary")
    output = {"path": f"{out}/{ESCAPES}.npy"}
    good = submit(cluster, user, {"key": ESCAPES, "model": uploaded_grid(ESCAPES, [put_blob(cluster, user, ONE_PIXEL)]), "output": output})
    bad = submit(cluster, user, {"key": "k", "model": uploaded_grid(ESCAPES, [put_blob(cluster, user, ONE_PIXEL[:-1])])})
    assert (ending(cluster, good), ending(cluster, bad)) == ("done", "failed")
    commands = [["jobs"], *([verb, job] for verb in ("status", "log", "watch", "cancel") for job in (good, bad))]
    commands += [["fetch", good, "-o", tmp_path / "labels.npy", "--window", "5,5,1x1"]]
    texts = [(cluster.folder / "logs/n1.log").read_text()]
    for command in commands:
        for form in ([], ["--json"]):
            run = jobs.run(*command, *form, "--cluster", cluster.folder)
            texts += [run.stdout, run.stderr]
    assert [text for text in texts if any(code in text for code in ("\x1b", "\x07", "\x9b", "\u202e", "\n0123456789abcdef"))] == []
    assert ESCAPES in {job["model"] for job in cluster.ask("jobs")}


def test_a_jobs_owner_cannot_put_markup_into_a_map_that_another_fetches(start, tmp_path):
    """S23."""
    cluster = start(1)
    user, markup = add(cluster, "ordinary"), 'a"/></Metadata><Planted/><Item name="planted">1</Item><Metadata><MDI key="b'
    model = uploaded_grid(markup, [put_blob(cluster, user, ONE_PIXEL)])
    model["about"]["map"] = {"reading": {markup: markup}}
    job = submit(cluster, user, {"key": "k", "model": model})
    assert ending(cluster, job) == "done"
    for name in ("map.vrt", "map.tif"):
        cluster.ask("fetch", job, "-o", tmp_path / name)
        assert b"<PLANTED" not in (tmp_path / name).read_bytes().upper()
        with rasterio.open(tmp_path / name) as fetched:
            assert fetched.tags()["SEAMLINE_INPUT"] == markup
    assert f"SEAMLINE_{markup.upper()}" in {item.get("key") for item in ElementTree.parse(tmp_path / "map.vrt").iter("MDI")}
