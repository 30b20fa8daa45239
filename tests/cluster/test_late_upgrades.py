"""A machine that has missed an upgrade neither leads the cluster nor keeps the other nodes out."""

import base64
import contextlib
import http.client
import http.server
import json
import ssl
import threading

import pytest

import corpus
import rig
from test_stored_clusters import unpack  # noqa: F401
from vouching import address, all_serve, etcd, finish


def stored_leadership(cluster):
    key = f"seamline/{json.loads((cluster.folder / 'cluster.json').read_text())['id']}/leader"
    request = {"key": base64.b64encode(key.encode()).decode()}
    (pair,) = rig.until(lambda: cluster.call_etcd("n1", "kv/range", request).get("kvs"), "the leader's key")
    return base64.b64decode(pair["value"])


@pytest.mark.parametrize("release, format", [("0.4.0-early", b"5"), ("0.5.0", b"7")])
def test_a_node_of_an_earlier_format_is_shut_out_and_holds_up_nobody(unpack, format):  # noqa: F811
    class OlderNode(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            if not self.path.endswith("/format"):
                return self.send_error(503)
            self.send_response(200)
            self.send_header("Content-Length", "1")
            self.end_headers()
            self.wfile.write(format)
            was_asked.set()

    cluster, was_asked = unpack("cluster").up("--reset-roots"), threading.Event()
    assert (cluster.disk("n1") / corpus.MARKER).exists()
    (identity,) = cluster.identities()
    # Such a node leads wherever it finds its identity.
    assert bytes.fromhex(identity) not in stored_leadership(cluster)

    late = cluster.add()
    cluster.voters()
    cluster.kill(late)
    cluster.voters()
    host, port = address(cluster, late).split(":")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(cluster.identity()[1])
    with http.server.ThreadingHTTPServer((host, int(port)), OlderNode) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            cluster.kill("n1")
            cluster.start("n1")
            all_serve(cluster, cluster.expected["jobs"]["window"]["status"]["job"], names=["n1"])
        finally:
            server.shutdown()
    assert was_asked.is_set()


@pytest.mark.parametrize("says", [{}, {"format": 7}], ids=["5 and 6", "7"])
def test_a_node_of_an_earlier_format_gets_no_vote_and_founds_nothing(up, says):
    """The stand-in reads today's greetings. Its own name no format, as in formats 5 and 6, or that of 0.5.0 and 0.6.0."""

    class OlderNode(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            calls.append(self.path.rsplit("/", 1)[1])
            self.send_response(200)
            self.send_header("Content-Length", str(len(body := json.dumps(greeting).encode())))
            self.end_headers()
            self.wfile.write(body)

    def post(route, body):
        with contextlib.closing(http.client.HTTPSConnection(address(cluster, "n1"), context=calling)) as connection:
            connection.request(
                "POST", f"/v1/peer/{name}/{route}", json.dumps(body), {"Content-Type": "application/json"}
            )
            response = connection.getresponse()
            return json.loads(response.read()) if response.status == 200 else response.status

    cluster, calls = up(4), []
    cluster.voters()
    cluster.kill("n4")
    cluster.voters()
    name, (authority, own) = json.loads((cluster.folder / "cluster.json").read_text())["id"], cluster.identity()
    identity = json.loads((cluster.disk("n4") / "identity").read_text().split("\n", 1)[1])
    nobody, late = {"index": 0, "members": []}, address(cluster, "n4")
    greeting = {"address": late, "machine": "n4", "life": 1, "identity": identity, "directory": nobody, "callers": 0}
    greeting |= {"member": "Absent", "is_damaged": False, "is_able": True, "is_leaving": False} | says
    calling, serving = ssl.create_default_context(cafile=authority), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    for tls in calling, serving:
        tls.load_cert_chain(own)
    host, port = late.split(":")
    with http.server.ThreadingHTTPServer((host, int(port)), OlderNode) as server:
        server.socket = serving.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        rig.until(lambda: calls.count("greet") > 12, "each node to have greeted it a few times")
        # Until then, a node may have gone by the last greeting of the real n4.
        calls.clear()
        rig.until(lambda: calls.count("greet") > 12, "as many greetings again")
        server.shutdown()
    assert "join" not in calls

    cluster.kill("n1", "n2", "n3")
    cluster.start("n1")
    before = rig.until(lambda: etcd(cluster, "n1").get("identity"), "n1")
    assert "Running" in post("greet", greeting)["member"], "it would take the cluster for dead"
    assert "later release" in post("join", greeting)["Err"]
    successor = identity | {"recoveries": 1, "nonce": 1}
    assert post("bootstrap", {"identity": successor, "directory": nobody, "skips_unreadable": False} | says) == 422
    assert etcd(cluster, "n1")["identity"] == before


def test_a_node_that_saved_a_recovery_under_an_earlier_release_takes_part_after_its_upgrade(up):
    cluster = up(3)
    cluster.voters()
    job = finish(cluster, "n1", "before")
    cluster.kill("n3")
    for _ in range(2):
        cluster.kill("n1", "n2")
        cluster.start("n1")
        assert cluster.recover()["recovered"]
        cluster.start("n2")
        rig.until(lambda: etcd(cluster, "n2").get("is_voter"), "n2's vote")
    cluster.kill("n1", "n2")

    # n3 is made to save what an earlier release would have kept of a greeting.
    whole = json.loads((cluster.disk("n1") / "identity").read_text().split("\n", 1)[1])
    stripped = {key: whole[key] for key in ("origin", "recoveries", "nonce", "survivors", "witness")}
    greeting = dict(address=address(cluster, "n1"), machine="n1", life=1, identity=stripped, callers=0, member="Absent")
    greeting |= dict(directory={"index": 0, "members": []}, is_damaged=False, is_able=False, is_leaving=False)
    (cluster.disk("n3") / "identity").unlink()
    cluster.start("n3")
    rig.until(lambda: etcd(cluster, "n3"), "n3")
    name, (authority, own) = json.loads((cluster.folder / "cluster.json").read_text())["id"], cluster.identity()
    (tls := ssl.create_default_context(cafile=authority)).load_cert_chain(own)
    with contextlib.closing(http.client.HTTPSConnection(address(cluster, "n3"), context=tls)) as peer:
        peer.request("POST", f"/v1/peer/{name}/greet", json.dumps(greeting), {"Content-Type": "application/json"})
        assert json.load(peer.getresponse())["identity"]["ancestors"] == [] != whole["ancestors"]

    cluster.start("n1", "n2")
    rig.until(lambda: etcd(cluster, "n3").get("is_voter"), "n3's vote")
    all_serve(cluster, job, finish(cluster, "n3", "after"))
    assert (cluster.disk("n3") / "identity").read_text() == (cluster.disk("n1") / "identity").read_text()
