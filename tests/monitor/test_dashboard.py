"""The dashboard in Chromium."""

import re

import pytest
from browser import get_text, open_browser, wait_for_text
from cli_runner import wait_until
from monitor_client import MARKUP_NAME, get_http_address
from selenium.webdriver.common.action_chains import ActionChains


@pytest.fixture
def browser():
    with open_browser() as driver:
        yield driver


def test_map_shows_nothing_of_a_switch_that_is_not_selected(own_cluster, browser):
    switch_id = own_cluster.run_json("alloc create full --rows 65536 --arrays 20")["switch_id"]
    browser.get(f"http://{get_http_address(own_cluster)}/#{switch_id}")
    wait_for_text(browser, "#map-legend", "full")
    browser.find_element("id", "memory-map").click()
    wait_for_text(browser, "#map-detail", "default/full")

    browser.execute_script(f"location.hash = {switch_id % 4 + 1}")
    wait_for_text(browser, "#map-detail", "free")
    browser.execute_script("location.hash = 99")
    wait_for_text(browser, "#map-title", "Switch 99 does not exist")
    wait_for_text(browser, "#map-detail", "unknown")


def test_page_follows_moves_and_failures(own_cluster, browser):
    created = own_cluster.run_json(f"alloc create {MARKUP_NAME} --rows 65536 --arrays 5")
    source = created["switch_id"]
    destination = source % 4 + 1
    browser.get(f"http://{get_http_address(own_cluster)}/")
    wait_for_text(browser, "#summary", "4 / 4")
    wait_for_text(browser, "#allocations", MARKUP_NAME)
    assert browser.execute_script("return document.images.length") == 0

    own_cluster.run(f"alloc move {created['id']} --switch {destination}")
    wait_for_text(browser, "#moves", f"#{source} → #{destination}")
    browser.execute_script(f"document.getElementById('switch-{destination}').click()")
    wait_for_text(browser, "#map-title", f"switch {destination}")
    wait_for_text(browser, "#map-legend", MARKUP_NAME)
    painted_share = browser.execute_script(
        "const {width, height} = canvas = document.getElementById('memory-map');"
        "const {data} = canvas.getContext('2d').getImageData(0, 0, width, height);"
        "return data.filter((value, index) => index % 4 == 3 && value).length / width / height"
    )
    # A quarter of the switch, less the gap between stages.
    assert painted_share == pytest.approx(0.25 * 0.9)

    browser.find_element("id", "filter").send_keys("absent")
    wait_for_text(browser, "#allocations tfoot", "Total of 0")

    own_cluster.run(f"fault power_off switch:{source}")
    wait_for_text(browser, f"#switch-{source}", "down")
    wait_for_text(browser, "#events", f"switch {source} stopped answering")
    own_cluster.run("fault pause allocator:1")
    wait_for_text(browser, "#alarms", "out of date")
    wait_for_text(browser, "#data-age", "Stale")
    own_cluster.run("fault recover allocator:1")
    wait_until(lambda: "out of date" not in browser.find_element("id", "alarms").text)
    own_cluster.run("fault kill allocator:1")
    wait_for_text(browser, "#alarms", "out of date")


