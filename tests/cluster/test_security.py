"""Each refusal that docs/security.md promises, tried from outside. Beside each, the rightful request must work."""
import contextlib
import http.client
import json
import shutil
import socket
import ssl
import stat
import subprocess
from pathlib import Path

import grpc
import pytest

import jobs
import mosaic
import network
import rig
from test_api import peer_channel

SMALL = {"model": "mosaic:64x64"}
JOB = "jobs/0123456789abcdef"
LOOKING = [("GET", path) for path in ("node", "nodes", "etcd", "session", "jobs", JOB, f"{JOB}/events", f"{JOB}/best", f"{JOB}/labels")]
LOOKING += [("GET", "resources"), ("GET", f"{JOB}/progress"), ("GET", f"{JOB}/log"), ("GET", f"{JOB}/whereabouts")]
LOOKING += [("POST", f"{JOB}/rounds/1/{what}") for what in ("tiles", "pieces")]
RUNNING = [("POST", path) for path in ("jobs", "estimate", "check", "blobs", "blobs/renew", f"{JOB}/cancel")] + [("DELETE", JOB)]
RULING = [("GET", "users"), ("POST", "users"), ("GET", "users/nobody"), ("DELETE", "users/nobody"), ("GET", "recovery"), ("POST", "recovery/users"), ("POST", "recovery")]
RULING += [("POST", "node/drain")]


@pytest.fixture(scope="module")
def top(tmp_path_factory):
    return tmp_path_factory.mktemp("locked")


@pytest.fixture(scope="module")
def locked(top):
    """Jobs may read under `top/open`, where the cluster's own folder lies too."""
    cluster = rig.Cluster(top / "open/cluster")
    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("SEAMLINE_LOG", "debug")
            cluster.up("--nodes", 3, "--threads", 1, roots=[top / "open"])
        yield cluster
    finally:
        cluster.close(quietly=True)


@pytest.fixture(scope="module")
def foreign(top):
    """Another cluster's credentials."""
    rig.succeed("credentials", top / "foreign")
    return top / "foreign"


def add(cluster, name, *options):
    return rig.succeed("user", "add", name, *options, "--cluster", cluster.folder).strip()


def bearer(token):
    return {"Authorization": f"Bearer {token}"}


def status_of(cluster, headers, method="GET", path="session", body=None, node=0):
    return cluster.call(cluster.addresses()[node], method, path, body, headers)[0].status


def run_as(token, cluster, *words):
    return jobs.run(*words, "--cluster", f"https://{cluster.addresses()[0]}", "--json", env={"SEAMLINE_TOKEN": token})


def get(address, path, context, headers=None, method="GET"):
    """The status, or None if there is no answer in HTTP."""
    kind = (lambda *a, **k: http.client.HTTPSConnection(*a, **k, context=context)) if context else http.client.HTTPConnection
    with contextlib.closing(kind(address, timeout=60)) as connection, contextlib.suppress(OSError, http.client.HTTPException):
        connection.request(method, path, headers=headers or {})
        return connection.getresponse().status


def tls(cluster, own=None):
    """As curl and Prometheus would, with the node's address checked against its certificate."""
    context = ssl.create_default_context(cafile=cluster.credentials / "ca.pem")
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    if own:
        context.load_cert_chain(own)
    return context


def test_each_request_needs_a_token_and_its_role(locked, foreign):
    token = locked.token()
    forged = [token[:at] + "AB"[token[at] == "A"] + token[at + 1 :] for at in (12, 40, 70)]
    for headers in [{}, {"Authorization": token}, {"Cookie": f"seamline-x={token}"}, *map(bearer, [*forged, "", (foreign / "operator.token").read_text().strip()])]:
        assert {status_of(locked, headers, *request) for request in LOOKING + RUNNING + RULING} == {401}
    viewer, user = add(locked, "prometheus", "--role", "viewer"), add(locked, "ordinary")
    deputy = add(locked, "deputy", "--role", "operator")
    for token, allowed in ((viewer, LOOKING), (user, LOOKING + RUNNING), (deputy, LOOKING + RUNNING + RULING)):
        for request in LOOKING + RUNNING + RULING:
            assert (status_of(locked, bearer(token), *request) not in (401, 403)) == (request in allowed), request
    assert get(locked.addresses()[1], "/v1/jobs", tls(locked), bearer(viewer)) == 200


