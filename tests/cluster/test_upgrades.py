"""A cluster that is upgraded one node at a time. The other engine is this program with its fingerprint replaced."""
import os
import re
import subprocess

import pytest
import rasterio

import jobs
import rig

NEW = "0123456789abcdef"


@pytest.fixture(scope="module")
def old():
    """The fingerprint of the program under test."""
    return re.search(r"\(engine ([0-9a-f]{16})\)", jobs.succeed("--version"))[1]


@pytest.fixture(scope="module")
def upgraded(tmp_path_factory, old):
    """Runs a command of the other engine."""
    program = tmp_path_factory.mktemp("upgraded") / "seamline"
    program.write_bytes(jobs.binary().read_bytes().replace(old.encode(), NEW.encode()))
    os.chmod(program, 0o755)

    def run(*arguments):
        words = [str(word) for word in (program, *arguments)]
        return subprocess.run(words, capture_output=True, text=True, timeout=rig.HANG_SECONDS)

    assert NEW in run("--version").stdout
    return run


def engines(cluster):
    return {node["name"]: node["engine"] for node in cluster.ask("nodes") if node["up"]}


def upgrade(cluster, upgraded, name):
    """Returns every node's engine once the node has joined. Before that it lists only itself, and the others do not list it."""
    cluster.kill(name)
    jobs.output_of(upgraded("cluster", "start", cluster.folder, name))
    cluster.nodes()
    look = lambda: (found := engines(cluster)).keys() == cluster.pids.keys() and found[name] == NEW and found
    return rig.until(look, f"{name} to return with the new engine")


def test_a_job_finishes_on_the_old_nodes_alone(up, upgraded, old, long_work):
    cluster = up(5)
    names = [cluster.leader(), cluster.workers()[-1]]
    client = cluster.follow(*long_work.arguments)
    client.advance(2)
    for name in names:
        upgrade(cluster, upgraded, name)
    client.advance(rig.BEYOND_THE_WINDOW)

    addresses = {node["address"] for node in cluster.ask("nodes") if node["engine"] == NEW}
    usage = cluster.get("usage")
    assert [node["shards"] for node in usage if node["address"] in addresses] == [0, 0]
    assert sum(node["shards"] for node in usage) > 0, "the job was over before its shards were counted"
    cluster.finish(client, long_work.expected)
    assert {event["engine"] for event in client.seen("round")} == {old}


def test_users_and_results_outlast_an_upgrade_and_a_stranded_job_says_why(up, upgraded, old, work, endless, tmp_path):
    cluster = up(4)
    where = ("--cluster", cluster.folder)
    (tmp_path / "token").write_text(rig.succeed("user", "add", "ada", *where).strip().splitlines()[-1])
    finished = cluster.follow(*work.arguments, "--share", "ada")
    finished.job()
    stranded = cluster.follow(*endless, "--max-rounds", 10**6, "--patience", 10**6)
    stranded.advance()

    refused = upgraded("label", "mosaic:64x64", "-o", tmp_path / "x.npy", *where)
    assert refused.returncode == 3 and NEW in refused.stderr and old in refused.stderr

    for number, name in enumerate(cluster.pids.copy()):
        assert list(upgrade(cluster, upgraded, name).values()).count(NEW) == number + 1

    def names_both_engines():
        return [event for event in stranded.seen("paused") if old in event["reason"] and NEW in event["reason"]]

    rig.until(names_both_engines, "the old engine's job to say why it cannot go on")
    as_ada = (*where, "--token-file", tmp_path / "token", "--json")
    (fetched,) = jobs.events_of(jobs.output_of(upgraded("fetch", finished.id(), "-o", tmp_path / "old.npy", *as_ada)))
    assert fetched["engine"] == old and (jobs.load(tmp_path / "old.npy") == work.expected.labels).all()
    fresh = jobs.events_of(jobs.output_of(upgraded("label", "mosaic:64x64", "-o", tmp_path / "new.npy", *as_ada)))
    assert fresh[-1]["engine"] == NEW


