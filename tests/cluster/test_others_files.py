"""A node reads with its own rights, and shows a user neither a secret nor another user's result."""

import json
import shutil

import numpy as np
import pytest

import jobs
import rasters
import rig
import users

AS_SCORES = {"scores": "probabilities", "smoothing": 0}


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return tmp_path_factory.mktemp("root")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, root):
    cluster = rig.Cluster(tmp_path_factory.mktemp("others") / "cluster")
    try:
        cluster.up("--nodes", 1, "--threads", 1, "--allow-write", root, roots=[])
        cluster.tokens = {name: users.add(cluster, name) for name in ("ada", "bob")}
        (cluster.folder / "bob").write_text(cluster.tokens["bob"])
        yield cluster
    finally:
        cluster.close()


def post(cluster, user, path, body):
    def attempt():
        status, text = users.ask(cluster.addresses()[0], cluster.tokens[user], "POST", path, body)
        return status not in (None, 503) and (status, text.decode())

    return rig.until(attempt, "a final answer")


def publish_for_ada(cluster, path, goal="marginals"):
    scores = rasters.write(path.parent / "scores.tiff", np.random.default_rng(1).normal(size=(3, 16, 16)).astype("f4"))
    order = {"key": str(path), "goal": goal, "model": str(scores), "reading": {"scores": "logits"}}
    order |= {"output": {"path": str(path)}}
    job = json.loads(post(cluster, "ada", "jobs", order)[1])["job"]
    rig.until(lambda: users.state(cluster, job) == "done", "Ada's map")
    return job


