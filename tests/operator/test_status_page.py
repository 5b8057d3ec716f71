"""The status page in headless Chromium. Set SCREENSHOT_DIRECTORY to keep an image of each test's last state."""

import csv
import os
import re
import shutil
import signal
import threading
import urllib.error
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect, sync_playwright

from conftest import REPOSITORY, TIMEOUT_SECONDS, Agent, StartAgent

MARKUP = "<img src=x onerror=alert(1)>"
expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


@pytest.fixture
def page(request: pytest.FixtureRequest) -> Iterator[Page]:
    """A page that fails the test on an uncaught exception, a policy violation or a request to another host."""
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--disable-quic"])
        page = browser.new_page(viewport={"width": 1440, "height": 900})
        errors: list[str] = []
        urls: list[str] = []
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda message: errors.append(message.text) if "Security Policy" in message.text else None)
        page.on("request", lambda sent: urls.append(sent.url))
        yield page
        if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
            page.screenshot(path=Path(directory) / f"{request.node.name}.png", full_page=True)
        assert errors == []
        assert [url for url in urls if not url.startswith("http://127.0.0.1:")] == []


def put_instances(agent: Agent, apps_by_id: dict[str, str], state: str = "running") -> None:
    row = {"op": "upsert", "address": "[fdaa:1111:2222:3333:4444:5555:6666:7777]:8080", "state": state}
    changes = [row | {"id": instance_id, "app": app} for instance_id, app in apps_by_id.items()]
    agent.fetch_text("v1/transactions", "POST", {"changes": changes})


def start_peer(start_agent: StartAgent, founder: Agent, node: str) -> Agent:
    peer = start_agent(node, "--join", founder.status["gossip_address"])
    peer.run_cli("status", "--wait", str(TIMEOUT_SECONDS))
    return peer


@contextmanager
def write_continuously(agent: Agent, apps_by_id: dict[str, str]) -> Iterator[None]:
    stop_event = threading.Event()

    def write_until_stopped() -> None:
        while not stop_event.wait(0.05):
            put_instances(agent, apps_by_id, "starting")
            put_instances(agent, apps_by_id, "running")

    thread = threading.Thread(target=write_until_stopped)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def test_page_follows_writes_and_deaths(page: Page, agent: Agent, start_agent: StartAgent) -> None:
    peer = start_peer(start_agent, agent, "syd-1")
    peer.run_cli("put", "web-1", "--app", "web", "--address", "10.0.0.1:80")
    agent.run_cli("put", "db-1", "--app", "db", "--address", "10.0.0.2:80")
    page.goto(agent.get_url())
    expect(page.locator("#state")).to_have_text("ready")
    expect(page.locator("#regions tbody th")).to_have_text(["nrt", "syd"])
    expect(page.locator("#apps button")).to_have_count(2)

    page.get_by_label("Search apps").fill("WE")
    expect(page.locator("#apps button")).to_have_text(["web1/1"])
    page.locator("#apps button").click()
    expect(page.locator("#instances tbody td").first).to_have_text("web-1web on syd-1 at 10.0.0.1:80")
    expect(page.locator("#instances .verdict")).to_have_text(["routable"])

    kill_time = datetime.now(UTC).replace(microsecond=0)
    peer.process.kill()
    expect(page.locator("#dead-count")).to_have_text("1")
    expect(page.locator("#servers tbody tr").first).to_contain_text(re.compile("syd-1.*dead"))
    expect(page.locator("#instances .verdict")).to_have_text(["dead"])
    expect(page.locator("#instances .reason")).to_contain_text("the owner syd-1 is dead")
    death_text = page.locator("#servers .status .note").inner_text()
    assert (
        kill_time
        <= datetime.strptime(death_text, "since %Y-%m-%d %H:%M:%S UTC").replace(tzinfo=UTC)
        <= datetime.now(UTC)
    )
    expect(page.locator("#state")).to_have_text("isolated")

    agent.process.kill()
    expect(page.locator("#state")).to_have_text("unreachable")


def test_top_lists_name_the_busiest_owner_and_app(page: Page, agent: Agent, start_agent: StartAgent) -> None:
    peer = start_peer(start_agent, agent, "syd-1")
    page.goto(agent.get_url())
    expect(page.locator("#top-note")).to_have_text("none in the last 2 s")
    with (
        write_continuously(peer, {f"runner-{index}": "runner" for index in range(50)}),
        write_continuously(agent, {"db-1": "db"}),
    ):
        expect(page.locator("#top-owners button")).to_have_text(["syd-1", "nrt-1"])
        expect(page.locator("#top-apps button")).to_have_text(["runner", "db"])
        page.locator("#top-apps").get_by_role("button", name="runner").click()
        expect(page.locator("#app-title")).to_contain_text("app runner:")
        page.locator("#top-owners").get_by_role("button", name="syd-1").click()
        expect(page.locator("#servers tbody td:first-child")).to_have_text(["syd-1"])


