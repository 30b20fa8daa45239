"""What is admitted fits: no history and no user can fill a node's memory, its disk or etcd, and there is always a way out."""
import base64
import contextlib
import json
import os
import resource
import shutil
import socket
import subprocess
import threading
import time
import types
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import zstandard
from rasterio.transform import Affine

import jobs
import network
import rasters
import rig
from users import (MIB, ONE_PIXEL, MemoryLimit, add, ask, begin, memory_of, put_blob, revoke, small_job_ends, state, submit,
                   piece_of, uploaded_grid, within)

REFUSED = 507


@pytest.fixture
def start(folders):
    """A cluster of one-thread nodes. Unless told otherwise it has no roots, as by default."""
    return lambda nodes, *options, roots=(): folders().up("--nodes", nodes, "--threads", 1, *options, roots=roots)


def unequal(folders, *options):
    """A cluster with one node for each set of options."""
    cluster, host = folders(network.ByHand), network.loopback_address()
    addresses = {f"n{i + 1}": f"{host}:{network.FIRST_PORT + network.PORTS_PER_NODE * i}" for i in range(len(options))}
    cluster.describe(addresses)
    for (name, address), own in zip(addresses.items(), options):
        cluster.launch(name, dict(listen=address, advertise=host, join=",".join(addresses.values()), machine=name) | own)
    cluster.create("n1")
    return cluster.ready()


def answer(cluster, token, method, path, body=None):
    """The first answer to a request that is not "try again"."""

    def look():
        status, text = ask(cluster.addresses()[0], token, method, path, body)
        return status not in (None, 503) and (status, text)

    return rig.until(look, f"an answer to {method} {path}")


def wordy_pixel(cluster, token, description_bytes):
    """A model of one pixel. Only its description is large."""
    model = uploaded_grid("tiny", [put_blob(cluster, token, ONE_PIXEL)])
    model["about"]["map"] = {"reading": {"note": "x" * description_bytes}}
    return model


def fill(cluster, token, model, most):
    """Submits a model again and again, and gives the jobs and the refusal that ended it."""
    taken = []
    while len(taken) < most:
        status, text = answer(cluster, token, "POST", "jobs", {"key": os.urandom(8).hex(), "model": model})
        if status != 200:
            assert status == REFUSED, text
            return taken, text.decode()
        taken.append(json.loads(text)["job"])
    return taken, None


def etcd_with_quota(folder, quota):
    program = folder / "small-etcd"
    program.write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" --quota-backend-bytes={quota}\n')
    program.chmod(0o755)
    return program