def test_the_program_says_what_is_wrong_with_its_token(locked, foreign):
    token = locked.token()
    for given, code, complaint in (("", 2, "SEAMLINE_TOKEN"), ("x", 2, "no token"), (token[:-4] + "AAAA", 2, "not a token of this")):
        process = run_as(given, locked, "jobs")
        assert process.returncode == code and complaint in process.stderr, process.stderr
    stranger = (foreign / "operator.token").read_text().strip()
    assert jobs.run("jobs", "--cluster", locked.folder, env={"SEAMLINE_TOKEN": stranger}).returncode == 0


def test_a_token_file_in_the_environment_counts_only_for_its_own_cluster(locked, foreign, tmp_path):
    def add_a_user(file):
        return jobs.run("user", "add", "filed", "--cluster", locked.folder, env={"SEAMLINE_TOKEN_FILE": str(file)})

    (tmp_path / "token").write_text(add(locked, "filing"))
    assert "filing is a user" in add_a_user(tmp_path / "token").stderr
    assert "No such file" in add_a_user(tmp_path / "missing").stderr
    assert add_a_user(foreign / "operator.token").returncode == 0


def test_a_token_is_not_sent_to_a_server_of_another_cluster(locked, foreign):
    """The impostor has a good certificate of its own, and shows our authority's beside it."""
    (foreign / "impostor.pem").write_text((foreign / "cluster.key").read_text() + (locked.credentials / "ca.pem").read_text())
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(foreign / "impostor.pem")
    with socket.create_server(("127.0.0.1", 0)) as server:
        words = [jobs.binary(), "jobs", "--cluster", f"http://127.0.0.1:{server.getsockname()[1]}"]
        with subprocess.Popen([*words, "--token-file", locked.credentials / "operator.token"]) as client:
            try:
                with pytest.raises(ssl.SSLError, match="alert"):
                    context.wrap_socket(server.accept()[0], server_side=True)
            finally:
                client.kill()


def test_only_nodes_reach_nodes_and_etcd(locked, foreign):
    authority, own = locked.identity()
    strangers = [None, tls(locked), tls(locked, foreign / "cluster.key")]
    name = json.loads((locked.folder / "cluster.json").read_text())["id"]
    for address in locked.addresses():
        host, port = address.split(":")
        for etcd in (f"{host}:{int(port) + 1}", f"{host}:{int(port) + 2}"):
            assert get(etcd, "/version", tls(locked, own)) == 200
            assert all(get(etcd, "/version", context) != 200 for context in strangers)
        for path in ("/seamline.v1.Peer/Deliver", *(f"/v1/peer/{name}/{it}" for it in ("greet", "join", "reserve", "format", "bootstrap", "addresses"))):
            assert [get(address, path, context, bearer(locked.token()), "POST") for context in strangers] == [403, 403, None]
            assert get(address, path, tls(locked, own), method="POST") not in (401, 403, 404, None)
    metadata = (("seamline-cluster", name), ("seamline-lane", "control"))
    deliver = lambda channel: channel.stream_unary("/seamline.v1.Peer/Deliver")(iter([]), metadata=metadata)
    deliver(peer_channel(address, authority, own))
    with pytest.raises(grpc.RpcError, match="PERMISSION_DENIED"):
        deliver(peer_channel(address, authority))


def test_the_users_own_etcd_may_demand_certificates(locked, up):
    """Another cluster's member is such an etcd, and keys are kept apart by the cluster's id."""
    (authority, own), (host, port) = locked.identity(), locked.addresses()[0].split(":")
    options = ("--etcd", f"https://{host}:{int(port) + 1}", "--etcd-ca", authority, "--etcd-cert", own, "--etcd-key", own)
    assert up(1, *options).follow(SMALL["model"]).job().answer == jobs.label(SMALL["model"]).answer


def test_it_listens_on_loopback_only(locked):
    sockets = {link for pid in locked.pids.values() for link in network.open_files(pid)}
    rows = [line.split() for table in ("tcp", "tcp6") for line in Path("/proc/net", table).read_text().splitlines()[1:]]
    listening = [row[1] for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets]
    assert len(listening) == 9 and all(len(address) == 13 and address[6:8] == "7F" for address in listening)


