"""The page in several tabs, for one user after another, and for a job without a map of its own."""

import numpy as np
import pytest
from playwright.sync_api import expect

import jobs
import rasters
import users
from test_page import browser, log_in  # noqa: F401


@pytest.fixture
def window(browser):  # noqa: F811
    """Its tabs share their cookies and connections."""
    return browser.context.browser.new_context()


def test_a_new_login_shows_nothing_of_the_last_users(up, window):
    cluster, page = up(3), window.new_page()
    ada, bob, eve = (users.add(cluster, name) for name in ("ada", "bob", "eve"))
    for name, token in ("ada", ada), ("bob", bob):
        users.submit(cluster, token, {"key": "k", "name": f"plan-of-{name}", "model": "mosaic:64x64"})
    log_in(page, cluster.addresses()[0], ada)
    expect(page.locator("#title")).to_have_text("plan-of-ada")
    users.revoke(cluster, "ada")
    expect(page.locator("#login")).to_be_visible()
    assert "plan-of-ada" not in page.content()

    log_in(page, cluster.addresses()[0], bob)
    expect(page.locator("#title")).to_have_text("plan-of-bob")
    window.request.post(f"http://{cluster.addresses()[1]}/v1/session", headers={"Authorization": f"Bearer {eve}"})
    expect(page.locator("#title")).to_be_empty(timeout=30_000)
    expect(page.locator("#machines")).to_be_visible()


def test_a_login_at_another_port_leaves_the_first_tab_able_to_cancel(up, window, endless):
    cluster, page = up(3), window.new_page()
    cluster.ask("label", *endless, "--detach")
    log_in(page, cluster.addresses()[0], cluster.token())
    page.get_by_role("button", name="Cancel the job").click()
    (first,) = window.cookies()
    page.wait_for_timeout(1100)
    window.request.post(
        f"http://{cluster.addresses()[1]}/v1/session", headers={"Authorization": f"Bearer {cluster.token()}"}
    )
    (second,) = window.cookies()
    assert first["value"] != second["value"]
    with page.expect_response("**/cancel") as answer:
        page.get_by_role("button", name="Yes, cancel it").click()
    assert answer.value.ok
    cookie_alone = {"Seamline-CSRF": second["value"]}
    assert window.request.post(answer.value.url, headers=cookie_alone).status == 403
    csrf_alone = {"Cookie": f"{second['name']}={answer.value.request.headers['seamline-csrf']}"}
    assert cluster.call(cluster.addresses()[0], "GET", "session", headers=csrf_alone)[0].status == 401


def test_the_page_follows_a_job_in_more_tabs_than_a_browser_has_connections(up, window, endless):
    cluster = up(1)
    job = cluster.ask("label", *endless, "--max-rounds", 10**6, "--patience", 10**6, "--detach")[0]["job"]
    for number in range(7):
        page = window.new_page()
        page.goto(window.pages[0].url) if number else log_in(page, cluster.addresses()[0], cluster.token())
        expect(page.locator("#charts .u-over").first).to_be_visible(timeout=60_000)
    users.add(cluster, "ada")
    cluster.ask("share", job, "ada")
    for page in window.pages:
        expect(page.locator("#about")).to_contain_text("shared with ada", timeout=60_000)
    assert users.state(cluster, job) == "running"


def test_the_page_offers_only_what_it_has_of_an_update(up, browser, tmp_path):  # noqa: F811
    cluster = up(1)
    truth, logits = rasters.speckled(1, 64, 64, 5, 8)
    command = (
        "label",
        rasters.write(tmp_path / "scores.tif", logits),
        *rasters.LOGITS,
        "--tile",
        16,
        "-o",
        tmp_path / "map.tif",
    )
    jobs.succeed(*command)
    pins = np.full_like(truth, 255)
    pins[3, 3] = (truth[3, 3] + 1) % 5
    job = cluster.ask(*command, "--pins", rasters.write(tmp_path / "pins.tif", pins), "--update")[0]["job"]

    log_in(browser, cluster.addresses()[0], cluster.token())
    expect(browser.locator("#about")).to_contain_text(job)
    assert all(words in browser.locator("#about").text_content() for words in ("tile 16", "This is an update"))
    assert not any(browser.locator(part).is_visible() for part in ("#map", "#download", "#address"))
    for route in ("map.tif", "labels"):
        assert b"is an update" in cluster.call(cluster.addresses()[0], "GET", f"jobs/{job}/{route}")[1]
