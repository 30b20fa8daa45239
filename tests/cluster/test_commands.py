"""The commands about jobs, on a cluster to which nothing happens."""
import contextlib
import http.client
import http.server
import json
import shutil
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import jobs
import mosaic
import rig
import users

MOSAIC, CONFIG = "mosaic:200x300,seed=4", ("--tile", 64, "--tolerance", 0, "--max-rounds", 5)


@pytest.fixture(scope="module")
def expected():
    return jobs.label(MOSAIC, *CONFIG)


def on(cluster, *arguments):
    return jobs.run(*arguments, "--cluster", cluster.folder, timeout=rig.HANG_SECONDS)


def rounds_of(events):
    return [event for event in events if event["event"] == "round"]


def test_a_detached_job_is_watched_listed_fetched_and_forgotten(calm, expected, tmp_path):
    [submitted] = calm.ask("label", MOSAIC, *CONFIG, "--detach")
    job, last = submitted["job"], expected.done["round"]
    events = calm.ask("watch", job)
    [best] = calm.ask("fetch", job, "-o", tmp_path / "x.npy")
    assert jobs.Job(events, np.load(tmp_path / "x.npy")).answer == expected.answer
    assert best in expected.rounds and best["score"] == expected.done["score"]
    assert events[-1]["stats"]["wire_bytes"] > events[-1]["stats"]["border_bytes"]

    for first in (2, last, last + 9):
        later = calm.ask("watch", job, "--from", first)
        assert rounds_of(later) == expected.rounds[first - 1 :] and later[-1] == events[-1]
    status = calm.status(job)
    assert (status["state"], status["saved_round"], status["confirmed"]) == ("done", last, True)
    assert status in calm.ask("jobs") and calm.ask("cancel", job) == [status]
    assert all(job in on(calm, *command).stdout for command in (["jobs"], ["status", job]))

    calm.ask("forget", job)
    assert on(calm, "status", job).returncode == 2


def test_a_stream_from_a_round_that_is_yet_to_come_tells_of_progress(calm, endless):
    """H109. A client takes refusals for a pause."""
    job = calm.ask("label", *endless, "--detach", "--upload")[0]["job"]

    def tells_of_progress():
        with contextlib.closing(http.client.HTTPConnection(calm.addresses()[0])) as connection:
            connection.request("GET", f"/v1/jobs/{job}/events?from=1000000", headers={"Authorization": f"Bearer {calm.token()}"})
            events = map(json.loads, connection.getresponse())
            return any(event.get("event") == "progress" and event["saved_round"] > 0 for event in events)

    rig.until(tells_of_progress, "the stream to tell of progress")
    calm.ask("cancel", job)


def test_an_operators_repeated_forget_gets_404(calm, tmp_path):
    """H70."""
    job = calm.ask("label", "mosaic:8x8", "-o", tmp_path / "labels.npy")[0]["job"]
    assert calm.call(calm.addresses()[0], "DELETE", f"jobs/{job}")[0].status == 200
    assert {calm.call(address, "DELETE", f"jobs/{job}")[0].status for address in calm.addresses()} == {404}
    assert on(calm, "forget", job).returncode == 2


