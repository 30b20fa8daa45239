"""One node that answers is enough for a client, and the page says what `status` does."""

import contextlib
import re
import subprocess
import sys

import numpy as np
import pytest
from playwright.sync_api import expect

import jobs
import rasters
import rig
import seamline
from test_page import browser, log_in, painted  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::seamline.NotConverged")


RELAY = """
import socket, sys, threading

def end(text):
    host, _, port = text.partition(":")
    return (socket.AF_INET, (host, int(port))) if port else (socket.AF_UNIX, text)

def carry(source, sink):
    try:
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass

(family, here), (other_family, there) = map(end, sys.argv[1:])
server = socket.create_server(here, family=family)
print(flush=True)
while True:
    near, far = server.accept()[0], socket.socket(other_family)
    far.connect(there)
    for pair in (near, far), (far, near):
        threading.Thread(target=carry, args=pair, daemon=True).start()
"""

SILENT_PORTS = """
import socket, sys
held = [socket.create_server((host, int(port))) for host, port in (it.split(":") for it in sys.argv[1:])]
print(flush=True)
sys.stdin.read()
"""


@contextlib.contextmanager
def tunnel(folder, address, entrance="127.0.0.1:7400"):
    """As `ssh -L`: gives the start of a command whose whole network is one port, which leads to `address`."""
    with contextlib.ExitStack() as stack:

        def relay(*before, ends):
            process = subprocess.Popen(
                [*before, sys.executable, "-c", RELAY, *ends], cwd=folder, stdout=subprocess.PIPE
            )
            stack.callback(process.kill)
            assert process.stdout.readline()
            return process

        relay(ends=("tunnel", address))
        inner = relay(
            "unshare",
            "--map-root-user",
            "--net",
            "sh",
            "-c",
            'ip link set lo up && exec "$@"',
            "sh",
            ends=(entrance, "tunnel"),
        )
        yield ["nsenter", "--target", str(inner.pid), "--user", "--net", "--preserve-credentials"]


def test_a_client_that_reaches_one_node_through_a_tunnel_gets_its_raster(calm, tmp_path):
    if subprocess.run(["unshare", "--map-root-user", "--net", "ip", "link"], capture_output=True).returncode:
        pytest.skip("needs network namespaces")
    login = "--cluster", "https://127.0.0.1:7400", "--token-file", calm.credentials / "operator.token"
    jobs.succeed("label", "mosaic:64x64", "-o", tmp_path / "alone.tif")
    with tunnel(tmp_path, calm.addresses()[0]) as inside:
        command = jobs.command("label", "mosaic:64x64", "-o", tmp_path / "there.tif", *login)
        subprocess.run(inside + command, check=True, timeout=rig.HANG_SECONDS)
    assert (tmp_path / "there.tif").read_bytes() == (tmp_path / "alone.tif").read_bytes()


def test_a_client_that_a_firewall_shows_one_node_of_many_gets_its_raster(up, tmp_path):
    """Each of the others would hold a piece for over three seconds."""
    if subprocess.run(["unshare", "--map-root-user", "--net", "ip", "link"], capture_output=True).returncode:
        pytest.skip("needs network namespaces")
    cluster = up(3, "--workers", 30, "--memory", "256MiB")
    gate, *others = cluster.addresses()
    login = "--cluster", f"https://{gate}", "--token-file", cluster.credentials / "operator.token"
    label = "label", "mosaic:16x2100", "--max-rounds", 1
    job = cluster.ask(*label, "-o", tmp_path / "direct.tif")[0]["job"]

    def fetch(number):
        subprocess.run(
            inside + jobs.command("fetch", job, "-o", tmp_path / f"{number}.tif", *login), check=True, timeout=40
        )
        return (tmp_path / f"{number}.tif").read_bytes()

    with tunnel(tmp_path, gate, entrance=gate) as inside:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen([*inside, sys.executable, "-c", SILENT_PORTS, *others], **pipes) as firewall:
            assert firewall.stdout.readline()
            assert set(rig.side_by_side(fetch, range(6))) == {(tmp_path / "direct.tif").read_bytes()}


def test_a_client_outlasts_the_node_in_its_url(up):
    cluster = up(4)
    named = cluster.workers()[0]
    client = seamline.Client(f"https://{cluster.nodes()[named]['address']}", cluster.credentials / "operator.token")
    job = client.submit("mosaic:64x64")
    digest = job.result().digest
    cluster.kill(named)
    assert job.result().digest == digest


def test_a_legend_in_a_dict_leaves_a_shared_raster_to_the_nodes(calm, tmp_path):
    scores = rasters.write(tmp_path / "scores.tif", rasters.speckled(1, 64, 64, 3)[1])
    how = {"scores": "logits", "legend": {"classes": [{"name": name, "value": ord(name)} for name in "abc"]}}
    client = seamline.Client(calm.folder)
    assert client.estimate(scores, **how)["input_bytes"]
    assert np.array_equal(client.submit(scores, **how).result(), seamline.label(scores, **how))


@pytest.mark.parametrize("state", ["failed", "publishing"])
def test_the_page_shows_the_state_of_a_job_that_has_its_answer_and_is_not_done(calm, browser, state):  # noqa: F811
    """Such a status is one of a finished job but for its state, so that is put in on the way to the page."""

    def restate(route):
        found = calm.get(route.request.url.partition("/v1/")[2])
        route.fulfill(
            json=[it | {"state": state} for it in found] if isinstance(found, list) else found | {"state": state}
        )

    assert seamline.Client(calm.folder).submit("mosaic:64x64").result().converged
    browser.route(re.compile(r"/v1/jobs(/\w+)?$"), restate)
    log_in(browser, calm.addresses()[0], calm.token())
    expect(browser.locator("#figures b").first).to_be_visible()
    assert browser.locator("#figures b").first.inner_text() == state
    assert state in browser.locator("tr.chosen").inner_text()


def test_the_page_draws_the_last_of_256_classes(up, browser):  # noqa: F811
    cluster, logits = up(3), np.random.default_rng(0).normal(size=(256, 32, 40)).astype(np.float32)
    logits[255] += 20
    assert (seamline.Client(cluster.folder).submit(logits, scores="logits").result().labels == 255).all()
    log_in(browser, cluster.addresses()[0], cluster.token())
    (dots,) = rig.until(lambda: painted(browser), "the map")
    assert dots[:32, :40, 3].all() and np.count_nonzero(dots[..., 3]) == 32 * 40