def test_plain_http_is_refused_over_a_network(top):
    """The network is one address that is not loopback's, in a namespace of our own."""
    private = ["unshare", "--user", "--map-root-user", "--net"]
    if not all(map(shutil.which, ("unshare", "ip", "curl"))) or subprocess.run([*private, "true"]).returncode:
        pytest.skip("needs user namespaces, ip and curl")
    rig.succeed("credentials", top / "far")
    script = """ip link set lo up && ip address add 192.0.2.1/32 dev lo || exit
        "$0" node --data far-data --credentials far --listen 0.0.0.0:7400 --advertise 192.0.2.1 --replicas 1 & trap "kill $!" EXIT
        for url in https://192.0.2.1 http://127.0.0.1 http://192.0.2.1; do
            curl -s --noproxy '*' --retry 300 --retry-delay 1 --retry-connrefused --cacert far/ca.pem -o /dev/null -w '%{http_code} ' \\
                --oauth2-bearer "$(cat far/operator.token)" $url:7400/v1/node
        done"""
    process = subprocess.run([*private, "sh", "-c", script, jobs.binary()], cwd=top, capture_output=True, text=True)
    assert process.stdout.split() == ["200", "200", "403"], process.stderr


def test_a_job_and_its_key_belong_to_one_user(locked, endless):
    alice, bob = add(locked, "alice"), add(locked, "bob")
    submit = lambda token: jobs.events_of(run_as(token, locked, "label", *endless, "--detach", "--key", "same").stdout)[0]["job"]
    hers, again, his = submit(alice), submit(alice), submit(bob)
    assert hers == again != his and locked.status(hers)["user"] == "alice"

    def is_refused(command):
        process = jobs.run(command, hers, "--cluster", locked.folder, env={"SEAMLINE_TOKEN": bob})
        return process.returncode == 2 and "belongs to alice" in process.stderr

    assert is_refused("cancel") and locked.status(hers)["state"] != "cancelled"
    assert run_as(alice, locked, "cancel", hers).returncode == 0
    assert is_refused("forget") and locked.status(hers)["state"] == "cancelled"
    assert run_as(alice, locked, "forget", hers).returncode == 0
    assert locked.ask("cancel", his)[0]["state"] == "cancelled"


def test_only_the_operator_gives_priority(locked):
    eager, nightly = add(locked, "eager"), add(locked, "nightly", "--priority", "high")
    submit = lambda token, *options: run_as(token, locked, "label", SMALL["model"], "--detach", *options)
    assert "normal priority at most" in submit(eager, "--priority", "high").stderr
    for process, priority in ((submit(eager, "--priority", "low"), "low"), (submit(eager), "normal"), (submit(nightly), "high")):
        assert locked.status(jobs.events_of(process.stdout)[0]["job"])["priority"] == priority


def test_a_browser_logs_in_only_to_look_and_not_after_revocation(locked):
    token = add(locked, "browsing")
    cookie = locked.call(locked.addresses()[0], "POST", "session", headers=bearer(token))[0].headers["Set-Cookie"]
    assert "HttpOnly" in cookie and "SameSite=Strict" in cookie and token not in cookie
    session = {"Cookie": "other=1; " + cookie.partition(";")[0]}
    assert [status_of(locked, session, path="jobs", node=node) for node in range(3)] == [200] * 3
    assert {status_of(locked, session, *request) for request in RUNNING + RULING} == {403}
    assert status_of(locked, session, "POST") == 401
    assert status_of(locked, {"Cookie": session["Cookie"].replace(".", ".1", 1)}) == 401
    rig.succeed("user", "revoke", "browsing", "--cluster", locked.folder)
    assert {status_of(locked, headers, node=node) for headers in (session, bearer(token)) for node in range(3)} == {401}
    assert "revoked" in run_as(token, locked, "jobs").stderr
    assert status_of(locked, bearer(add(locked, "browsing"))) == 200 and status_of(locked, bearer(token)) == 401
    for words in (("add", "browsing"), ("add", "operator"), ("add", "a/b"), ("revoke", "operator"), ("revoke", "nobody")):
        assert jobs.run("user", *words, "--cluster", locked.folder).returncode == 2


