"""A machine that has missed an upgrade neither leads the cluster nor keeps the other nodes out."""

import base64
import http.server
import json
import ssl
import threading

import pytest

import corpus
import rig
from test_stored_clusters import unpack  # noqa: F401
from vouching import address, all_serve


def stored_leadership(cluster):
    key = f"seamline/{json.loads((cluster.folder / 'cluster.json').read_text())['id']}/leader"
    request = {"key": base64.b64encode(key.encode()).decode()}
    (pair,) = rig.until(lambda: cluster.call_etcd("n1", "kv/range", request).get("kvs"), "the leader's key")
    return base64.b64decode(pair["value"])


@pytest.mark.parametrize("release", ["0.4.0-early"])
def test_a_node_of_an_earlier_format_is_shut_out_and_holds_up_nobody(unpack):  # noqa: F811
    class OlderNode(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            if not self.path.endswith("/format"):
                return self.send_error(503)
            self.send_response(200)
            self.send_header("Content-Length", "1")
            self.end_headers()
            self.wfile.write(b"5")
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
