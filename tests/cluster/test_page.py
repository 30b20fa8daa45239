"""The live page in a real browser, and the metrics and logs, against a running cluster."""
import json
import os
import re
import shutil
import urllib.error
import urllib.request

import numpy as np
import pytest
from playwright.sync_api import expect, sync_playwright
from prometheus_client.openmetrics.parser import text_string_to_metric_families

import jobs
import rasters
import rig
import users

COLOURS = [(200, 30, 30), (30, 160, 60), (20, 60, 220), (240, 220, 40)]
NAMES = ["roof", "<img src=x onerror=alert(1)>", "water", "sand"]

# The dots of each of the map's canvases that is on show.
PAINTED = """() => [...document.querySelectorAll('#map canvas.leaflet-tile-loaded')]
    .map(canvas => [...canvas.getContext('2d').getImageData(0, 0, 256, 256).data])"""


@pytest.fixture
def browser():
    """A page that fails the test if its scripts throw, or if it reaches beyond the node."""
    program = shutil.which("chromium") or pytest.skip("needs chromium on PATH")
    expect.set_options(timeout=1000 * rig.HANG_SECONDS)
    with sync_playwright() as playwright:
        page, trouble = playwright.chromium.launch(executable_path=program).new_page(viewport={"width": 1500, "height": 900}), []
        page.on("pageerror", trouble.append)
        page.on("dialog", trouble.append)
        page.on("request", lambda request: request.url.startswith("http://127.") or trouble.append(request.url))
        yield page
    assert not trouble


def log_in(page, address, token):
    page.goto(f"http://{address}/")
    page.get_by_label("Your token").fill(token)
    page.get_by_role("button", name="Log in").click()


def photograph(page, name):
    # Off by default, since no check reads the pictures. Set it to look at the page. No journal entry covers it.
    if folder := os.environ.get("SEAMLINE_TEST_SCREENSHOTS"):
        page.screenshot(path=f"{folder}/{name}.png")


def painted(page):
    return [np.array(canvas).reshape(256, 256, 4) for canvas in page.evaluate(PAINTED)]


def sketch(cluster, job, **query):
    round = json.loads(cluster.call(cluster.addresses()[0], "GET", f"jobs/{job}/map")[1])["round"]
    path = f"jobs/{job}/rounds/{round}/sketch?" + "&".join(f"{key}={value}" for key, value in query.items())
    return np.frombuffer(cluster.call(cluster.addresses()[1], "GET", path)[1], np.uint8).reshape(256, 256)


def test_the_page_shows_a_job_its_map_and_the_machines(up, browser, tmp_path):
    cluster = up(4)
    model, legend = rig.write_frustrated(tmp_path, 200, seed=1), tmp_path / "legend.json"
    legend.write_text(json.dumps({"classes": [{"name": n, "color": "#%02x%02x%02x" % c} for n, c in zip(NAMES, COLOURS)]}))
    client = cluster.follow(model, "--legend", legend, "--tile", 50, "--max-rounds", 7)
    job = client.job()

    log_in(browser, cluster.addresses()[1], "wrong")
    expect(browser.locator("#refusal")).to_contain_text("not a token")
    expect(browser.locator("#cluster")).to_be_hidden()
    log_in(browser, cluster.addresses()[2], cluster.token())
    expect(browser.locator("#figures")).to_contain_text(f"{job.done['bound']:,}")
    expect(browser.locator("#jobs .round_limit")).to_have_count(1)
    expect(browser.locator("#legend li")).to_have_text(NAMES)
    expect(browser.locator("#machines .up, #machines .leader")).to_have_count(4)
    expect(browser.locator("#charts .u-label")).to_have_text(["round", "bound", "score", "round", "gap"])
    assert cluster.token() not in browser.content()
    browser.locator("#log summary").click()
    expect(browser.locator("#log-lines")).to_contain_text("submitted")

    browser.locator("#charts .u-over").first.hover(position={"x": 1, "y": 50})
    expect(browser.locator("#charts .u-value").nth(2)).to_have_text(f"{job.rounds[0]['score']:,}")

    (canvas,) = rig.until(lambda: painted(browser), "the map")
    assert (canvas[:200, :200, :3] == np.array(COLOURS)[job.labels]).all() and not canvas[200:, :, 3].any()
    browser.get_by_label("Where the gap is").check()
    rig.until(lambda: any(tuple(it[0, 0, :3]) not in COLOURS for it in painted(browser)), "the layer of the gap")
    photograph(browser, "gap")


