"""The page tells the truth about an outage, a job's end, a series' dates, a login, and a country on 1,000 nodes."""

import gzip
import json
import re
import time
from pathlib import Path

import numpy as np
from playwright.sync_api import expect

import rasters
import rig
import users
from test_page import COLOURS, browser, log_in, painted, photograph  # noqa: F401

# The figures of one forecast, as a job is seen at several times, each after some more rounds with these gaps.
FORECASTS = """async (sights) => {
    const forecast = new (await import("./forecast.js")).Forecast();
    const job = {
        submitted: Date.now() / 1000, seconds: 0, state: "running", grid: {shape: {height: 2e6, width: 4e6}},
        settings: {tolerance: 0.001, max_rounds: 500},
    };
    return sights.map(([seconds, gaps, changes]) => {
        performance.now = () => 1000 * seconds;
        gaps.forEach((gap) => forecast.addRound({gap}));
        return forecast.figures(Object.assign(job, changes)).map((figure) => figure.join(": ")).join("; ");
    });
}"""


def test_an_outage_raises_a_doubt_and_then_shows_which_nodes_are_down(up, browser):  # noqa: F811
    cluster = up(4)
    lost = list(cluster.voters())[:2]
    serving = next(node["address"] for name, node in cluster.nodes().items() if name not in lost)
    log_in(browser, serving, cluster.token())
    expect(browser.locator("#summary")).to_contain_text("4 of 4 nodes are up")
    browser.route("**/v1/jobs", lambda unanswered: None)
    expect(browser.locator("#doubt")).to_contain_text("The cluster has not answered for")
    photograph(browser, "doubt")

    cluster.kill(*lost)
    expect(browser.locator("#summary")).to_contain_text("2 of 4 nodes are up, 2 down · no leader is in reach")
    expect(browser.locator("#machines tr:has(.down) td:first-child")).to_have_text(sorted(lost))
    photograph(browser, "outage")


def test_a_stopped_job_shows_how_long_it_ran_or_why_it_failed(up, browser):  # noqa: F811
    cluster = up(1)
    model = users.uploaded_grid("torn", [users.put_blob(cluster, cluster.token(), users.ONE_PIXEL[:-1])])
    failed = users.submit(cluster, cluster.token(), {"key": "torn", "model": model})
    rig.until(lambda: users.state(cluster, failed) == "failed", "the failure")
    large = users.submit(cluster, cluster.token(), {"key": "large", "model": "mosaic:40000x40000"})
    log_in(browser, cluster.addresses()[0], cluster.token())
    expect(browser.locator("#figures")).to_contain_text(re.compile(r"Time left\s*over"))
    expect(browser.locator("#rent")).to_contain_text("Solving")
    photograph(browser, "first-round")

    submitted = cluster.status(large)["submitted"]
    before = time.time() - submitted
    lasted = json.loads(cluster.call(cluster.addresses()[0], "POST", f"jobs/{large}/cancel")[1])["ended_after_seconds"]
    assert before <= lasted <= time.time() - submitted
    expect(browser.locator("#figures .cancelled")).to_be_visible()
    value, unit = re.search(r"Elapsed\s*([\d.]+) (s|min)", browser.locator("#figures").inner_text()).groups()
    assert abs(float(value) * (60 if unit == "min" else 1) - lasted) <= 0.05 * lasted

    browser.set_viewport_size({"width": 1500, "height": 200})
    browser.get_by_role("link", name=failed[:8]).click()
    expect(browser.locator("#reason")).to_have_text(cluster.status(failed)["reason"])
    expect(browser.locator("#title")).to_be_in_viewport()
    expect(browser.locator("#map")).to_be_hidden()
    browser.get_by_label("Search the jobs").fill("no such words")
    expect(browser.locator("#no-jobs")).to_have_text("No job matches.")


def test_another_node_offers_a_login_and_a_logout_holds_though_the_node_is_down(up, browser, endless):  # noqa: F811
    cluster = up(3)
    first, second = cluster.addresses()[:2]
    (name,) = (name for name, node in cluster.nodes().items() if node["address"] == second)
    cluster.ask("label", *endless, "--max-rounds", 10**6, "--patience", 10**6, "--detach")
    log_in(browser, first, cluster.token())
    expect(browser.locator("#cancel")).to_be_visible()

    browser.goto(f"http://{second}/")
    expect(browser.locator("#figures")).to_contain_text("Until the limit of 1,000,000 rounds")
    assert browser.locator("#only-looking").is_visible() and not browser.locator("#cancel").is_visible()
    photograph(browser, "only-looking")
    browser.get_by_label("Your token").fill(cluster.token())
    browser.get_by_role("button", name="Log in").click()
    expect(browser.locator("#cancel")).to_be_visible()

    cluster.kill(name)
    browser.get_by_role("button", name="Log out").click()
    expect(browser.locator("body")).to_contain_text("You are logged out")
    assert "endless" not in browser.content()
    browser.goto(f"http://{first}/")
    expect(browser.get_by_label("Your token")).to_be_visible()
    assert not browser.locator("#cluster").is_visible() and browser.context.cookies() == []


