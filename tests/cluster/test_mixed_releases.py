"""What another release has begun or says is taken as it is, and not as this release would have it."""

import http.server
import ssl
import threading

import numpy as np

import jobs
import rasters
import rig
from bucket import error
from vouching import finish

TALLIED = b"\xfftallied"


def test_a_map_gets_a_proof_though_an_earlier_release_has_stored_a_part_of_it(bucket, up, tmp_path):
    def take_only_the_first_leaf(request):
        if request.command == "PUT" and "/extras/" in request.key and not request.key.endswith("/0-0"):
            return error(503, "SlowDown")

    scores = rasters.write(tmp_path / "scores.tif", rasters.speckled(1, 64, 2100, 3, 16)[1], tiled=True)
    command = "label", scores, "--scores", "logits", "-o", "s3://bucket/out/map.tif"
    cluster = up(1, "--allow-write", "s3://bucket/out")
    bucket.meddle = take_only_the_first_leaf
    job = cluster.ask(*command, "--detach")[0]["job"]
    (key,) = rig.until(lambda: [key for key in list(bucket.objects) if "/extras/" in key], "a part of the proof")
    cluster.kill("n1")
    # A leaf of 0.5.0 is only its section, without the tally and its length before it.
    leaf = bucket.objects[key][0].removeprefix(TALLIED)
    assert leaf != bucket.objects[key][0] and leaf[0] < 128
    bucket.put(key, leaf[1 + leaf[0] :])
    bucket.meddle = lambda request: None
    cluster.start("n1")
    assert cluster.ask("watch", job)[-1]["event"] == "done"
    pins = np.full((64, 2100), 255, np.uint8)
    pins[8, 8:11] = 0, 1, 2
    pinned = "--pins", rasters.write(tmp_path / "pins.tif", pins, nodata=255)
    done = jobs.events_of(jobs.succeed(*command, *pinned, "--update", "--threads", 1, "--json"))[-1]
    assert done["update"]["changed_tiles"] == 1 and done["update"]["changed_pixels"] > 0


def test_a_piece_that_makes_no_sense_names_both_releases(up, tmp_path):
    class OlderNode(http.server.BaseHTTPRequestHandler):
        def relay(self):
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            response, body = cluster.call(address, self.command, self.path, sent or None)
            body = b"\1\0\0\0\x7f" if self.path.endswith("/pieces") else body.replace(address.encode(), own.encode())
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Seamline-Release", "0.5.0")
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = relay

    cluster = up(1)
    job, (address,) = finish(cluster, "n1", "map"), cluster.addresses()
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(cluster.identity()[1])
    with http.server.ThreadingHTTPServer((host := address.split(":")[0], 0), OlderNode) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        own = f"{host}:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        login = "--cluster", f"https://{own}", "--token-file", cluster.credentials / "operator.token"
        ran = jobs.run("fetch", job, "-o", tmp_path / "map.tif", *login, timeout=rig.HANG_SECONDS)
        server.shutdown()
    assert ran.returncode == 1 and "a piece makes no sense" in ran.stderr and "Seamline 0.5.0" in ran.stderr