def test_another_users_text_is_only_text_on_the_page(up, browser, tmp_path):
    """S22 and S18, in a browser: every text that a job's owner chooses, and the end of a revoked viewer's session."""
    cluster, markup = up(1, "--allow-write", tmp_path), "<img id=planted src=x onerror=alert(1)>"
    owner = users.add(cluster, "owner")
    for content, ending in ((users.ONE_PIXEL[:-1], "failed"), (users.ONE_PIXEL, "done")):
        model = users.uploaded_grid(markup, [users.put_blob(cluster, owner, content)])
        request = {"key": markup + ending, "name": markup, "model": model, "output": {"path": f"{tmp_path}/{markup}.npy"}}
        job = users.submit(cluster, owner, request)
        rig.until(lambda: users.state(cluster, job) == ending, "the job's end")
    log_in(browser, cluster.addresses()[0], users.add(cluster, "leaver", "--role", "viewer"))
    expect(browser.locator("#jobs")).to_contain_text(markup)
    browser.locator("#log summary").click()
    for job in cluster.ask("jobs"):
        browser.get_by_role("link", name=job["job"][:8]).click()
        expect(browser.locator("#log-lines")).to_contain_text(job["job"])
        expect(browser.locator("#log-lines")).to_contain_text(markup)
        expect(browser.locator("#planted")).to_have_count(0)
    users.revoke(cluster, "leaver")
    expect(browser.get_by_label("Your token")).to_be_visible()
    expect(browser.locator("#cluster")).to_be_hidden()


def test_the_guide_is_shown_under_the_map_to_those_who_may_open_a_model(up, browser, tmp_path):
    cluster = up(3)
    draw = np.random.default_rng(4)
    image = draw.integers(0, 256, (3, 300, 700), np.uint8)
    scores = rasters.write(tmp_path / "scores.tif", draw.normal(size=(4, 300, 700)).astype(np.float32))

    def label(guide, *words):
        return cluster.ask("label", scores, "--scores", "logits", "--guide", guide, "--max-rounds", 1, "-o", tmp_path / "x.npy", "--overwrite", *words)[0]["job"]

    def ask(job, query, token=cluster.token()):
        return cluster.call(cluster.addresses()[0], "GET", f"jobs/{job}/guide?{query}", headers={"Authorization": f"Bearer {token}"})

    def dots(job, query):
        return np.moveaxis(np.frombuffer(ask(job, query)[1], np.uint8).reshape(256, 256, 4), 2, 0)

    deep = label(rasters.write(tmp_path / "deep.tif", 1000 + 20 * image[:1].astype(np.uint16)))
    assert np.abs(dots(deep, "top=0&left=256&step=1")[:3].astype(int) - image[0, :256, 256:512]).max() < 10
    guide = rasters.write(tmp_path / "guide.tif", image)
    assert ask(label(guide, "--upload"), "top=0&left=0&step=1")[0].status == 404
    job = label(guide, "--window", "50,70,200x600")
    far = dots(job, "top=0&left=0&step=4")
    assert (far[:3, :50, :150] == image[:, 50:250:4, 70:670:4]).all() and (far[3] == 255).sum() == 50 * 150
    assert not dots(job, f"top={2**64 - 1}&left=0&step=16").any() and ask(job, "top=0&left=0&step=32")[0].status == 400
    viewer = rig.succeed("user", "add", "eve", "--role", "viewer", "--cluster", cluster.folder).strip()
    assert ask(job, "top=0&left=0&step=1", viewer)[0].status == 403

    log_in(browser, cluster.addresses()[1], cluster.token())
    browser.locator(f"#jobs a[href$='{job}']").click()
    expect(browser.locator("#shown")).to_contain_text("Round 1, 200 × 600")
    browser.get_by_label("The image under it").check()
    corner = np.moveaxis(image[:, 50:250, 70:326], 0, 2)
    rig.until(lambda: any((canvas[:200, :, :3] == corner).all() for canvas in painted(browser)), "the image")
    expect(browser.get_by_label("Opacity of the labels")).to_be_visible()


def test_a_large_job_is_watched_in_its_first_round_and_cancelled_by_its_owner(up, browser):
    cluster = up(3)
    tokens = {name: rig.succeed("user", "add", name, "--cluster", cluster.folder).strip() for name in ("ada", "ben")}

    def submit(user, name, model):
        request = {"key": name, "name": name, "model": model}
        answer = cluster.call(cluster.addresses()[0], "POST", "jobs", request, {"Authorization": f"Bearer {tokens[user]}"})
        return json.loads(answer[1])["job"]

    small = submit("ben", "corner", "mosaic:300x200")
    rig.succeed("watch", small, "--cluster", cluster.folder)
    cluster.ask("share", small, "ada")
    large = submit("ada", "county", "mosaic:20000x20000")
    log_in(browser, cluster.addresses()[1], tokens["ada"])
    expect(browser.locator("#title")).to_have_text("county")
    expect(browser.locator("#figures")).to_contain_text("Left of round 1")
    expect(browser.locator("#figures")).to_contain_text("Mpx/s")
    expect(browser.locator("#map img.tiles")).to_be_visible()
    expect(browser.locator("#machines meter")).to_have_count(6)
    assert not painted(browser) and cluster.status(large)["saved_round"] == 0
    progress = json.loads(cluster.call(cluster.addresses()[2], "GET", f"jobs/{large}/progress")[1])
    cells = "".join(progress["picture"])
    assert 0 < progress["done"] == cells.count("d") < len(cells) == cluster.status(large)["tiles"]

    browser.get_by_role("button", name="Cancel the job").click()
    browser.get_by_role("button", name="Yes, cancel it").click()
    expect(browser.locator("#jobs .cancelled")).to_have_count(1)
    browser.get_by_label("Mine").check()
    expect(browser.locator("#jobs b")).to_have_text(["county"])
    browser.get_by_label("Mine").uncheck()
    browser.get_by_label("Search the jobs").fill("BEN")
    expect(browser.locator("#jobs b")).to_have_text(["corner"])
    rig.until(lambda: painted(browser), "the small job's map")
    with browser.expect_download() as download:
        browser.get_by_role("button", name="Download the labels in view").click()
    assert np.array_equal(rasters.read(download.value.path()), jobs.label("mosaic:300x200").labels)
    browser.locator("#map").hover()
    expect(browser.locator("#place")).to_have_text(re.compile(r"Row 1(49|50)\s+Column (99|100)"))
    expect(browser.get_by_label("Address for QGIS")).to_have_value(re.compile(r"http://.*/v1/jobs/\w+/map.tif"))
    box = browser.locator("#map").bounding_box()
    assert box["width"] * box["height"] > 1500 * 900 / 2