def test_history_names_who_deleted_an_app(page: Page, agent: Agent, start_agent: StartAgent) -> None:
    peer = start_peer(start_agent, agent, "syd-1")
    page.goto(agent.get_url())
    expect(page.locator("#history-note")).to_have_text("of all apps, none recorded")
    put_instances(agent, {"db-1": "db"})
    peer.run_cli("put", "web-1", "--app", "web", "--address", "10.0.0.1:80", "--wait")
    peer.run_cli("stop", "web-1", "--actor", "deploy/v1", "--wait")
    peer.run_cli("delete", "web-1", "--actor", MARKUP)
    rows = page.locator("#history tbody tr")
    expect(rows.locator("td:first-child")).to_have_text(["web-1", "web-1", "web-1", "db-1"])
    rows.get_by_role("button", name="db").click()
    expect(rows).to_have_count(1)

    search = page.get_by_label("Search apps")
    for text, subject in [("web-1", "instance web-1"), ("web", "app web")]:
        search.fill(text)
        search.press("Enter")
        expect(page.locator("#history-note")).to_have_text(f"of {subject}, newest first")
        expect(rows.locator("td:nth-child(4)")).to_have_text([MARKUP, "deploy/v1", "–"])
        expect(rows.locator("td:last-child")).to_have_text(
            ["deleted, was stopped at 10.0.0.1:80", "state running → stopped", "created, running at 10.0.0.1:80"]
        )


def test_search_opens_an_exact_match_and_survives_a_reload(page: Page, agent: Agent) -> None:
    put_instances(agent, {f"i{index}": f"a{index}-web" for index in range(20)} | {"148e21d3": "web"})
    page.goto(agent.get_url())
    search = page.get_by_label("Search apps")
    for text, title in [("web", "app web: 1 of 1 routable"), ("148E21D3", "instance 148e21d3: 1 of 1 routable")]:
        search.fill(text)
        search.press("Enter")
        expect(page.locator("#app-title")).to_have_text(title)
        page.reload()
        expect(search).to_have_value(text)
        expect(page.locator("#app-title")).to_have_text(title)
        expect(page.locator("#apps button").first).to_have_attribute("aria-pressed", "true")
        expect(page.locator("#instances")).to_contain_text("web on nrt-1")


def test_search_reports_shared_addresses_and_missing_owners(page: Page, agent: Agent, start_agent: StartAgent) -> None:
    start_peer(start_agent, agent, "syd-1")
    put_instances(agent, {"web-1": "web", "db-1": "db"})
    page.goto(agent.get_url("?open=app:web"))
    expect(page.locator("#instances .warning")).to_contain_text("db-1")
    expect(page.locator("#alive-count")).to_have_text("2")
    agent.run_cli("mute", "syd-1")
    expect(page.locator("#apps-note")).to_have_text("This agent may lack rows of syd-1 (muted).")


def test_refresh_keeps_the_keyboard_focus(page: Page, agent: Agent, start_agent: StartAgent) -> None:
    put_instances(agent, {"web-1": "web"})
    page.goto(agent.get_url())
    page.locator("#apps button").focus()
    page.keyboard.press("Enter")
    expect(page.locator("#app-title")).to_contain_text("app web")
    put_instances(agent, {"web-2": "web", "db-1": "db"})
    expect(page.locator("#apps button")).to_have_text(["db1/1", "web2/2"])
    expect(page.locator("#apps button").last).to_be_focused()

    page.locator("#regions button").focus()
    start_peer(start_agent, agent, "syd-1")
    expect(page.locator("#regions button")).to_have_text(["nrt", "syd"])
    expect(page.locator("#regions button").first).to_be_focused()