def test_a_session_cancels_only_with_its_own_csrf_token_and_can_do_no_more(locked):
    def log_in(token):
        response, body = locked.call(locked.addresses()[0], "POST", "session", headers=bearer(token))
        return {"Cookie": response.headers["Set-Cookie"].partition(";")[0]}, {"Seamline-CSRF": json.loads(body)["csrf"]}

    owner = add(locked, "owning")
    job = json.loads(locked.call(locked.addresses()[0], "POST", "jobs", SMALL | {"key": "k"}, bearer(owner))[1])["job"]
    cancel = ("POST", f"jobs/{job}/cancel")
    (cookie, csrf), (other_cookie, other_csrf) = log_in(owner), log_in(add(locked, "forging"))
    for forged in (cookie, cookie | {"Seamline-CSRF": ""}, cookie | other_csrf, other_cookie | other_csrf):
        assert status_of(locked, forged, *cancel) == 403
    assert status_of(locked, csrf, *cancel) == 401
    assert b"csrf" not in locked.call(locked.addresses()[0], "GET", "session", headers=cookie)[1]
    assert status_of(locked, cookie | csrf, *cancel) == 200
    cookie, csrf = log_in(locked.token())
    others = [request for request in RUNNING + RULING if not request[1].endswith("/cancel")]
    assert {status_of(locked, cookie | csrf, *request) for request in others} == {403}


def test_users_outlive_etcd_and_an_old_disk_brings_no_token_back(up, tmp_path):
    cluster = up(4)
    kept, revoked = add(cluster, "kept"), add(cluster, "revoked")
    with cluster.held():
        cluster.copy_disk("n1", tmp_path / "old")
    cluster.kill("n1")
    rig.succeed("user", "revoke", "revoked", "--cluster", cluster.folder)
    late = add(cluster, "late")

    def check(node):
        verdict = lambda token: rig.until(lambda: {503: None}.get(code := status_of(cluster, bearer(token), node=node), code), "a verdict")
        assert [verdict(token) for token in (revoked, kept, late)] == [401, 200, 200]

    cluster.wipe("n1")
    shutil.copytree(tmp_path / "old", cluster.disk("n1"))
    cluster.start("n1")
    check(0)
    cluster.down()
    cluster.wipe("n1", "n2")
    for name in ("n3", "n4"):
        shutil.rmtree(cluster.disk(name) / "etcd")
    shutil.copytree(tmp_path / "old", cluster.disk("n1"))
    cluster.start(*cluster.pids)
    assert status_of(cluster, bearer(revoked), node=0) in (401, 503)
    assert cluster.recover()["recovered"]
    for node in (1, 0, 2, 3):
        check(node)
    assert {user["name"]: user["revoked"] for user in cluster.ask("user", "list")} == dict(kept=False, late=False, operator=False, revoked=True)


def test_a_job_reads_only_under_the_roots_and_the_client_uploads_the_rest(locked, top):
    inside, outside = top / "open/model", top / "open-not/model"
    for folder in (inside, outside, locked.folder / "model"):
        mosaic.write(folder, 4, 0, 0, 40, 50)
    (top / "open/link").symlink_to(outside)
    shutil.copytree(inside, top / "open/partly", ignore=lambda *_: ["down.npy"])
    (top / "open/partly/down.npy").symlink_to(outside / "down.npy")

    def answer(path):
        response, text = locked.call(locked.addresses()[0], "POST", "jobs", {"key": str(path)[-200:], "model": str(path)})
        return response.status, "not allowed" in text.decode()

    assert answer(inside) == (200, False)
    ways_out = [outside, top / "open/link", top / "open/partly", top / "open/../open-not/model", locked.folder / "model"]
    for path in [*ways_out, top / "open-not/absent", "/proc/self/root" + str(outside), locked.credentials]:
        assert answer(path) == (422, True), path
    expected = jobs.label(inside).answer
    for path in [inside, *ways_out]:
        process = jobs.run("label", path, "--cluster", locked.folder, "--json", "-o", top / "x.npy")
        assert jobs.Job.read(process, top / "x.npy").answer == expected and ("uploaded" in process.stderr) == (path != inside)