@contextlib.contextmanager
def thin_link(url, bytes_per_second):
    """A URL that leads to another. Each connection's answers come no faster than this."""
    host, port = url.removeprefix("http://").split(":")
    server = socket.create_server((network.loopback_address(), 0))

    def pump(source, sink, pace):
        with contextlib.suppress(OSError), source, sink:
            while data := source.recv(1 << 16):
                sink.sendall(data)
                time.sleep(len(data) * pace)
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        with contextlib.suppress(OSError):
            while near := server.accept()[0]:
                try:
                    far = socket.create_connection((host, int(port)))
                except ConnectionRefusedError:
                    near.close()
                    continue
                for end in near, far:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                for way in (near, far, 0), (far, near, 1 / bytes_per_second):
                    threading.Thread(target=pump, args=way, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    with server:
        yield "http://%s:%d" % server.getsockname()


def test_a_leader_takes_over_however_long_it_takes_to_read_etcd(their_etcd, start):
    """K1. Reading takes at least 13 s, and a leader is taken for dead after 4."""
    with thin_link(their_etcd.urls[0], 1_000_000) as url:
        cluster = start(4, "--etcd", url, "--memory", "1GiB")
        taken, _ = fill(cluster, cluster.token(), wordy_pixel(cluster, cluster.token(), 500_000), 20)
        assert len(taken) == 20
        cluster.kill(leader := cluster.leader())
        assert small_job_ends(cluster, cluster.token(), 90, node=1 if leader == "n1" else 0)


def test_a_cluster_that_is_full_of_descriptions_keeps_to_its_memory_and_has_a_way_out(start):
    """K2 and S3. It outlives its leader and a restart of all nodes, and nothing is dropped to make room."""
    cluster = start(3, "--memory", "256MiB")
    operator, tokens = cluster.token(), [add(cluster, name) for name in ("ada", "bob", "cyd")]
    first = submit(cluster, operator, {"key": "first", "model": "mosaic:64x64"})
    assert within(60, lambda: state(cluster, first) == "done")
    labels, model = cluster.fetch(first), wordy_pixel(cluster, operator, 1_000_000)
    with MemoryLimit(cluster, 256 * MIB) as limit:
        taken, refusal = fill(cluster, tokens[0], model, 100)
        assert refusal and "the jobs of ada need" in refusal and "bytes) are available to one user" in refusal
        assert small_job_ends(cluster, tokens[1], 60), "one user has shut out another"
        for token in tokens[1:]:
            more, refusal = fill(cluster, token, model, 100)
            taken += more
        assert "all jobs need" in refusal

        cluster.kill(leader := cluster.leader())
        cluster.start(leader)
        assert answer(cluster, operator, "GET", "jobs")[0] == 200
        cluster.kill(*cluster.pids)
        cluster.start(*cluster.pids)
        assert answer(cluster, tokens[2], "POST", "jobs", {"key": "more", "model": model})[0] == REFUSED
        assert {job["job"] for job in cluster.jobs()} > set(taken)
        assert np.array_equal(cluster.fetch(first), labels)
        revoke(cluster, "ada")
        for job in taken[:2]:
            assert answer(cluster, operator, "POST", f"jobs/{job}/cancel")[0] == 200
            assert answer(cluster, operator, "DELETE", f"jobs/{job}")[0] == 200
        assert answer(cluster, tokens[2], "POST", "jobs", {"key": "more", "model": model})[0] == 200
    limit.check()


def outlives_everything(cluster, fill_up):
    """`fill_up` gives the jobs with which it has filled the cluster, and a test of whether it takes another of their kind."""
    operator = cluster.token()
    first = submit(cluster, operator, {"key": "first", "model": "mosaic:64x64"})
    assert within(60, lambda: state(cluster, first) == "done")
    labels = cluster.fetch(first)
    taken, takes_more = fill_up()
    assert taken

    cluster.kill(leader := cluster.leader())
    assert np.array_equal(cluster.fetch(first), labels)
    cluster.start(leader)
    cluster.kill(*cluster.pids)
    cluster.start(*cluster.pids)
    assert {job["job"] for job in json.loads(answer(cluster, operator, "GET", "jobs")[1])} > set(taken)
    assert np.array_equal(cluster.fetch(first), labels)
    for job in taken:
        assert answer(cluster, operator, "POST", f"jobs/{job}/cancel")[0] == 200
        assert answer(cluster, operator, "DELETE", f"jobs/{job}")[0] in (200, 404)
    assert within(60, takes_more)
    assert small_job_ends(cluster, operator, 60)


def test_a_cluster_whose_etcd_is_full_has_a_way_out(start, tmp_path):
    cluster = start(3, "--etcd-program", etcd_with_quota(tmp_path, 24 * MIB))
    tokens = [add(cluster, name) for name in ("ada", "bob", "cyd")]
    model = wordy_pixel(cluster, tokens[0], 950_000)

    def fill_up():
        outcomes = [fill(cluster, token, model, 10) for token in tokens]
        assert "all jobs need" in outcomes[-1][1] and "in etcd" in outcomes[-1][1]
        return [job for taken, _ in outcomes for job in taken], lambda: fill(cluster, tokens[-1], model, 1)[0]

    outlives_everything(cluster, fill_up)


def test_a_cluster_whose_room_for_uploads_is_full_has_a_way_out(start):
    """Uploads are kept for an hour in any case, so the job that is taken afterwards is one whose input is there already."""
    cluster = start(3, "--disk", "64MiB")
    tokens = [add(cluster, name) for name in ("ada", "bob")]

    def fill_up():
        taken = []
        for token in tokens:
            while True:
                piece = piece_of(32, 250, lambda size: (np.frombuffer(os.urandom(size), np.int16) // 64).tobytes())
                status, text = answer(cluster, token, "POST", "blobs", piece)
                if status == REFUSED:
                    break
                model = uploaded_grid("noise", [json.loads(text)], 32, 250)
                taken += fill(cluster, token, model, 1)[0]
        return taken, lambda: fill(cluster, tokens[-1], model, 1)[0]

    outlives_everything(cluster, fill_up)


def test_jobs_that_are_forgotten_give_all_their_room_back_at_once(start):
    """K15 and K25. The cluster takes not even the smallest job. Then one is forgotten that had the room of 75 loose marks.
    Each further job is forgotten before the next comes, and none may be refused."""
    cluster = start(1, "--memory", "128MiB")
    operator = cluster.token()

    def stop(job):
        assert answer(cluster, operator, "POST", f"jobs/{job}/cancel")[0] == 200

    def forget(job):
        stop(job)
        assert answer(cluster, operator, "DELETE", f"jobs/{job}")[0] == 200

    def fill_with_ended_jobs(token, model):
        """Gives the refusal. A job that ran on would take more room afterwards."""
        while not (outcome := fill(cluster, token, model, 1))[1]:
            stop(outcome[0][0])
        return outcome[1]

    (spare,), _ = fill(cluster, operator, wordy_pixel(cluster, operator, 50_000), 1)
    stop(spare)
    for token in add(cluster, "ada"), add(cluster, "bob"):
        for description_bytes in 1_000_000, 60_000, 5_000:
            fill_with_ended_jobs(token, wordy_pixel(cluster, token, description_bytes))
    assert "all jobs need" in fill_with_ended_jobs(operator, "mosaic:4x4")
    forget(spare)
    for _ in range(400):
        taken, refusal = fill(cluster, operator, "mosaic:4x4", 1)
        assert not refusal
        forget(taken[0])


def memory_of_etcd(cluster, name):
    children = [pid for path in Path(f"/proc/{cluster.pids[name]}/task").glob("*/children") for pid in path.read_text().split()]
    (etcd,) = (pid for pid in children if "etcd" in Path(f"/proc/{pid}/comm").read_text())
    return memory_of(etcd, "RssAnon")


def submit_and_forget(cluster, model, times):
    for _ in range(times):
        (job,), _ = fill(cluster, cluster.token(), model, 1)
        answer(cluster, cluster.token(), "POST", f"jobs/{job}/cancel")
        answer(cluster, cluster.token(), "DELETE", f"jobs/{job}")


def test_large_jobs_that_are_forgotten_at_once_leave_nothing_in_etcds_memory(start):
    """K18. Their descriptions have 76 MB together."""
    cluster = start(1, "--memory", "256MiB")
    model, before = wordy_pixel(cluster, cluster.token(), 950_000), memory_of_etcd(cluster, "n1")
    submit_and_forget(cluster, model, 80)
    assert memory_of_etcd(cluster, "n1") - before < 48 * MIB


def test_a_new_leader_counts_what_the_last_one_has_left_in_etcds_memory(start):
    """K24. No leader writes enough by itself to have to empty etcd's log. Together they write 38 MB, and etcd grew by 60 MiB."""
    cluster = start(1, "--memory", "256MiB")
    model, before = wordy_pixel(cluster, cluster.token(), 950_000), memory_of_etcd(cluster, "n1")
    for term in range(5):
        if term:
            cluster.kill("n1")
            cluster.start("n1")
        submit_and_forget(cluster, model, 8)
    assert memory_of_etcd(cluster, "n1") - before < 42 * MIB


def restart_with_memory(cluster, name, memory):
    """Starts a node of `unequal` again, with another --memory, and gives its process."""
    cluster.commands[name] = [f"--memory={memory}" if str(word).startswith("--memory=") else word for word in cluster.commands[name]]
    cluster.start(name)
    return cluster.children[-1]


@pytest.mark.parametrize("nodes, is_wiped", [(1, False), (1, True), (3, True)], ids=["its own disk", "from etcd", "from the leader"])
def test_a_node_that_is_too_small_for_the_records_keeps_to_its_memory(folders, nodes, is_wiped):
    """K19. It comes back with less memory than the records were admitted for. It says so, and nothing is lost."""
    cluster, name = unequal(folders, *[dict(memory="4GiB", disk="4GiB", replicas=nodes)] * nodes), f"n{nodes}"
    taken, _ = fill(cluster, cluster.token(), wordy_pixel(cluster, cluster.token(), 950_000), 100)
    assert len(taken) == 100
    assert within(60, lambda: sum(file.stat().st_size for file in cluster.disk(name).glob("files/*.log")) > 100 * 950_000)
    cluster.kill(name)
    if is_wiped:
        shutil.rmtree(cluster.disk(name) / "files")
    small, peak = restart_with_memory(cluster, name, "128MiB"), 0
    deadline = time.monotonic() + 60
    while small.poll() is None and time.monotonic() < deadline and peak <= 128 * MIB:
        peak = max(peak, memory_of(small.pid, "VmHWM"))
        time.sleep(0.002)
    assert peak <= 128 * MIB
    assert small.returncode == 3 and cluster.count_in_logs("of this node's memory, and") == 1
    restart_with_memory(cluster, name, "4GiB")
    assert {job["job"] for job in json.loads(answer(cluster, cluster.token(), "GET", "jobs")[1])} == set(taken)


def test_a_node_that_can_only_just_hold_the_records_stops_no_job(folders):
    """K19. The records take more than the half of its memory for which they would have been admitted."""
    cluster = unequal(folders, *[dict(memory="4GiB", disk="4GiB")] * 3)
    taken, _ = fill(cluster, cluster.token(), wordy_pixel(cluster, cluster.token(), 950_000), 36)
    assert len(taken) == 36
    cluster.kill("n3")
    restart_with_memory(cluster, "n3", "256MiB")
    is_small = lambda node: node["up"] and node["memory_bytes"] < 256 * MIB
    rig.until(lambda: any(map(is_small, json.loads(answer(cluster, cluster.token(), "GET", "nodes")[1]))), "the small node to join")
    with MemoryLimit(types.SimpleNamespace(pids={"n3": cluster.pids["n3"]}), 256 * MIB) as limit:
        assert answer(cluster, cluster.token(), "POST", "estimate", {"key": "counts the records", "model": "mosaic:64x64"})[0] == 200
        assert small_job_ends(cluster, cluster.token(), 60)
    limit.check()


def test_jobs_are_refused_before_they_fill_a_small_etcd(start, tmp_path):
    """A16 and R21. The node is not told of the quota."""
    cluster = start(1, "--etcd-program", etcd_with_quota(tmp_path, 24 * MIB))
    taken, refusal = fill(cluster, cluster.token(), wordy_pixel(cluster, cluster.token(), 950_000), 60)
    assert taken and "in etcd" in refusal
    assert cluster.count_in_logs("space exceeded") == 0


def test_an_etcd_that_old_revisions_have_filled_takes_writes_again(start, tmp_path):
    """A16. Each job is forgotten at once, so only etcd's history grows."""
    cluster = start(1, "--etcd-program", etcd_with_quota(tmp_path, 12 * MIB))
    token = cluster.token()
    model = wordy_pixel(cluster, token, 950_000)
    for _ in range(200):
        (job,), _ = fill(cluster, token, model, 1)
        assert answer(cluster, token, "POST", f"jobs/{job}/cancel")[0] == 200
        assert answer(cluster, token, "DELETE", f"jobs/{job}")[0] in (200, 404)
        if cluster.count_in_logs("etcd is full"):
            break
    assert cluster.count_in_logs("etcd is full"), "the fault did not strike"
    assert small_job_ends(cluster, token, 60)


def test_a_job_whose_rounds_would_fill_etcd_pauses_alone_and_goes_on_after_a_forget(start, tmp_path):
    """R21. The descriptions of two ended jobs leave the user room for only a few hundred rounds."""
    cluster = start(1, "--etcd-program", etcd_with_quota(tmp_path, 16 * MIB), roots=[tmp_path / "model"])
    user = add(cluster, "ada")
    ended, _ = fill(cluster, user, wordy_pixel(cluster, user, 900_000), 2)
    (tmp_path / "model").mkdir()
    config = {"tile": 16, "tolerance": 0, "max_rounds": 10**6, "patience": 10**6}
    job = submit(cluster, user, {"key": "long", "model": str(rig.write_frustrated(tmp_path / "model", 128, seed=1)), "config": config})
    rig.until(lambda: state(cluster, job) not in ("running", None), "the job to stop")
    paused = cluster.status(job)
    assert paused["state"] == "paused" and "no room to remember further rounds" in paused["reason"]
    assert small_job_ends(cluster, cluster.token(), 60)
    assert answer(cluster, user, "DELETE", f"jobs/{ended[0]}")[0] == 200
    rig.until(lambda: cluster.status(job)["saved_round"] > paused["saved_round"] + 10, "the job to go on")


def described_mosaic(cluster, token, folder):
    """The description of a mosaic of two GeoTIFFs, as the program sends it. Here it is copied from a node's disk."""
    folder.mkdir(exist_ok=True)
    for at, name in enumerate("ab"):
        rasters.write(folder / f"{name}.tif", rasters.speckled(at, 64, 64)[1], transform=Affine(1, 0, 1000 + 64 * at, 0, -1, 1000))
    job = submit(cluster, token, {"key": "honest", "model": f"{folder}/*.tif", "reading": {"scores": "logits"}})
    assert within(60, lambda: state(cluster, job) == "done")

    def look():
        for file in (cluster.disk("n1") / "files").iterdir():
            with contextlib.suppress(OSError, ValueError):
                text = file.read_bytes().decode("latin1")
                return json.JSONDecoder().raw_decode(text[text.index('{"engine":') :])[0]["source"]["shared"]

    return rig.until(look, "the job's description")


def counted(text):
    """A string, or a list of values of one byte, as postcard writes it."""
    length, head = len(text), b""
    while length > 127:
        head, length = head + bytes([length & 127 | 128]), length >> 7
    return head + bytes([length]) + text


def packed(text):
    """A string, as MessagePack writes it."""
    if len(text) < 32:
        return bytes([0xA0 + len(text)]) + text
    kind, width = (0xD9, 1) if len(text) < 1 << 8 else (0xDA, 2) if len(text) < 1 << 16 else (0xDB, 4)
    return bytes([kind]) + len(text).to_bytes(width, "big") + text


def test_a_job_that_fails_with_a_long_reason_stops_no_other(start, tmp_path):
    """S1. The reason names a file twice, whose name has 900,000 bytes."""
    cluster = start(3, "--memory", "512MiB", roots=[tmp_path / "data"])
    user = add(cluster, "ordinary")
    model = described_mosaic(cluster, user, tmp_path / "data")
    (part,) = model["Map"]["base"]["Scores"]["raster"]["version"]["manifest"]["parts"]
    plan, second = zstandard.decompress(base64.b64decode(part["inline"])), packed(bytes(tmp_path / "data/b.tif"))
    assert second in plan
    part["inline"] = base64.b64encode(zstandard.compress(plan.replace(second, packed(b"/" + b"x" * 900_000 + b".vrt")))).decode()

    job = submit(cluster, user, {"key": "odd", "model": model})
    assert within(40, lambda: state(cluster, job) in ("failed", "paused"))
    assert len(json.dumps(cluster.status(job))) < 10_000
    assert small_job_ends(cluster, cluster.token(), 40)


@pytest.mark.parametrize("claimed_entries", [2, 10**9], ids=["small", "large"])
def test_an_upload_that_names_one_blob_many_times_fills_no_node(start, claimed_entries):
    """S6, whether or not the description admits that the piece is large."""
    cluster = start(1, "--memory", "256MiB")
    user = add(cluster, "ordinary")
    figures = "own ghosts labels regions links link_labels cut_links cut_link_labels cut_rows entries table_max magnitude"
    header = dict(variables=1, labels_max=2, tiles=1, fraction_bits=0, has_counts=False, variable_features=0, region_features=0)
    largest = dict.fromkeys(figures.split(), 2) | {"entries": claimed_entries}
    about = {"name": "x", "form": {"graph": header | {"largest": largest}}, "fraction_bits": None}
    model = {"about": about, "cut": {"graph": {"seams": [[]], "bundle": 1}}, "pieces": [[put_blob(cluster, user, bytes(8 * MIB))] * 1000]}
    with MemoryLimit(cluster, 256 * MIB) as limit:
        _, text = ask(cluster.addresses()[0], user, "POST", "check", {"key": "k", "model": model}, seconds=60)
    limit.check()
    assert b"is larger than" in text


def test_a_piece_of_a_graph_that_decodes_to_many_times_its_size_fills_no_node(start):
    """K20. Its header admits to 8 MB. It holds 16 million empty tables of one byte each, which take 24 when decoded."""
    cluster = start(1, "--memory", "256MiB")
    user = add(cluster, "ordinary")
    figures = "own ghosts labels regions links link_labels cut_links cut_link_labels cut_rows entries table_max magnitude"
    header = dict(variables=1, labels_max=2, tiles=1, fraction_bits=0, has_counts=False, variable_features=0, region_features=0)
    largest = dict.fromkeys(figures.split(), 2) | {"entries": 1_000_000}
    about = {"name": "x", "form": {"graph": header | {"largest": largest}}, "fraction_bits": None}
    one_piece_of_tile_0_without_variables_scores_or_regions = bytes([1, 0, 0, 0, 0, 0])
    bundle = one_piece_of_tile_0_without_variables_scores_or_regions + counted(bytes(16_000_000)) + bytes(4)
    blobs = [put_blob(cluster, user, bundle[at : at + 8 * MIB]) for at in (0, 8 * MIB)]
    model = {"about": about, "cut": {"graph": {"seams": [[]], "bundle": 1}}, "pieces": [blobs]}
    with MemoryLimit(cluster, 256 * MIB) as limit:
        _, text = ask(cluster.addresses()[0], user, "POST", "jobs", {"key": "k", "model": model}, seconds=60)
    limit.check()
    assert b"a piece of x is larger than" in text


def test_a_description_that_names_millions_of_inputs_fills_no_node(start, tmp_path):
    """K21. The names are compressed to a few hundred bytes, and are compared with that of the output."""
    (tmp_path / "out").mkdir()
    cluster = start(1, "--memory", "128MiB", "--allow-write", tmp_path / "out")
    user = add(cluster, "ordinary")
    model = wordy_pixel(cluster, user, 1)
    names = b"s3://b/a\0" * 1_000_000
    model["about"]["inputs"] = {"names": [], "packed": [base64.b64encode(zstandard.compress(names)).decode()] * 5}
    request = {"key": "k", "model": model, "output": {"path": f"{tmp_path}/out/a.npy"}}
    with MemoryLimit(cluster, 128 * MIB) as limit:
        status, text = ask(cluster.addresses()[0], user, "POST", "check", request, seconds=60)
    limit.check()
    assert status == 200, text


def test_uploaded_jobs_that_were_admitted_keep_to_the_memory_together(start, tmp_path):
    """S9. Twelve users label one model of 35 MB."""
    (model := tmp_path / "model").mkdir()
    draw, height, width = np.random.default_rng(1).integers, 256, 384
    shapes = {"scores": (100, (height, width, 180)), "right": (400, (height, width - 1)), "down": (400, (height - 1, width))}
    for name, (top, shape) in shapes.items():
        np.save(model / f"{name}.npy", draw(0, top, shape).astype(np.int16))
    cluster = start(1, "--memory", "256MiB")
    options = ("--tile", 128, "--tolerance", 0, "--patience", 1000, "--detach", "--cluster", cluster.folder)
    with MemoryLimit(cluster, 256 * MIB) as limit:
        for number in range(12):
            if not limit.killed:
                jobs.run("label", model, *options, env={"SEAMLINE_TOKEN": add(cluster, f"user{number}")}, timeout=100)
        rig.until(lambda: limit.killed or all(job["saved_round"] > 0 for job in cluster.jobs()), "every job to have read its input")
    limit.check()
    assert len(cluster.jobs()) == 12


def test_the_survey_of_a_wide_scene_fills_no_node(start):
    """S10."""
    cluster = start(1, "--memory", "256MiB")
    request = {"key": "k", "goal": "learn", "model": "scenes:1x48x16777216", "config": {"labels": 180}}
    with MemoryLimit(cluster, 256 * MIB) as limit:
        ask(cluster.addresses()[0], cluster.token(), "POST", "check", request, seconds=15)
    limit.check()


@pytest.mark.parametrize("ending, expected", [("npy", 200), ("MAR", REFUSED)])
def test_a_text_output_that_cannot_be_held_is_refused(start, tmp_path, ending, expected):
    """S11."""
    (tmp_path / "out").mkdir()
    cluster = start(1, "--memory", "256MiB", "--allow-write", tmp_path / "out")
    request = {"key": "k", "goal": "marginals", "model": "regions:3e7,labels=2", "output": {"path": f"{tmp_path}/out/a.{ending}"}}
    with MemoryLimit(cluster, 256 * MIB) as limit:
        status, text = ask(cluster.addresses()[0], cluster.token(), "POST", "check", request, seconds=60)
    limit.check()
    assert status == expected, text


def test_a_viewer_who_asks_for_all_jobs_and_hangs_up_fills_no_node(start):
    """S12."""
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cluster = start(3, "--memory", "256MiB")
    viewer = add(cluster, "prometheus", "--role", "viewer")
    with ThreadPoolExecutor(16) as pool:
        assert all(taken for taken, _ in pool.map(lambda _: fill(cluster, cluster.token(), "mosaic:4x4", 1), range(3000)))
    leader = cluster.nodes()[cluster.leader()]["address"]
    deadline = time.monotonic() + 15
    with MemoryLimit(cluster, 256 * MIB) as limit:
        while time.monotonic() < deadline and not limit.killed:
            with contextlib.ExitStack() as held, contextlib.suppress(OSError):
                for _ in range(400):
                    held.enter_context(begin(leader, viewer, "GET", "jobs"))
                time.sleep(0.1)
    limit.check()


def ask_all_at_once(address, token, method, path, body=b"", times=400):
    """The statuses of so many requests, which are all sent before any answer is read."""
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    statuses = []
    with contextlib.ExitStack() as held:
        connections = [held.enter_context(begin(address, token, method, path, len(body), body)) for _ in range(times)]
        for connection in connections:
            with contextlib.suppress(OSError), connection:
                statuses += map(int, connection.recv(12, socket.MSG_WAITALL).split()[1:])
    return statuses


def processor_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def test_requests_that_wait_for_pictures_of_a_job_with_a_large_description_fill_no_node(start):
    """K42. A node decodes for two of a user's requests at a time."""
    cluster = start(1, "--memory", "256MiB")
    operator, viewer = cluster.token(), add(cluster, "viewer", "--role", "viewer")
    model = uploaded_grid("blank", [put_blob(cluster, operator, piece_of(32))], 1024)
    model["pieces"] *= 32 * 32
    model["about"]["map"] = {"reading": {"note": "x" * 850_000}}
    (job,), _ = fill(cluster, operator, model, 1)
    rig.until(lambda: state(cluster, job) == "done", "the job to end")
    with MemoryLimit(cluster, 256 * MIB) as limit:
        for picture in "labels", "map", "rounds/1/sketch?layer=labels&top=0&left=0&step=4":
            if not limit.killed:
                ask_all_at_once(cluster.addresses()[0], viewer, "GET", f"jobs/{job}/{picture}")
            assert limit.killed or answer(cluster, viewer, "GET", f"jobs/{job}/{picture}")[0] == 200
    limit.check()


@pytest.mark.parametrize("body_bytes, times", [(16_000, 400), (1_000_000, 2)], ids=["many small", "two large"])
def test_settings_that_grow_when_they_are_parsed_fill_no_node(start, body_bytes, times):
    """K43. Each of these objects has 7 bytes in the request, and 400 in each copy of it."""
    cluster = start(1, "--memory", "256MiB")
    user = add(cluster, "ordinary")
    request = {"key": "k", "model": "mosaic:4x4", "config": {"tile": [{"": 0}] * (body_bytes // 7)}}
    body = json.dumps(request, separators=(",", ":")).encode()
    with MemoryLimit(cluster, 256 * MIB) as limit:
        ask_all_at_once(cluster.addresses()[0], user, "POST", "check", body, times)
        assert limit.killed or answer(cluster, user, "POST", "check", body)[0] == 400
    limit.check()


def test_one_users_renewals_leave_room_for_anothers_requests(their_etcd, start):
    """S45. With two nodes of three dead, each renewal waits for 24 s, and the protocol holds 4,096 requests."""
    cluster = start(3, "--etcd", ",".join(their_etcd.urls))
    hog, survivor = add(cluster, "hog"), cluster.leader()
    address = cluster.nodes()[survivor]["address"]
    blobs = json.dumps([answer(cluster, hog, "POST", "blobs", os.urandom(8))[1].decode().strip('"') for _ in range(8)]).encode()
    cluster.kill(*(name for name in cluster.pids if name != survivor))
    for _ in range(5):
        with contextlib.ExitStack() as held:
            for _ in range(200):
                held.enter_context(begin(address, hog, "POST", "blobs/renew", len(blobs), blobs))
            time.sleep(0.5)
            assert b"too many requests" not in ask(address, cluster.token(), "GET", "jobs")[1]


def test_a_burst_of_dry_runs_never_keeps_the_leader_busy_for_long(their_etcd, start):
    """S44. For each, the leader finds out that this job needs over 3,000 such nodes. After 4 s of that it would be deposed.

    A busy machine can change the leader too, so this goes by what load leaves alone: the leader's commits, and its processor time."""
    cluster = start(3, "--memory", "256MiB", "--etcd", ",".join(their_etcd.urls))
    user, request = add(cluster, "ordinary"), json.dumps({"key": "k", "model": "mosaic:200000x200000"}).encode()
    address = cluster.nodes()[cluster.workers()[0]]["address"]
    commits_before, seconds_before = their_etcd.transactions(), sum(map(processor_seconds, cluster.pids.values()))
    answered = ask_all_at_once(address, user, "POST", "estimate", request).count(200)
    commits = their_etcd.transactions() - commits_before
    seconds = sum(map(processor_seconds, cluster.pids.values())) - seconds_before
    assert 0 < answered <= 2 * commits, "the leader took more than two dry runs in one go"
    assert seconds / commits < 1
    assert small_job_ends(cluster, cluster.token(), 60)


def test_a_users_job_does_not_wait_for_her_dry_runs(start, tmp_path):
    """Her dry runs cannot end, since their input is on a server that never answers."""
    with socket.create_server(("127.0.0.1", 0)) as server, contextlib.ExitStack() as held:
        root = f"http://127.0.0.1:{server.getsockname()[1]}/"
        cluster = start(1, roots=[root])
        address, user = cluster.addresses()[0], add(cluster, "ada")
        for number in range(200):
            body = json.dumps({"key": str(number), "model": f"{root}{number}.tif", "reading": {"scores": "logits"}}).encode()
            held.enter_context(begin(address, user, "POST", "estimate", len(body), body))
        server.settimeout(60)
        for _ in range(2):
            held.enter_context(server.accept()[0])
        assert ask(address, user, "POST", "jobs", {"key": "named", "model": "mosaic:64x64"})[0] == 200
        jobs.write_mosaic(tmp_path / "model", 16, 16, seed=1)
        (tmp_path / "token").write_text(user)
        as_ada = "--cluster", cluster.folder, "--token-file", tmp_path / "token"
        jobs.succeed("label", tmp_path / "model", "--upload", "-o", tmp_path / "labels.npy", *as_ada)


def test_dry_runs_through_many_nodes_keep_the_leader_no_busier_than_through_one(their_etcd, start):
    """S49. Each node passes on two at a time."""
    cluster = start(6, "--memory", "256MiB", "--etcd", ",".join(their_etcd.urls))
    user, request = add(cluster, "ordinary"), {"key": "k", "model": "mosaic:200000x200000"}
    commits_before = their_etcd.transactions()
    statuses = rig.side_by_side(lambda address: ask(address, user, "POST", "estimate", request)[0], cluster.addresses() * 10)
    commits = their_etcd.transactions() - commits_before
    assert 0 < statuses.count(200) <= commits, "the leader took several of one user's dry runs in one go"


def test_one_users_open_mosaics_leave_room_to_open_anothers(start, tmp_path):
    """S17. The hog's lists name one GeoTIFF by long names. A job keeps its list for as long as it runs, and these never end."""
    (data := tmp_path / "data").mkdir()
    rasters.write(data / "a.tif", np.random.default_rng(1).standard_normal((4, 64, 64), dtype=np.float32))
    (data / "list.txt").write_text(("./" * 500 + "a.tif\n") * 4000)
    cluster = start(1, "--memory", "256MiB", roots=[data])
    hog, user = add(cluster, "hog"), add(cluster, "ordinary")
    request = {"key": "k", "model": f"{data}/list.txt", "reading": {"scores": "logits", "smoothing": 3}}
    endless = request | {"goal": "marginals", "config": {"tolerance": 0, "max_rounds": 10**9, "tile": 16, "temperature": 0.05}}
    with MemoryLimit(cluster, 256 * MIB) as limit:
        for number in range(16):
            assert answer(cluster, hog, "POST", "jobs", endless | {"key": str(number)})[0] == 200
        assert answer(cluster, user, "POST", "check", request)[0] == 200
    limit.check()


def test_one_users_uploads_leave_room_for_anothers(start, tmp_path):
    """S16."""
    cluster = start(3, "--disk", "100MiB")
    hog = add(cluster, "hog")
    for size in (4 * MIB, MIB // 4, MIB // 64, MIB // 1024):
        assert any(answer(cluster, hog, "POST", "blobs", os.urandom(size))[0] == REFUSED for _ in range(100))
    jobs.write_mosaic(tmp_path / "model", 16, 16, seed=1)
    jobs.succeed("label", tmp_path / "model", "-o", tmp_path / "labels.npy", "--cluster", cluster.folder)


def test_a_restart_gives_a_user_no_second_share_of_the_room_for_uploads(start, tmp_path):
    """K22. The nodes no longer know whose the first uploads are."""
    cluster = start(3, "--disk", "100MiB")
    hog, taken = add(cluster, "hog"), 0
    for has_restarted in False, True:
        if has_restarted:
            cluster.kill(*cluster.pids)
            cluster.start(*cluster.pids)
        for size in (4 * MIB, MIB // 4, MIB // 64, MIB // 1024):
            while answer(cluster, hog, "POST", "blobs", os.urandom(size))[0] == 200:
                taken += size
    assert 30 * MIB < taken < 50 * MIB, "a share is three eighths of the disk, and a sixteenth is always open"
    jobs.write_mosaic(tmp_path / "model", 16, 16, seed=1)
    jobs.succeed("label", tmp_path / "model", "-o", tmp_path / "labels.npy", "--cluster", cluster.folder)


def test_a_small_node_beside_a_large_one_keeps_to_its_memory(folders, tmp_path):
    """R17. It would be a replica of a shard that was sized for the large one."""
    cluster = unequal(folders, dict(memory="8GiB", threads=4), dict(memory="128MiB"), dict(memory="128MiB"))
    (tmp_path / "model").mkdir()
    options = ("--tile", 64, "--max-rounds", 36, "--tolerance", 0, "--temperature", 5, "--shards", 1)
    client = cluster.follow(rig.write_frustrated(tmp_path / "model", 1024, seed=3), *options, goal="marginals")
    assert client.end()[0] == 0
    assert max(memory_of(cluster.pids[name], "VmHWM") for name in ("n2", "n3")) <= 128 * MIB


def test_the_nodes_of_one_host_share_its_free_disk(start, tmp_path):
    """K8."""
    counted = sum(node["disk_bytes"] for node in start(3).get("nodes"))
    assert counted <= 1.5 * shutil.disk_usage(tmp_path).free


def test_a_job_whose_copies_cannot_fit_on_different_machines_is_refused(folders):
    """R18 and K9. Each of three machines must hold all of it, whatever room the others have."""
    cluster = unequal(folders, dict(disk="8GiB"), dict(disk="8GiB"), dict(disk="16MiB"))
    process = jobs.run("marginals", "mosaic:192x192", "--detach", "--cluster", cluster.folder)
    assert process.returncode == 3 and "on different machines" in process.stderr
    assert small_job_ends(cluster, cluster.token(), 60)


@pytest.mark.parametrize("is_uploaded", [False, True], ids=["shared", "uploaded"])
def test_a_job_that_outgrows_the_disk_keeps_to_it_and_pauses_alone(up, tmp_path, is_uploaded):
    """K9, and K10 and R19 with the upload. Weak scores under strong edges make every tile keep its messages."""
    (model := tmp_path / "model").mkdir()
    np.save(model / "scores.npy", np.random.default_rng(0).integers(0, 30, (512, 512, 32), np.int16))
    np.save(model / "right.npy", np.full((512, 511), 300, np.int16))
    np.save(model / "down.npy", np.full((511, 512), 300, np.int16))
    # One user's uploads get three eighths of the disk, and this one must only just fit.
    disk = (58 if is_uploaded else 52) * MIB
    cluster = up(3, "--disk", disk)
    client = cluster.follow(model, "--tile", 16, "--tolerance", 0, *["--upload"] * is_uploaded)
    client.wait_for("paused")
    assert "more bytes of disk" in client.seen("paused")[-1]["reason"]
    for _ in range(3):
        assert small_job_ends(cluster, cluster.token(), 60)
    sizes = subprocess.run(["du", "-sb", *(cluster.disk(name) / "files" for name in cluster.pids)], capture_output=True).stdout
    assert max(int(line.split()[0]) for line in sizes.splitlines()) <= disk
    assert cluster.ask("cancel", client.id())[0]["state"] == "cancelled"