@pytest.mark.parametrize("ending", ["txt", "json", "uai", "vrt"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("form", ["%s\r\n", "export SEAMLINE_TOKEN=%s\n", '{"classes":"%s"}', "# Ada's\n%s\n"])
def test_no_root_opens_a_file_with_a_token_anywhere_in_it(cluster, root, form, encoding, ending):
    (file := root / f"notes.{ending}").write_text(form % cluster.tokens["ada"], encoding)
    for order in ({"model": str(file)}, {"model": "mosaic:8x8", "reading": {"legend": str(file)}}):
        status, text = post(cluster, "bob", "check", {"key": "k", "reading": AS_SCORES} | order)
        assert status != 200 and cluster.tokens["ada"][-30:] not in text


def test_a_node_quotes_no_line_of_a_text_file(cluster, root):
    (file := root / "passwords.txt").write_text("# the archive\nopen-sesame\n" * 1000)
    status, text = post(cluster, "bob", "check", {"key": "k", "model": str(file), "reading": AS_SCORES})
    assert status != 200 and "open-sesame" not in text and "passwords.txt" in text


@pytest.mark.parametrize(
    "output, read",
    [
        ("a.tif", "a.tif"),
        ("a.tif", "*.tif"),
        ("a.tif", "link.tiff"),
        ("a.zarr", "a.zarr"),
        ("a.vrt", "a.vrt"),
        ("a.vrt", "a.vrt.pieces/*/*.tif"),
    ],
)
def test_a_published_map_is_an_input_only_for_those_who_see_its_job(cluster, root, tmp_path, output, read):
    (folder := root / tmp_path.name).mkdir()
    job = publish_for_ada(cluster, folder / output)
    (folder / "link.tiff").symlink_to(output)
    order = {"key": tmp_path.name, "model": str(folder / read), "reading": AS_SCORES}
    for route in ("check", "estimate", "jobs"):
        status, text = post(cluster, "bob", route, order)
        assert status != 200 and "not shared with you" in text
    assert post(cluster, "ada", "check", order)[0] == 200

    post(cluster, "ada", f"jobs/{job}/share", {"add": ["bob"]})
    assert post(cluster, "bob", "jobs", order)[0] == 200
    post(cluster, "ada", f"jobs/{job}/share", {"remove": ["bob"]})
    assert post(cluster, "bob", "jobs", order)[0] == 200, "a repeat finds its job"
    assert post(cluster, "bob", "jobs", order | {"key": "another"})[0] != 200


def labels_of_an_upload(cluster, out, *model):
    login = "--cluster", cluster.folder, "--token-file", cluster.folder / "bob"
    ended = jobs.run("label", *model, "-o", out, *login, timeout=rig.HANG_SECONDS)
    assert ended.returncode == 0 and "upload" in ended.stderr + ended.stdout, ended.stderr
    return np.load(out)


def test_whoever_can_read_anothers_map_with_their_own_rights_uploads_it(cluster, root, tmp_path):
    publish_for_ada(cluster, root / "pins.tif", "label")
    model = root / "scores.tiff", *rasters.LOGITS, "--pins", root / "pins.tif"
    assert np.array_equal(labels_of_an_upload(cluster, tmp_path / "out.npy", *model), jobs.label(*model).labels)


@pytest.mark.parametrize("model", ["*.tif", "list.txt"])
def test_a_mosaic_is_uploaded_if_any_of_its_files_lies_outside_the_roots(cluster, root, tmp_path, model):
    (folder := root / tmp_path.name).mkdir()
    scores = np.random.default_rng(1).normal(size=(2, 3, 32, 32)).astype("f4")
    rasters.write(folder / "a.tif", scores[0])
    rasters.write(tmp_path / "b.tif", scores[1], transform=rasters.TRANSFORM @ rasters.Affine.translation(32, 0))
    (folder / "b.tif").symlink_to(tmp_path / "b.tif")
    (folder / "list.txt").write_text(f"a.tif\n{tmp_path / 'b.tif'}\n")
    model = folder / model, *rasters.LOGITS
    assert np.array_equal(labels_of_an_upload(cluster, tmp_path / "out.npy", *model), jobs.label(*model).labels)


@pytest.mark.parametrize("is_shared", [pytest.param(True, id="control"), pytest.param(False, id="private")])
def test_published_weights_are_an_input_only_for_those_who_see_their_job(cluster, root, tmp_path, is_shared):
    truth, logits = rasters.speckled(1, 32, 32, 3, 8)
    (scene := root / tmp_path.name / "scenes/a").mkdir(parents=True)
    features = rasters.write(scene / "features.tif", logits)
    rasters.write(scene / "annotations.tif", truth)
    weights = root / tmp_path.name / "weights.json"
    adas = {"key": tmp_path.name, "goal": "learn", "model": str(scene.parent), "reading": {"scores": "logits"}}
    adas |= {"config": {"max_rounds": 5, "labels": 3}, "output": {"path": str(weights)}, "share": ["bob"] * is_shared}
    status, text = post(cluster, "ada", "jobs", adas)
    assert status == 200, text
    job = json.loads(text)["job"]
    rig.until(lambda: users.state(cluster, job) == "done", "Ada's weights")
    weights.chmod(0o600)

    bobs = {"key": tmp_path.name, "model": str(features), "reading": {"weights": str(weights)}}
    status, text = post(cluster, "bob", "jobs", bobs)
    assert (status == 200) == is_shared, text


@pytest.mark.parametrize("readers", [pytest.param([], id="control"), pytest.param(["bob"], id="next job shared")])
def test_a_kept_version_goes_by_its_own_job(cluster, root, tmp_path, readers):
    (folder := root / tmp_path.name).mkdir()
    publish_for_ada(cluster, out := folder / "map.tif")
    order = {"key": tmp_path.name, "goal": "marginals", "model": str(folder / "scores.tiff"), "share": readers}
    order |= {"reading": {"scores": "logits", "smoothing": 0.5}, "output": {"path": str(out)}}
    job = json.loads(post(cluster, "ada", "jobs", order)[1])["job"]
    rig.until(lambda: users.state(cluster, job) == "done", "Ada's second map")
    (kept,) = folder.glob(".seamline/map.tif/kept/1-*/map.tif")
    status, text = post(cluster, "bob", "jobs", {"key": tmp_path.name, "model": str(kept), "reading": AS_SCORES})
    assert status != 200 and "not shared with you" in text


@pytest.mark.parametrize("name", ["a.tif", "a.zarr", "a.vrt"])
@pytest.mark.parametrize("role", ["model", "pins", "guide", "previous", "legend", "weights"])
def test_no_error_describes_anothers_map(cluster, root, tmp_path, role, name):
    (folder := root / tmp_path.name).mkdir()
    publish_for_ada(cluster, out := folder / name)
    if role in ("legend", "weights") and out.is_dir():
        out /= ".zattrs"
    order = {"model": str(out), "reading": AS_SCORES | {"window": "0,0,99x99"}}
    if role != "model":
        order = {"model": "mosaic:8x8", "reading": {role: str(out)}}
    if role in ("guide", "previous", "weights"):
        order["model"] = str(rasters.write(folder / "own.tif", np.full((2, 40, 40), 0.5, "f4"), crs="EPSG:3857"))
        order["reading"] |= {"scores": "probabilities"}
    for route in ("check", "estimate", "jobs"):
        status, text = post(cluster, "ada", route, order | {"key": "k"})
        assert status != 200 and "not shared" not in text
        assert "not shared with you" in post(cluster, "bob", route, order | {"key": "k"})[1]


def test_no_error_quotes_a_pixel_of_anothers_map(cluster, root, tmp_path):
    (folder := root / tmp_path.name).mkdir()
    publish_for_ada(cluster, folder / "map.tif", "label")
    order = {"key": "k", "goal": "learn", "model": str(folder / "scores.tiff"), "config": {"labels": 2}}
    order |= {"reading": {"annotations": str(folder / "map.tif")}}
    assert "has the annotation 2" in post(cluster, "ada", "estimate", order)[1]
    assert "not shared with you" in post(cluster, "bob", "estimate", order)[1]


@pytest.mark.parametrize("name, first", [("a.tif", ".seamline/a.tif/kept/1-*/a.tif"), ("a.vrt", "*/*-1-*/*.tif")])
def test_an_earlier_version_stays_private_however_many_shared_ones_follow(cluster, root, tmp_path, name, first):
    def check(user, path):
        return post(cluster, user, "check", {"key": "k", "model": str(path), "reading": AS_SCORES})

    (folder := root / tmp_path.name).mkdir()
    private = publish_for_ada(cluster, out := folder / name)
    with out.open("ab") as edited:
        edited.write(b"\n")
    for number in range(3):
        order = {"key": f"{out} {number}", "goal": "marginals", "model": str(folder / "scores.tiff"), "share": ["bob"]}
        order |= {"reading": {"scores": "logits"}, "output": {"path": str(out), "overwrite": True}}
        job = json.loads(post(cluster, "ada", "jobs", order)[1])["job"]
        rig.until(lambda it=job: users.state(cluster, it) == "done", "Ada's next map")
        assert "not shared with you" in check("bob", *folder.glob(first))[1]
        assert check("bob", out)[0] == check("ada", *folder.glob(first))[0] == 200
    post(cluster, "ada", f"jobs/{private}/share", {"add": ["bob"]})
    assert check("bob", *folder.glob(first))[0] == 200


@pytest.mark.parametrize(("has_log", "ending"), [(True, "tif"), (False, "tif"), (False, "vrt"), (False, "zarr")])
def test_a_map_stays_private_without_its_log(cluster, root, tmp_path, has_log, ending):
    (folder := root / tmp_path.name).mkdir()
    publish_for_ada(cluster, out := folder / f"map.{ending}")
    if not has_log:
        shutil.rmtree(folder / ".seamline")
    status, text = post(cluster, "bob", "jobs", {"key": tmp_path.name, "model": str(out), "reading": AS_SCORES})
    assert status != 200 and "not shared with you" in text
    own = post(cluster, "ada", "check", {"key": tmp_path.name, "model": str(out), "reading": AS_SCORES})[1]
    assert "not shared with you" not in own


def test_a_shared_update_opens_only_the_pieces_that_it_shows(cluster, root, tmp_path):
    (folder := root / tmp_path.name).mkdir()
    (token := tmp_path / "ada").write_text(cluster.tokens["ada"])
    scores = rasters.write(folder / "scores.tif", rasters.speckled(1, 2, 66 * 8192, 2, 16)[1])
    login, out = ("--cluster", cluster.folder, "--token-file", token), folder / "map.vrt"

    def publish(pinned, *options):
        pins = rasters.write(folder / "pins.tif", np.full((2, 100), pinned, "u1"))
        words = scores, "--scores", "logits", "--pins", pins, "-o", out, *options
        rig.succeed("watch", rig.succeed("label", *words, "--detach", *login).strip(), *login)

    def is_open_to_bob(path):
        order = {"key": "k", "model": str(path), "reading": AS_SCORES}
        return "not shared with you" not in post(cluster, "bob", "check", order)[1]

    publish(1)
    (private,) = folder.glob("map.vrt.pieces/*/0-0.tif")
    inherited = private.with_name("0-8192.tif")
    assert not is_open_to_bob(inherited)
    publish(0, "--update", "--share", "bob")
    assert f"{inherited.parent.name}/{inherited.name}" in out.read_text()
    assert is_open_to_bob(out) and is_open_to_bob(inherited) and not is_open_to_bob(private)
    assert not any(is_open_to_bob(it) for it in folder.glob(f".seamline/*/originals/{private.parent.name}/0-0.tif"))
