"""A --state folder outlasts refused commands and passing faults, and says what it has lost."""

import http.server
import re
import subprocess
import threading

import numpy as np

import jobs
import rasters


def test_a_refused_job_leaves_the_folder_to_the_next(tmp_path):
    command = ("label", "mosaic:1024x1024", "--memory", "100MiB", "--threads", 1, "--state", tmp_path / "state")
    command += ("--max-rounds", 1, "-o", tmp_path / "labels.npy")
    assert jobs.run(*command, "--tile", 1024).returncode == 3
    assert not (tmp_path / "state/job.json").exists()
    # As if the command had been killed before it could take the file away.
    jobs.succeed("label", "mosaic:16x16", "--state", tmp_path / "other", "-o", tmp_path / "other.npy")
    (tmp_path / "other/job.json").rename(tmp_path / "state/job.json")
    jobs.succeed(*command, "--tile", 64)


def test_a_command_that_is_refused_for_memory_does_not_fail_the_job(tmp_path):
    side, labels, draw = 30, 40, np.random.default_rng(1).integers
    count = side * side
    pairs = [(at, at + 1) for at in range(count) if (at + 1) % side] + [(at, at + side) for at in range(count - side)]
    lines = ["MARKOV", count, f"{labels} " * count, len(pairs), *(f"2 {a} {b}" for a, b in pairs)]
    lines += [f"{labels**2} " + " ".join(map(str, draw(1, 10, labels**2).tolist())) for _ in pairs]
    (tmp_path / "graph.uai").write_text("\n".join(map(str, lines)))
    command = ("label", tmp_path / "graph.uai", "--tile", 100, "--tolerance", 0, "--max-rounds", 8, "--threads", 1)
    command += ("--state", tmp_path / "state", "-o", tmp_path / "labels.npy")
    with subprocess.Popen(jobs.command(*command, "--json"), stdout=subprocess.PIPE, text=True) as process:
        jobs.next_round(process)
        process.kill()
    assert jobs.run(*command, "--memory", "290MiB").returncode == 3
    jobs.succeed(*command)


def test_a_404_that_passes_does_not_fail_the_job(tmp_path):
    scores = rasters.write(tmp_path / "scores.tif", rasters.speckled(1, 512, 512)[1], tiled=True).read_bytes()
    refused, is_back = [], threading.Event()

    def has_begun():
        return any(b"scores.tif" in path.read_bytes() for path in tmp_path.glob("state/files/*.log"))

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path != "/scores.tif":
                return self.send_error(404)
            first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
            if last >= len(scores) // 2 and has_begun() and not is_back.is_set():
                refused.append(first)
                return self.send_error(404)
            part = scores[first : last + 1]
            self.send_response(206)
            self.send_header("Content-Range", f"bytes {first}-{first + len(part) - 1}/{len(scores)}")
            self.send_header("Content-Length", str(len(part)))
            self.send_header("ETag", '"first"')
            self.end_headers()
            return self.wfile.write(part)

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        command = ("label", f"http://127.0.0.1:{server.server_port}/scores.tif", *rasters.LOGITS, "--threads", 1, "-o")
        jobs.succeed(*command, tmp_path / "expected.npy")
        jobs.run(*command, tmp_path / "labels.npy", "--state", tmp_path / "state")
        assert refused
        is_back.set()
        jobs.succeed(*command, tmp_path / "labels.npy", "--state", tmp_path / "state")
        server.shutdown()
    assert np.array_equal(np.load(tmp_path / "labels.npy"), np.load(tmp_path / "expected.npy"))


def test_a_fetch_says_that_the_folder_has_lost_a_shard_and_the_command_makes_it_again(tmp_path):
    arguments = ("mosaic:64x64", "--tile", 16, "--shards", 8, "--threads", 1, "--state", tmp_path / "state")
    expected = jobs.label(*arguments)
    for path in tmp_path.glob("state/files/*.log"):
        path.write_bytes(path.read_bytes().replace(b"shard\x03", b"shred\x03"))
    fetch = jobs.run("fetch", "--state", tmp_path / "state", "-o", tmp_path / "labels.npy", timeout=120)
    assert fetch.returncode == 1
    assert "the job's own command" in fetch.stderr
    assert np.array_equal(jobs.label(*arguments).labels, expected.labels)