def test_each_date_of_a_series_has_its_map_its_image_and_its_download(up, browser, in_a_new_folder):  # noqa: F811
    cluster, dates, names = up(1), ["2021", "June & July"], ["roof", "grass", "water", "sand"]
    classes = [{"name": name, "color": "#" + bytes(colour).hex()} for name, colour in zip(names, COLOURS, strict=True)]
    Path("legend.json").write_text(json.dumps({"classes": classes}))
    images = np.random.default_rng(1).integers(0, 256, (2, 3, 200, 200), np.uint8)
    for place, date in enumerate(dates):
        logits = rasters.speckled(place, 200, 200, classes=4)[1]
        logits[place, 80:120, 80:120] += 20
        rasters.write(f"{date}.tif", logits, photometric="minisblack")
        rasters.write(f"image-{date}.tif", images[place])
    order = "--scores", "logits", "--legend", "legend.json", "--guide", "image-{date}.tif", "-o", "map-{date}.tif"
    job = cluster.ask("label", *(f"{date}.tif" for date in dates), *order)[0]["job"]

    def shows(picture):
        return any((canvas[:200, :200, :3] == picture).all() for canvas in painted(browser))

    log_in(browser, cluster.addresses()[0], cluster.token())
    expect(browser.locator("#date option")).to_have_text(dates)
    browser.get_by_label("The image under it").check()
    for place, date in enumerate(dates):
        labels = rasters.read(f"map-{date}.tif")
        browser.locator("#date").select_option(date)
        for picture in np.array(COLOURS)[labels], np.moveaxis(images[place], 0, 2):
            rig.until(lambda picture=picture: shows(picture), f"a picture of {date}")
        browser.locator("#map").hover()
        expect(browser.locator("#place")).to_have_text(re.compile(rf"^{names[place]}Row [\s\S]*EPSG:\d+$"))
        with browser.expect_download() as download:
            browser.get_by_role("button", name="Download the labels in view").click()
        assert np.array_equal(rasters.read(download.value.path()), labels)
    photograph(browser, "series")

    def ask(query):
        return cluster.call(cluster.addresses()[0], "GET", f"jobs/{job}/map.tif?{query}")

    plain, packed = ask("date=2021")[1], ask("date=2021&gzip=true")[1]
    assert gzip.decompress(packed) == plain and len(packed) < len(plain) / 5
    assert ask("date=2020")[0].status == 400


def test_the_page_stays_short_and_foretells_the_end_of_a_country_on_a_thousand_nodes(up, browser):  # noqa: F811
    cluster = up(1)
    (member,), (sample,) = cluster.get("nodes"), rig.until(lambda: cluster.get("resources"), "a survey")
    places = [{"name": f"n{number}", "address": f"n{number}:1"} for number in range(1000)]
    members = [member | place | {"leader": at == 0, "up": at != 900, "threads": 8} for at, place in enumerate(places)]
    sample |= {"thread_seconds": {"computing": 2700, "input": 900, "disk": 0}}
    samples = [sample | place for at, place in enumerate(places) if at not in (900, 950)]
    browser.route("**/v1/nodes", lambda route: route.fulfill(json=members))
    browser.route("**/v1/resources", lambda route: route.fulfill(json=samples))
    log_in(browser, cluster.addresses()[0], cluster.token())
    expect(browser.locator("#summary")).to_contain_text("998 of 1,000 nodes are up, 1 down, 1 silent")
    names = browser.locator("#machines td:first-child")
    assert names.count() == 50 and names.all_inner_texts()[:4] == ["n900", "n950", "n0", "n1"]
    rent = browser.locator("#rent p, #rent li")
    expect(rent).to_have_text(["Since the 998 nodes started: 998 core-hours", "Solving 75%", "Waiting for input 25%"])
    samples[0] = samples[0] | {"up_seconds": sample["up_seconds"] / 2, "thread_seconds": {"disk": 3600}}
    expect(rent).to_contain_text(["1 core-hours", "Waiting for the disk 100%", "999 core-hours", "Solving 75%"])
    photograph(browser, "country")
    browser.get_by_label("Search the machines").fill("n777")
    expect(names).to_have_text(["n777"])

    sights = [
        (0, [], {"saved_round": 0, "progress": 0.01}),
        (5, [], {"progress": 0.1}),
        (10, [], {"progress": 0.11}),
        (30, [], {"progress": 0.119}),
        (2500, [0.016], {"saved_round": 1, "progress": 0}),
        (2520, [0.008, 0.004], {"saved_round": 3}),
        (2530, [], {"state": "paused"}),
        (2600, [], {"state": "publishing", "output": {"progress": 0.1}}),
        (2620, [], {"output": {"progress": 0.4}}),
    ]
    assert browser.evaluate(FORECASTS, sights) == [
        *[""] * 3,
        "Throughput: 4,000 Mpx/s; Time left: over 32.6 min: Left of round 1. More rounds may follow",
        "",
        "A round: 10 s; Time left: about 40 s: Until about round 7",
        "",
        "",
        "Time left: about 40 s",
    ]