@pytest.mark.parametrize("width", [390, 1440])
def test_long_names_hide_no_status(page: Page, agent: Agent, start_agent: StartAgent, width: int) -> None:
    peer = start_peer(start_agent, agent, "r" * 30 + "-" + "n" * 32)
    put_instances(peer, {"i" * 63: "a" * 63})
    put_instances(agent, {"j" * 63: "a" * 63}, "draining")
    with pytest.raises(urllib.error.HTTPError):
        put_instances(agent, {"k" * 200: "web"})
    page.set_viewport_size({"width": width, "height": 844})
    page.goto(agent.get_url(f"?open=app:{'a' * 63}"))
    expect(page.locator("#instances .verdict")).to_have_text(["draining", "routable"])
    peer.process.kill()
    expect(page.locator("#instances .verdict")).to_have_text(["draining", "dead"])
    expect(page.locator("#servers .status .note")).to_have_count(1)
    expect(page.locator("#quarantine code")).to_have_count(1)
    for element in page.locator("#state, .verdict, .reason, #servers td, #quarantine td").all():
        box = element.bounding_box()
        assert box and 0 <= box["x"] and box["x"] + box["width"] <= width, element.inner_text()
        assert element.evaluate("element => element.scrollWidth <= element.clientWidth"), element.inner_text()
    assert page.evaluate("document.documentElement.scrollWidth") <= width


def test_header_reports_a_frozen_agent_before_the_request_times_out(page: Page, agent: Agent) -> None:
    # Without the timeout, a request to the frozen agent never ends.
    page.add_init_script("AbortSignal.timeout = () => new AbortController().signal")
    page.goto(agent.get_url())
    expect(page.locator("#state")).to_have_text("ready")
    agent.process.send_signal(signal.SIGSTOP)
    expect(page.locator("#state")).to_have_text("unreachable")
    expect(page.locator("#age")).to_have_text(re.compile(r"data ([3-9]|\d\d) s old"))
    agent.process.send_signal(signal.SIGCONT)
    expect(page.locator("#state")).to_have_text("ready")
    expect(page.locator("#age")).to_have_text(re.compile("data [01] s old"))


def test_region_button_lists_only_its_region(page: Page, agent: Agent, start_agent: StartAgent) -> None:
    start_peer(start_agent, agent, "sin-1")
    start_peer(start_agent, agent, "processing-1")
    page.goto(agent.get_url())
    expect(page.locator("#servers tbody tr")).to_have_count(3)
    page.locator("#regions").get_by_role("button", name="sin", exact=True).click()
    expect(page.locator("#servers tbody td:first-child")).to_have_text(["sin-1"])
    page.reload()
    expect(page.locator("#servers tbody td:first-child")).to_have_text(["sin-1"])


def test_quarantine_count_agrees_with_its_list(page: Page, agent: Agent) -> None:
    page.goto(agent.get_url())
    expect(page.locator("#quarantine-count")).to_have_text("0")
    for count in (1, 2):
        with pytest.raises(urllib.error.HTTPError):
            put_instances(agent, {f"bad_{count}": "sampled-app"})
        expect(page.locator("#quarantine-count")).to_have_text(str(count))
        assert page.locator("#quarantine tbody tr").count() == count
    expect(page.locator("#quarantine code").first).to_contain_text("sampled-app")


def test_top_requests_follow_each_other_without_a_delay(page: Page, agent: Agent) -> None:
    # Only a timer without a delay fires.
    page.add_init_script("const start = setTimeout; setTimeout = (callback, delay) => (delay ? 0 : start(callback))")
    page.goto(agent.get_url())
    expect(page.locator("#top-note")).to_have_text("none in the last 2 s")
    with write_continuously(agent, {"db-1": "db"}):
        expect(page.locator("#top-apps button")).to_have_text(["db"])


def test_search_shows_the_rejected_update_of_an_absent_instance(page: Page, agent: Agent) -> None:
    with pytest.raises(urllib.error.HTTPError):
        put_instances(agent, {"web-1": "web"}, "läuft")
    page.goto(agent.get_url("?search=web-1"))
    page.locator("#apps button").click()
    expect(page.locator("#app-rejections")).to_contain_text('state "läuft" is invalid')


def test_apps_are_marked_outdated_while_their_requests_fail(page: Page, agent: Agent) -> None:
    put_instances(agent, {"web-1": "web"})
    page.goto(agent.get_url("?open=app:web"))
    expect(page.locator("#instances .verdict")).to_have_text(["routable"])
    error = {"error": {"code": "not_ready", "message": "the agent is not ready"}}
    page.route("**/v1/apps?*", lambda route: route.fulfill(status=503, json=error))
    expect(page.locator("#app-detail")).to_have_css("opacity", "0.45")
    page.unroute("**/v1/apps?*")
    expect(page.locator("#app-detail")).to_have_css("opacity", "1")


