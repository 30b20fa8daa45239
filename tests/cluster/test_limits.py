"""What the documents promise at the edges: of memory, of disk, and of the jobs that are remembered."""
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import jobs
import rig

MEMORY = 128 << 20


def largest_mosaic(cluster):
    fits, too_large = 256, 65536
    while too_large - fits > 64:
        side = (fits + too_large) // 2
        is_admitted = jobs.run("label", f"mosaic:{side}x{side}", "--tile", 64, "--dry-run", "--cluster", cluster.folder).returncode == 0
        fits, too_large = (side, too_large) if is_admitted else (fits, side)
    return f"mosaic:{fits}x{fits}", "--tile", 64


def fullest_disk(cluster):
    """In bytes, without etcd's. `du` goes on if a file is deleted under it."""
    lines = subprocess.run(["du", "-sb", "--exclude=etcd", *map(cluster.disk, cluster.pids)], capture_output=True).stdout.splitlines()
    return max(int(line.split()[0]) for line in lines)


def test_with_too_little_memory_left_a_job_pauses_and_no_node_exceeds_its_own(up):
    cluster = up(4, "--memory", MEMORY, "--disk", "1TiB")
    client = cluster.follow(*largest_mosaic(cluster), "--tolerance", 0, "--patience", 1000)
    client.id()
    cluster.kill(victim := cluster.workers()[-1])
    client.wait_for("paused")
    rig.until(lambda: "memory" in client.seen("paused")[-1]["reason"], "memory to be named")
    cluster.start(victim)
    client.wait_for("resumed")
    client.advance()
    for address in cluster.addresses():
        assert json.loads(cluster.call(address, "GET", "node")[1])["peak_memory_bytes"] <= MEMORY


def test_a_small_graph_fits_small_nodes_even_if_all_its_labels_are_in_play(up):
    cluster = up(3, "--memory", memory := 512 << 20)
    graph = "regions:3000,noise=1000", "--tile", 300, "--tolerance", 0, "--max-rounds", 8
    assert cluster.follow(*graph).job().answer == jobs.label(*graph).answer
    for address in cluster.addresses():
        assert json.loads(cluster.call(address, "GET", "node")[1])["peak_memory_bytes"] <= memory


def test_a_forgotten_jobs_files_go_though_every_node_restarts_at_once(up):
    cluster = up(3)
    client = cluster.follow("scenes:4x128x128,labels=180", "--labels", 180, "--tolerance", 0, goal="learn")
    client.advance(20)
    cluster.ask("cancel", client.id())
    assert (before := fullest_disk(cluster)) > 16 << 20
    cluster.ask("forget", client.id())
    cluster.kill(*cluster.pids)
    cluster.start(*cluster.pids)
    rig.until(lambda: fullest_disk(cluster) < before / 8, "the files to go")


def test_more_than_a_thousand_ended_jobs_are_all_kept(up):
    cluster = up(3)
    address = cluster.addresses()[0]

    def run(key):
        submit = lambda: cluster.call(address, "POST", "jobs", {"key": str(key), "model": "mosaic:4x4"})
        job = rig.until(lambda: json.loads(submit()[1]).get("job"), "a job")
        cluster.call(address, "GET", f"jobs/{job}/events")
        return job

    with ThreadPoolExecutor(16) as pool:
        jobs = list(pool.map(run, range(1010)))
    rig.until(lambda: cluster.count_in_logs(f"job {jobs[-1]} is archived"), "the last job to be archived")
    assert {job["job"] for job in cluster.jobs()} == set(jobs)
    assert cluster.fetch(jobs[0]).size == 16


def test_the_largest_graph_that_was_measured_fits_its_32_machines(up):
    """M37. Its worst data would take 250 GiB of disk on each."""
    cluster = up(3, "--memory", "8GiB", "--disk", "40GiB")
    process = jobs.run("label", "regions:100e6", "--dry-run", "--json", "--cluster", cluster.folder)
    assert json.loads(process.stdout.splitlines()[0])["fewest_nodes"] <= 32


def test_a_dry_run_counts_the_disk_of_an_upload(up, tmp_path):
    """Of the 64 MiB, one user's uploads may take 24."""
    cluster = up(1, "--disk", "64MiB")

    def run(side, *options):
        if not (model := tmp_path / str(side)).exists():
            rig.succeed("export", f"mosaic:{side}x{side}", "-o", model)
        return jobs.run("label", model, "--cluster", cluster.folder, "--json", "--detach", *options)

    shared, uploaded = (jobs.events_of(jobs.output_of(run(200, "--dry-run", *it)))[0] for it in ((), ("--upload",)))
    for refused in (run(300, "--upload", "--dry-run"), run(300, "--upload")):
        assert refused.returncode == 3 and "of disk for its upload" in refused.stderr, refused.stderr
    assert not list(cluster.folder.glob("n*/files/blob-*"))
    assert run(200, "--upload").returncode == 0
    stored = sum(blob.stat().st_size for blob in cluster.folder.glob("n*/files/blob-*"))
    assert abs(uploaded["disk_needed_bytes"] - shared["disk_needed_bytes"] - stored) < stored / 10
