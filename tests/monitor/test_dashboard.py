"""The dashboard in Chromium."""

import os
import shutil

import pytest
from cli_runner import wait_until
from monitor_client import MARKUP_NAME, get_http_address
from selenium import webdriver
from selenium.webdriver.chrome.service import Service


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    for flag in ["headless", "disable-gpu", "disable-quic", "disable-component-update"]:
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def wait_for_text(browser, selector, expected):
    script = "return document.querySelector(arguments[0])?.innerText ?? ''"
    wait_until(lambda: expected in browser.execute_script(script, selector))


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
    wait_for_text(browser, "#allocation-count", "0 of 0")

    own_cluster.run(f"fault kill switch:{source}")
    wait_for_text(browser, f"#switch-{source}", "down")
    wait_for_text(browser, "#events", f"switch {source} stopped answering")
    own_cluster.run("fault kill allocator:1")
    wait_for_text(browser, "#problem", "out of date")