def test_rejected_markup_stays_text(page: Page, agent: Agent) -> None:
    with pytest.raises(urllib.error.HTTPError):
        agent.fetch_text("v1/instances/a", "PUT", {"app": MARKUP, "address": "10.0.0.1:80", "state": "running"})
    page.goto(agent.get_url())
    expect(page.locator("#quarantine")).to_contain_text(MARKUP)
    expect(page.locator("main img")).to_have_count(0)


def test_page_asks_for_the_token(page: Page, start_agent: StartAgent, tmp_path: Path) -> None:
    token = "token-0123456789abcdef"
    (tmp_path / "token").write_text(token)
    page.goto(start_agent("nrt-1", "--bootstrap", "--api-token-file=token").get_url())
    page.locator("#token").fill("wrong")
    page.get_by_role("button", name="Connect").click()
    expect(page.locator("#token-error")).to_have_text("The agent refused this token.")
    page.locator("#token").fill(token)
    page.get_by_role("button", name="Connect").click()
    expect(page.locator("#state")).to_have_text("ready")


def test_page_of_another_origin_can_neither_write_nor_read(page: Page, agent: Agent, start_agent: StartAgent) -> None:
    # Another port is another origin. Unlike the status page, this response has no policy that would stop the requests.
    page.goto(start_agent("syd-1").get_url("metrics"))
    script = """async (url) => {
        const changes = [{op: "upsert", id: "a", app: "web", address: "10.0.0.1:80", state: "running"}];
        await fetch(url + "v1/transactions", {method: "POST", mode: "no-cors", body: JSON.stringify({changes})})
            .catch(() => {});
        return fetch(url + "v1/status").then(() => "read", () => "refused");
    }"""
    assert page.evaluate(script, agent.get_url()) == "refused"
    assert agent.fetch_text("v1/instances") == ""
    assert 'zroute_http_responses_total{status="403"} 2' in agent.fetch_text("metrics")


def test_page_stays_small_with_3000_servers(page: Page, agent: Agent) -> None:
    """The agent serves the page and 100,000 rows. The lists of members and regions are generated."""
    rows = [
        {
            "id": f"i{index}",
            "app": f"app-{index}" if index % 2 else "large",
            "address": "10.0.0.1:80",
            "state": "running",
        }
        for index in range(100_000)
    ]
    agent.fetch_text("v1/instances", "PUT", {"instances": rows})
    with (REPOSITORY / "data/rtt_ms.csv").open() as file:
        header, *rtt_rows = csv.reader(file)
    names = header[1:]
    members = [
        {
            "node": f"{names[index % len(names)]}-{index}",
            "region": names[index % len(names)],
            "address": "10.0.0.1:7401",
        }
        | {"status": "alive", "routable": True, "verdict": "routable", "row_count": 133, "link_count": 3}
        | {"dead_seconds": None}
        for index in range(3000)
    ]
    members[-1] |= {"status": "dead", "routable": False, "verdict": "dead", "dead_seconds": 90}
    regions = [
        {"region": name, "alive_count": 86, "dead_count": 0, "row_count": 11_428}
        | {
            "links": [
                {"region": other, "link_count": 2, "rtt_ms": float(rtt)} for other, rtt in zip(names, rtts, strict=True)
            ]
        }
        for name, *rtts in rtt_rows
    ]
    page.route("**/v1/members", lambda route: route.fulfill(json={"members": members}))
    page.route("**/v1/regions", lambda route: route.fulfill(json={"regions": regions}))
    page.goto(agent.get_url())
    expect(page.locator("#servers-note")).to_contain_text("1 to 12 of 3,000")
    expect(page.locator("#servers tbody tr").first).to_contain_text(re.compile("-2999.*dead"))
    expect(page.locator("#regions tbody tr")).to_have_count(35)
    page.get_by_role("button", name="Next").click()
    expect(page.locator("#servers-note")).to_contain_text("13 to 24 of 3,000")
    page.locator("#regions").get_by_role("button", name=names[0]).click()
    expect(page.locator("#servers-note")).to_contain_text("1 to 12 of 86")

    page.get_by_label("Search apps").fill("large")
    expect(page.locator("#apps button")).to_have_count(1)
    page.locator("#apps button").click()
    expect(page.locator("#app-title")).to_contain_text("50,000 of 50,000 routable (first 100 shown")
    assert page.locator("*").count() < 3000
    assert page.evaluate("document.documentElement.scrollWidth <= window.innerWidth")