def test_tenants_are_sorted_and_paged_while_the_page_refreshes(own_cluster, browser):
    for index in range(22):
        own_cluster.run(f"tenant create t{index:02}")
    own_cluster.run("alloc create --tenant t21 --rows 300")
    own_cluster.run("alloc create --tenant t07 --rows 200")
    browser.get(f"http://{get_http_address(own_cluster)}/")
    wait_for_text(browser, "#tenants tfoot", "Total of 22\t\t2\t500")

    # The page refreshes between the press and the release.
    heading = browser.find_element("xpath", "//*[@id='tenants']//button[.='Words']")
    ActionChains(browser).click_and_hold(heading).perform()
    own_cluster.run("alloc create --tenant t07 --rows 50")
    wait_for_text(browser, "#tenants tfoot", "550")
    ActionChains(browser).release().perform()
    wait_for_text(browser, "#tenants tbody tr", "t21")
    wait_for_text(browser, "#tenants tbody tr:nth-child(2)", "t07\tserving\t2\t250")
    browser.find_element("xpath", "//*[@id='tenants']//button[.='Next']").click()
    wait_for_text(browser, "#tenants nav", "Page 2 of 2")

    ActionChains(browser).click_and_hold(browser.find_element("id", "switch-3")).perform()
    own_cluster.run("switch drain 3")
    wait_for_text(browser, "#switch-3", "drained")
    ActionChains(browser).release().perform()
    wait_for_text(browser, "#map-title", "switch 3")


def test_tenant_panel_answers_a_complaint(own_cluster, browser):
    own_cluster.run("tenant create alpha --max-rate 50")
    browser.get(f"http://{get_http_address(own_cluster)}/")
    wait_for_text(browser, "#tenants tbody", "alpha")
    browser.find_element("link text", "alpha").click()
    wait_for_text(browser, "#tenant-limits", "Limit: 50 capsules/s")
    wait_for_text(browser, "#tenant-executed", "Executed: 0")

    created = own_cluster.run_json("alloc create Zähler --tenant alpha --rows 8 --arrays 2")
    command = f"run count.asm --allocation {created['id']}"
    own_cluster.run(f"{command} 0 1 --count 3")
    wait_for_text(browser, "#tenant-executed", "Executed: 3,")
    own_cluster.run(f"{command} 8 1", exit_code=1)
    wait_for_text(browser, "#tenant-faulted", "Faulted: 1,")
    own_cluster.run(f"{command} 0 1 --count 100000", exit_code=1)
    wait_for_text(browser, "#tenant-throttled", "up to")
    wait_for_text(browser, "#tenant-delay", "µs")
    switch_name = f"switch {created['switch_id']}"
    stages = get_text(browser, "#tenant-stages")
    assert re.fullmatch(rf"Zähler\t{switch_name}\tstages \d+, \d+", stages.strip())

    own_cluster.run(f"fault kill switch:{created['switch_id']}")
    wait_for_text(browser, "#tenant-losses", f"Zähler\tepoch 2\t{switch_name}")
    assert re.match(r"\d+ \w+,? .*\d\d:\d\d:\d\d", get_text(browser, "#tenant-losses"))

    filter_input = browser.find_element("id", "filter")
    filter_input.send_keys("absent")
    wait_for_text(browser, "#allocations tfoot", "Total of 0")
    filter_input.clear()
    filter_input.send_keys("  ZÄHLER ")
    wait_for_text(browser, "#allocations tfoot", "Total of 1")

    browser.get(f"http://{get_http_address(own_cluster)}/?tenant=beta")
    wait_for_text(browser, "#tenant-title", "Tenant beta is unknown")


def test_tenant_panel_shows_a_suspension_and_a_dead_allocator(own_cluster, browser):
    long_name = "n" * 63
    for name in ("alpha", long_name):
        own_cluster.run(f"tenant create {name}")
    own_cluster.run("alloc create --tenant alpha")
    browser.get(f"http://{get_http_address(own_cluster)}/?tenant=alpha")
    wait_for_text(browser, "#tenant-executed", "Executed: 0")
    own_cluster.run("tenant suspend alpha")
    wait_for_text(browser, "#tenant-suspension", "Suspended between")
    wait_for_text(browser, "#tenants tbody", long_name)

    own_cluster.run("fault pause allocator:1")
    browser.find_element("link text", long_name).click()
    assert long_name in get_text(browser, "#tenant-title")
    assert not browser.find_element("id", "tenant-details").is_displayed()

    own_cluster.run("fault kill allocator:1")
    wait_for_text(browser, "#tenant-title", "cannot be read from this allocator")
