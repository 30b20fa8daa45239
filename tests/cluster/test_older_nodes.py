"""`--older-than` takes no young job from a node that does not know the filter, as none up to 0.4.0 does."""

import http.server
import ssl
import threading

import pytest

import jobs
import rig
from vouching import confirmed_jobs, finish


@pytest.mark.parametrize("is_older", [pytest.param(False, id="control"), pytest.param(True, id="older node")])
def test_a_new_job_is_not_forgotten_as_old_through_a_node_that_ignores_the_age(up, is_older):
    class StandIn(http.server.BaseHTTPRequestHandler):
        def relay(self):
            response, body = cluster.call(address, self.command, self.path.split("?")[0] if is_older else self.path)
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(body)))
            if not is_older and (age := response.getheader("Seamline-Older-Than")):
                self.send_header("Seamline-Older-Than", age)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_DELETE = relay

    cluster = up(1)
    job, (address,) = finish(cluster, "n1", "precious"), cluster.addresses()
    host = address.split(":")[0]
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(cluster.identity()[1])
    with http.server.ThreadingHTTPServer((host, 0), StandIn) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        where, token = f"https://{host}:{server.server_port}", cluster.credentials / "operator.token"
        command = "forget", "--older-than", "30d", "--cluster", where, "--token-file", token
        ran = jobs.run(*command, timeout=rig.HANG_SECONDS)
        server.shutdown()
    assert ran.returncode == (3 if is_older else 0), ran.stderr
    assert "forgot" not in ran.stdout
    assert job in rig.until(lambda: confirmed_jobs(cluster, "n1"), "the list of jobs")
