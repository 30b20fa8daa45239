"""The page cancels only the job that its user has chosen, and only when they have said so."""

from playwright.sync_api import expect

import users
from test_page import browser, log_in  # noqa: F401

ENDLESS = "--max-rounds", 10**6, "--patience", 10**6, "--detach"


def test_a_second_click_does_not_answer_the_question_that_the_first_has_opened(up, browser, endless):  # noqa: F811
    cluster = up(1)
    job = cluster.ask("label", *endless, *ENDLESS)[0]["job"]
    log_in(browser, cluster.addresses()[0], cluster.token())
    button, question = browser.get_by_role("button", name="Cancel the job"), browser.locator("#cancelling")
    expect(browser.locator("#download")).to_be_visible()
    for width in (1500, 380):
        browser.set_viewport_size({"width": width, "height": 900})
        for share in (0.05, 0.5, 0.95):
            button.hover()
            box = button.bounding_box()
            for _ in range(2):
                browser.mouse.click(box["x"] + share * box["width"], box["y"] + box["height"] / 2)
            expect(question).to_contain_text(f"Cancel job {job[:8]} of operator?")
            browser.get_by_role("button", name="No", exact=True).click()
    button.press("Enter")
    browser.keyboard.press("Enter")
    expect(question).to_be_hidden()
    assert users.state(cluster, job) == "running"


def test_a_job_stays_on_show_when_it_ends_and_when_another_comes(up, browser, endless):  # noqa: F811
    cluster = up(1)
    first = cluster.ask("label", *endless, *ENDLESS, "--name", "first")[0]["job"]
    log_in(browser, cluster.addresses()[0], cluster.token())
    expect(browser.locator("#title")).to_have_text("first")
    browser.get_by_label("Show jobs that are").select_option("At work")
    second = cluster.ask("label", *endless, *ENDLESS, "--name", "second")[0]["job"]
    browser.get_by_role("button", name="Cancel the job").click()
    browser.get_by_role("button", name="Yes, cancel it").click()
    expect(browser.locator("#jobs b")).to_have_text(["second"])
    assert browser.locator("#title").inner_text() == "first" and not browser.locator("#cancel").is_visible()
    assert [users.state(cluster, job) for job in (first, second)] == ["cancelled", "running"]

    cluster.ask("forget", first)
    expect(browser.locator("#absent")).to_contain_text(f"You can see no job {first}")
    assert not browser.locator("#job").is_visible()


def test_a_link_shows_its_own_job_or_none(up, browser):  # noqa: F811
    cluster = up(1)
    ada, bob = (users.add(cluster, name) for name in ("ada", "bob"))
    older, _, hidden = (
        users.submit(cluster, token, {"key": name, "name": name, "model": "mosaic:64x64"})
        for name, token in (("older", ada), ("newer", ada), ("hidden", bob))
    )
    log_in(browser, cluster.addresses()[0], ada)
    expect(browser.locator("#jobs .converged")).to_have_count(2)
    for unknown in (hidden, hidden[:8], older[:1], "nonsense"):
        browser.goto(f"http://{cluster.addresses()[0]}/#{older[:8]}")
        expect(browser.locator("#job")).to_be_visible()
        assert browser.locator("#title").inner_text() == "older"
        browser.goto(f"http://{cluster.addresses()[0]}/#{unknown}")
        expect(browser.locator("#absent")).to_contain_text(f"You can see no job {unknown}.")
        assert not browser.locator("#job").is_visible()