def test_no_root_opens_the_keys_to_the_stores(folders, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    (tmp_path / ".aws").mkdir()
    (tmp_path / ".aws/credentials").write_text("hush")
    cluster = folders().up("--nodes", 1)
    for name, secret in [("a.uai", "/proc/self/environ"), ("b.uai", tmp_path / ".aws/credentials")]:
        (tmp_path / name).symlink_to(secret)
        assert b"not allowed" in cluster.call(cluster.addresses()[0], "POST", "jobs", {"key": name, "model": str(tmp_path / name)})[1]


def test_a_model_that_would_fill_a_node_is_not_read(folders, tmp_path):
    cluster = folders().up("--nodes", 1, "--memory", "256MiB")
    (tmp_path / "wide.uai").write_text("MARKOV 1000 " + "60000 " * 1000 + "0")
    with open(tmp_path / "huge.vrt", "wb") as sparse:
        sparse.truncate(1 << 30)
    one_tile = {"goal": "learn", "model": "regions:1e7", "config": {"labels": 180, "tile": 10**7}}
    for request, why in [({"model": f"{tmp_path}/wide.uai"}, b"memory"), ({"model": f"{tmp_path}/huge.vrt"}, b"larger"), (one_tile, b"memory")]:
        assert why in cluster.call(cluster.addresses()[0], "POST", "jobs", {"key": "k"} | request)[1]
    assert json.loads(cluster.call(cluster.addresses()[0], "GET", "node")[1])["peak_memory_bytes"] < 256 << 20


def test_one_users_endless_checks_leave_the_others_a_turn(folders):
    cluster = folders().up("--nodes", 1)
    hog, endless = bearer(add(cluster, "hog")), {"key": "k", "goal": "learn", "model": "regions:1e9", "config": {"labels": 180}}
    with contextlib.ExitStack() as held:
        for _ in range(6):
            held.enter_context(contextlib.closing(http.client.HTTPConnection(cluster.addresses()[0]))).request("POST", "/v1/check", json.dumps(endless), hog)
        assert cluster.follow(SMALL["model"]).job().answer == jobs.label(SMALL["model"]).answer


def test_by_default_a_job_reads_nothing(folders, tmp_path):
    cluster = folders().up("--nodes", 1, roots=())
    mosaic.write(tmp_path / "model", 4, 0, 0, 40, 50)
    assert status_of(cluster, None, "POST", "jobs", {"key": "k", "model": str(tmp_path / "model")}) == 422
    assert cluster.follow(tmp_path / "model").job().answer == jobs.label(tmp_path / "model").answer


def test_secrets_are_nowhere_but_in_the_credentials(locked):
    token = add(locked, "careless")
    said = [run_as(token, locked, "label", SMALL["model"], "--detach"), run_as(token + "x", locked, "jobs")]
    said += [run_as("", locked, "jobs", "--token-file", token), run_as(token, locked, "--help")]
    said += [jobs.run(*words, env={"SEAMLINE_TOKEN": token}) for words in (("jobs", "--help"), ("cluster", "status", locked.folder, "--json"))]
    texts = [(process.stdout + process.stderr).encode() for process in said]
    texts += [locked.call(locked.addresses()[0], *request)[1] for request in LOOKING + RULING[:1]]
    with locked.held():
        # A node's children come and go unless it is held.
        processes = [pid for group in locked.pids.values() for pid in rig.processes_in(group)]
        texts += [Path(f"/proc/{pid}/{part}").read_bytes() for pid in processes for part in ("cmdline", "environ")]
        files = [path for path in locked.folder.rglob("*") if path.is_file()]
        texts += [path.read_bytes() for path in files if path.parent != locked.credentials]
        secret_files = [path for path in files if path.parent == locked.credentials or b"PRIVATE KEY" in path.read_bytes()]
    assert any(b"careless" in text for text in texts)
    for secret in (token[-40:], locked.token()[-40:], (locked.credentials / "cluster.key").read_text().splitlines()[1][-20:]):
        assert not any(secret.encode() in text for text in texts)
    assert not [path for path in [locked.credentials, *secret_files] if path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)]