@pytest.mark.filterwarnings("ignore:Dataset has no geotransform")
@pytest.mark.parametrize("missing", ["its engine", "its input"])
def test_a_job_waits_to_publish_its_confidence_until_a_node_can_read_its_model(faults, up, upgraded, tmp_path, missing):
    """H113. The output's folder hangs until every node has stopped."""
    (out := tmp_path / "out").mkdir()
    (mount := tmp_path / "mount").mkdir()
    jobs.succeed("export", "mosaic:256x256", "-o", mount / "model")
    jobs.succeed("label", mount / "model", "-o", tmp_path / "map.npy", "--confidence", tmp_path / "sure.tif")
    cluster = up(3, "--allow-write", out)
    # With a machine down the job cannot end before the fault is in place.
    cluster.voters()
    cluster.kill(absent := cluster.workers()[0])
    job = cluster.ask("label", mount / "model", "--detach", "-o", out / "map.npy", "--confidence", out / "sure.tif")[0]["job"]
    faults.add("hang", out)
    cluster.start(absent)
    rig.until(lambda: cluster.status(job)["state"] == "publishing", "the job to publish")
    cluster.kill(*cluster.pids)
    faults.mend()
    if missing == "its engine":
        for name in cluster.pids:
            jobs.output_of(upgraded("cluster", "start", cluster.folder, name))
        cluster.nodes()
    else:
        mount.rename(tmp_path / "unmounted")
        cluster.start(*cluster.pids)

    cause = NEW if missing == "its engine" else str(mount)
    status = rig.until(lambda: cause in ((it := cluster.status(job))["reason"] or "") and it, "the job to say why")
    assert status["state"] == "publishing", status
    if missing == "its engine":
        name = cluster.workers()[0]
        cluster.kill(name)
        cluster.start(name)
    else:
        (tmp_path / "unmounted").rename(mount)
    rig.until(lambda: cluster.status(job)["state"] != "publishing", "the job to end")
    assert cluster.status(job)["state"] == "done"
    assert (jobs.load(out / "map.npy") == jobs.load(tmp_path / "map.npy")).all()
    with rasterio.open(out / "sure.tif") as published, rasterio.open(tmp_path / "sure.tif") as expected:
        assert (published.read() == expected.read()).all()


def test_a_state_folder_is_not_resumed_by_another_engine(upgraded, tmp_path):
    model = rig.write_frustrated(tmp_path, 96, seed=1), "--tile", 16, "--tolerance", 0, "--patience", 10**6
    command = ("label", *model, "--max-rounds", 10**6, "-o", tmp_path / "x.npy", "--state", tmp_path / "state", "--json")
    saved = 0
    for _ in range(2):
        with subprocess.Popen(jobs.command(*command), stdout=subprocess.PIPE, text=True) as own:
            while jobs.next_round(own)["round"] <= saved:
                pass
            own.kill()
        process = upgraded(*command)
        assert process.returncode == 2 and "another engine" in process.stderr
        fetched = upgraded("fetch", "--state", tmp_path / "state", "-o", tmp_path / "saved.npy", "--json")
        saved = jobs.events_of(jobs.output_of(fetched))[0]["round"]


def test_a_state_folder_gives_its_finished_result_to_another_engine(upgraded, old, tmp_path):
    command = ("label", "mosaic:64x64", "--state", tmp_path / "state", "--json")
    jobs.succeed(*command, "-o", tmp_path / "x.npy")
    events = jobs.events_of(jobs.output_of(upgraded(*command, "-o", tmp_path / "y.npy")))
    assert events[-1]["engine"] == old and (tmp_path / "x.npy").read_bytes() == (tmp_path / "y.npy").read_bytes()


@pytest.mark.filterwarnings("ignore:Dataset has no geotransform")
def test_a_map_names_its_engine(old, tmp_path):
    jobs.succeed("label", "mosaic:64x64", "-o", tmp_path / "x.tif")
    with rasterio.open(tmp_path / "x.tif") as written:
        assert written.tags()["SEAMLINE_ENGINE"] == old