def test_forget_succeeds_though_its_first_answer_is_lost(calm, tmp_path):
    """H71. The program knows only a relay to a node. That hangs up instead of naming the other nodes, or of confirming a forget."""
    login, lost = {"SEAMLINE_TOKEN": users.add(calm, "forgetful")}, []
    labeling = jobs.run("label", "mosaic:8x8", "-o", tmp_path / "labels.npy", "--cluster", calm.folder, "--json", env=login)
    job = jobs.events_of(jobs.output_of(labeling))[0]["job"]

    class Relay(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            response, body = calm.call(calm.addresses()[0], self.command, self.path, headers={"Authorization": self.headers["Authorization"]})
            if response.status == 200 and self.path != "/v1/node":
                lost.append(self.command)
                return
            self.send_response(response.status)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

        do_DELETE = do_GET

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(calm.identity()[1])
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay) as relay:
        relay.socket = tls.wrap_socket(relay.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        done = jobs.run("forget", job, "--cluster", f"https://127.0.0.1:{relay.server_port}", env=login)
        relay.shutdown()
    assert "DELETE" in lost
    assert (done.returncode, done.stdout.strip()) == (0, f"forgot {job}"), done.stderr


def test_a_command_gives_up_after_a_minute_though_its_last_request_is_being_held(calm):
    """H110. The program knows only a relay, which refuses for 50 s, and from then on answers nothing but pings."""
    refusals, has_ended = [], threading.Event()

    class Relay(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            status, body = 503, b'{"error": "unavailable", "message": "it is out of reach"}'
            if self.path == "/v1/node":
                status, body = 200, calm.call(calm.addresses()[0], "GET", self.path)[1]
            elif not self.path.startswith("/v1/jobs"):
                return
            elif len(refusals) >= 3 and time.monotonic() > refusals[0] + 50:
                has_ended.wait()
                return
            else:
                refusals.append(time.monotonic())
            self.send_response(status)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(calm.identity()[1])
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay) as relay:
        relay.socket = tls.wrap_socket(relay.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        try:
            address, login = f"https://127.0.0.1:{relay.server_port}", {"SEAMLINE_TOKEN": calm.token()}
            done = jobs.run("status", "0123456789abcdef", "--cluster", address, env=login, timeout=rig.HANG_SECONDS)
        finally:
            has_ended.set()
            relay.shutdown()
    assert refusals and done.returncode != 0 and "is unavailable" in done.stderr, done.stderr


def test_a_window(calm, expected, tmp_path):
    job, output = calm.ask("label", MOSAIC, *CONFIG, "-o", tmp_path / "whole.npy")[0]["job"], tmp_path / "x.npy"
    for top, left, height, width in ((0, 0, 200, 300), (63, 127, 2, 2), (199, 299, 1, 1), (10, 70, 150, 3)):
        calm.ask("fetch", job, "-o", output, "--window", f"{top},{left},{height}x{width}")
        assert np.array_equal(np.load(output), expected.labels[top : top + height, left : left + width])
    output.unlink()
    for window in ("199,0,2x1", "0,300,1x1", "0,0,0x5", f"{2**64 - 1},0,2x2", "everything"):
        assert on(calm, "fetch", job, "-o", output, "--window", window).returncode == 2 and not output.exists()


def test_one_key_is_one_job(calm):
    submit = lambda _: calm.ask("label", "mosaic:64x64,seed=77", "--detach", "--key", "nightly")[0]["job"]
    with ThreadPoolExecutor(8) as clients:
        [job] = set(clients.map(submit, range(8)))
    assert [other["job"] for other in calm.ask("jobs") if "seed=77" in other["model"]] == [job]
    assert on(calm, "label", "mosaic:64x64,seed=78", "--detach", "--key", "nightly").returncode == 2


def test_a_key_may_look_like_an_id(calm, tmp_path):
    """K66."""
    word = "0123456789abcdef"
    job = calm.ask("label", "mosaic:64x64,seed=79", "--detach", "--key", word)[0]["job"]
    assert calm.ask("watch", word)[-1]["event"] == "done" and calm.ask("log", word)
    # The word may be the id of a job that is gone, so it ends no other.
    assert [on(calm, command, word).returncode for command in ("cancel", "forget")] == [2, 2]
    assert calm.ask("status", word)[0]["job"] == job
    calm.ask("fetch", word, "-o", tmp_path / "x.npy")
    assert calm.ask("forget", job) == [{"event": "forgotten", "job": job}]
    assert [on(calm, command, word).returncode for command in ("status", "cancel", "forget")] == [2, 2, 2]


@pytest.mark.parametrize("goal", ["label", "marginals"])
def test_a_fetched_map_says_how_its_job_ended(calm, goal, tmp_path):
    """F88."""
    job = calm.ask(goal, MOSAIC, *CONFIG, "-o", tmp_path / "written.tif")[0]["job"]
    calm.ask("fetch", job, "-o", tmp_path / "fetched.tif")
    assert (tmp_path / "fetched.tif").read_bytes() == (tmp_path / "written.tif").read_bytes()


def test_a_running_job_is_fetched_and_cancelled(calm, endless, tmp_path):
    client = calm.follow(*endless)
    client.advance(2)
    for command in ("status", "cancel"):
        seen = client.round()
        status = calm.ask(command, client.id())[0]
        [best] = calm.ask("fetch", client.id(), "-o", tmp_path / "x.npy")
        assert status["saved_round"] >= seen and best["score"] >= max(event["score"] for event in client.seen("round")[:seen])
        assert jobs.check.Grid(endless[0]).score(np.load(tmp_path / "x.npy")) == best["score"]
    code, message = client.end()
    assert (status["state"], code) == ("cancelled", 1) and "cancelled" in message and not client.output.exists()


def test_a_dry_run_starts_nothing(calm):
    [estimate] = calm.ask("label", "mosaic:999x999,seed=88", "--dry-run")
    assert 0 < estimate["memory_needed_bytes"] <= estimate["memory_available_bytes"] and estimate["seconds"] > 0
    assert 0 < estimate["disk_needed_bytes"] <= estimate["disk_available_bytes"]
    for how in ("--dry-run", "--detach"):
        process = on(calm, "label", "mosaic:4000000x4000000,seed=88", how)
        assert process.returncode == 3 and "memory" in process.stderr and "disk" in process.stderr
    assert not [job for job in calm.ask("jobs") if "seed=88" in job["model"]]


def test_a_url_does_as_well_as_a_folder(calm, expected):
    address = json.loads((calm.folder / "cluster.json").read_text())["nodes"][-1]["address"]
    assert jobs.label(MOSAIC, *CONFIG, "--cluster", f"https://{address}", env={"SEAMLINE_TOKEN": calm.token()}).answer == expected.answer


def test_a_folder_of_another_cluster_reaches_no_node(calm, tmp_path):
    plan = json.loads((calm.folder / "cluster.json").read_text())
    (tmp_path / "cluster.json").write_text(json.dumps(plan | {"id": "another"}))
    shutil.copytree(calm.credentials, tmp_path / "credentials")
    process = jobs.run("jobs", "--cluster", tmp_path)
    assert process.returncode == 1 and "no node" in process.stderr
    assert jobs.run("jobs", "--cluster", tmp_path / "nothing").returncode == 2


@pytest.mark.parametrize("scale", [None, 1 / 64], ids=["integers", "fractions"])
def test_an_uploaded_model_no_longer_needs_its_files(calm, tmp_path, scale):
    folder = tmp_path / "model"
    mosaic.write(folder, 4, 0, 0, 200, 300)
    for name in ("scores.npy", "right.npy", "down.npy") if scale else ():
        np.save(folder / name, np.load(folder / name).astype(np.float32) * scale)
    alone = jobs.Job.read(jobs.run("label", folder, *CONFIG, "--json", "-o", tmp_path / "x.npy"), tmp_path / "x.npy")
    job = calm.ask("label", folder, *CONFIG, "--upload", "--detach")[0]["job"]
    shutil.rmtree(folder)
    events = calm.ask("watch", job)
    calm.ask("fetch", job, "-o", tmp_path / "y.npy")
    assert jobs.Job(events, np.load(tmp_path / "y.npy")).answer == alone.answer


def test_a_model_that_only_the_client_can_see_is_uploaded(calm, expected, tmp_path):
    private = ["unshare", "--user", "--map-root-user", "--mount"]
    if not shutil.which("unshare") or subprocess.run([*private, "true"]).returncode:
        pytest.skip("needs user namespaces, to hide a folder from the nodes")
    (tmp_path / "hidden").mkdir()
    script = 'mount -t tmpfs none hidden && "$0" export "$1" -o hidden/model >&2 && shift && exec "$0" label hidden/model "$@"'
    words = (jobs.binary(), MOSAIC, *CONFIG, "-o", "x.npy", "--json", "--cluster", calm.folder)
    process = subprocess.run([*private, "sh", "-c", script, *map(str, words)], cwd=tmp_path, capture_output=True, text=True)
    assert "uploaded" in process.stderr
    assert jobs.Job.read(process, tmp_path / "x.npy").rounds == expected.rounds


def test_an_input_that_changes_stops_the_job_and_is_named(calm, endless):
    client = calm.follow(*endless)
    client.advance()
    with open(endless[0] / "scores.npy", "r+b") as scores:
        scores.seek(100_000)
        scores.write(b"\x7f")
    code, message = client.end()
    assert code == 1 and "scores.npy has changed" in message and not client.output.exists()
    status = calm.status(client.id())
    assert status["state"] == "failed" and "scores.npy" in status["reason"]