def test_a_sketch_has_the_labels_at_any_scale_and_the_gap_where_it_is(up, tmp_path):
    cluster, model = up(3), rig.write_frustrated(tmp_path, 640, seed=1)
    for name in ("right", "down"):
        strengths = np.load(model / f"{name}.npy")
        strengths[:, :319] = 0
        np.save(model / f"{name}.npy", strengths)
    client = cluster.follow(model, "--tile", 32, "--max-rounds", 2)
    labels = client.job().labels
    assert (sketch(cluster, client.id(), layer="labels", top=7, left=100, step=2) == labels[7::2, 100::2][:256, :256]).all()
    afar = sketch(cluster, client.id(), layer="labels", top=0, left=0, step=8)
    assert (afar[:80:8, :80:8] == labels[32::64, 32::64]).all() and (afar[80:] == 255).all()
    gap = sketch(cluster, client.id(), layer="gap", top=0, left=0, step=4)[:160, :160]
    assert (gap[:, :72] == 0).all() and (gap[:, 80:] > 0).all() and np.median(gap[:, 80:]) > 127


def test_a_pause_and_a_straggler_cannot_be_missed(up, browser, endless):
    cluster = up(4)
    client = cluster.follow(*endless, "--max-rounds", 10**6, "--patience", 10**6)
    client.advance()
    leader, workers = cluster.leader(), cluster.workers()
    address = cluster.nodes()[leader]["address"]
    log_in(browser, address, cluster.token())
    expect(browser.locator("#jobs .running")).to_have_count(1)
    expect(browser.locator("#alarm")).to_be_hidden()

    def stragglers():
        response, body = cluster.call(address, "GET", "usage")
        return {node["address"] for node in json.loads(body) if node["straggling"]} if response.status == 200 else set()

    def is_seen_straggling(name, at):
        """It is frozen again and again, since it straggles only until it is taken for dead."""
        cluster.freeze(name)
        rig.until(lambda: at in stragglers() or name not in up_by_leader(), "a verdict")
        seen = at in stragglers()
        cluster.thaw(name)
        rig.until(lambda: name in up_by_leader(), "its return")
        return seen

    def up_by_leader():
        return [node["name"] for node in json.loads(cluster.call(address, "GET", "nodes")[1]) if node["up"]]

    slow = cluster.nodes()[workers[0]]["address"]
    rig.until(lambda: is_seen_straggling(workers[0], slow), "a straggler")

    cluster.kill(*workers[:2])
    expect(browser.locator("#alarm")).to_contain_text("Paused: ")
    expect(browser.locator("#jobs small")).not_to_be_empty()
    photograph(browser, "paused")
    cluster.start(*workers[:2])
    expect(browser.locator("#alarm")).to_be_hidden()


def test_metrics_need_a_token_and_logs_are_json(up, endless, monkeypatch):
    monkeypatch.setenv("SEAMLINE_LOG_JSON", "1")
    cluster = up(3)
    client = cluster.follow(*endless)
    client.advance()

    def scrape(address, token):
        request = urllib.request.Request(f"http://{address}/metrics", headers={"Authorization": f"Bearer {token}"})
        text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read().decode()
        return [sample for family in text_string_to_metric_families(text) for sample in family.samples]

    with pytest.raises(urllib.error.HTTPError, match="401"):
        scrape(cluster.addresses()[0], "wrong")

    def whole():
        samples = [sample for address in cluster.addresses() for sample in scrape(address, cluster.token())]
        return samples if any(sample.name == "seamline_jobs" for sample in samples) else None

    samples = rig.until(whole, "the leader's figures")

    def total(name, **labels):
        return sum(it.value for it in samples if it.name == f"seamline_{name}" and labels.items() <= it.labels.items())

    assert total("leader") == total("jobs") == 1 and total("sent_bytes_total") > 0
    assert total("workers_wanted") >= 1
    assert total("job_saved_round", id=client.id()) >= 1 and total("node_shards") == cluster.status(client.id())["shards"]
    lines = [json.loads(line) for log in cluster.folder.glob("logs/*.log") for line in log.read_text().splitlines()]
    assert any(line["message"] == "submitted" and (line["job"], line["user"]) == (client.id(), "operator") for line in lines)
