"""Once a map is no longer shared, no job that was run on it makes the nodes read it again."""

import json

import pytest

import jobs
import rasters
import rig
import users


@pytest.mark.parametrize("ending", ["tif", "zarr"])
def test_the_right_to_read_a_map_is_checked_whenever_a_job_on_it_is_opened(folders, tmp_path, ending):
    (root := tmp_path / "root").mkdir()
    cluster = folders().up("--nodes", 1, "--threads", 1, "--allow-write", root, roots=[])
    tokens = {name: users.add(cluster, name) for name in ("ada", "bob", "carol")}
    scores, out = rasters.write(root / "scores.tif", rasters.speckled(1, 64, 64, 3, 16)[1]), str(root / f"map.{ending}")

    def ask(user, method, path, body=None):
        attempt = lambda: users.ask(cluster.addresses()[0], tokens[user], method, path, body)
        return rig.until(lambda: (answer := attempt())[0] not in (None, 503) and answer, "a final answer")

    def finish(user, request):
        job = json.loads(ask(user, "POST", "jobs", request)[1])["job"]
        rig.until(lambda: users.state(cluster, job) == "done", "the job")
        return job

    def reads(user, job):
        """Whether the nodes give the user the job's guide, and its confidence. Its labels stay theirs to fetch."""
        (token := tmp_path / "token").write_text(tokens[user])
        outputs = "-o", tmp_path / "labels.tif", "--confidence", tmp_path / "sure.tif", "--overwrite"
        fetched = jobs.run("fetch", job, *outputs, "--cluster", cluster.folder, "--token-file", token)
        assert fetched.returncode == 0 or "not shared with you" in fetched.stderr
        assert ask(user, "GET", f"jobs/{job}/labels")[0] == 200
        return ask(user, "GET", f"jobs/{job}/guide?top=0&left=0&step=1")[0] == 200, fetched.returncode == 0

    request = {"key": "map", "goal": "marginals", "model": str(scores), "reading": {"scores": "logits"}}
    adas = finish("ada", request | {"output": {"path": out}, "share": ["bob"]})
    on_it = {"key": "on", "model": out, "reading": {"scores": "probabilities", "guide": out}, "share": ["carol"]}
    bobs, adas_own = finish("bob", on_it), finish("ada", on_it)
    assert reads("bob", bobs) == reads("carol", bobs) == (True, True)

    cluster.ask("unshare", adas)
    assert reads("bob", bobs) == reads("carol", bobs) == (False, False)
    assert reads("carol", adas_own) == (True, True)

    cluster.ask("share", adas, "bob")
    assert reads("bob", bobs) == (True, True)
