"""During allocator faults the dashboard shows no unknown figure as zero, and no false alarm."""

import json
import re
import sys
import time
from itertools import pairwise

from browser import get_text, open_browser, wait_for_text
from harness import (
    check_promise,
    make_spec,
    poll_until,
    start_fleet,
    start_process,
    start_python,
    wait_until,
)
from harness.fleet import HTTP_PORT

import capsule

TRAFFIC_SOURCE = """
import sys, time, capsule
client, channel = capsule.Client(sys.argv[1]), capsule.Channel(timeout=30)
allocation = client.create_allocation([capsule.Table(1)])
while True:
    channel.call(allocation, capsule.Program("reply"))
    time.sleep(0.001)
"""
DELAY_POLL_SCRIPT = """
const originalFetch = fetch, resumed = new Promise((resolve) => window.resumePoll = resolve);
window.fetch = async (path, options) => {
  if (path === "api/fleet") {
    window.isPollDelayed = true;
    await resumed;
  }
  return originalFetch(path, options);
};
"""


def list_followers(fleet, leader):
    return [node for node in fleet.allocators if node != leader]


def test_failover_shows_no_zero_rate_as_fresh():
    fleet = start_fleet()
    traffic, leader = start_python(TRAFFIC_SOURCE, fleet.profile), fleet.wait_for_leader()

    def get_fresh_rate():
        body = fleet.fetch_http(list_followers(fleet, leader)[0], "/api/fleet")[1]
        view = json.loads(body)
        return None if view["health"]["is_stale"] else view["packets_per_s"]

    wait_until(get_fresh_rate)
    fleet.kill(leader)

    shows_zero = poll_until(lambda: get_fresh_rate() == 0, 5)
    assert traffic.poll() is None
    check_promise(not shows_zero, "the fresh rate is 0 capsules/s under traffic")


def test_failover_shows_no_unknown_counter_or_rate_as_zero():
    fleet = start_fleet(1)
    start_python(TRAFFIC_SOURCE, fleet.profile)
    leader = fleet.wait_for_leader()
    observer = list_followers(fleet, leader)[0]

    def list_figures():
        metrics = fleet.fetch_http(observer, "/metrics")[1]
        counts = re.findall(r'outcome="executed"} (\S+)', metrics)
        status = fleet.try_cli("status")
        return [*map(float, counts), *re.findall(r"'packets_per_s': ([\d.]+)", str(status))]

    wait_until(lambda: len(figures := list_figures()) > 3 and all(map(float, figures)))
    fleet.kill(leader)

    shows_zero = poll_until(lambda: not all(map(float, list_figures())), 5)
    check_promise(not shows_zero, "a counter or rate is 0 under traffic")


def test_every_move_is_listed_with_its_own_time():
    fleet = start_fleet()
    client = fleet.connect_client()
    allocation = client.create_allocation([capsule.Table(1)])
    switch_ids, times_ms = [allocation.info.switch_id], [time.time() * 1000]
    for _ in range(5):
        switch_ids.append(switch_ids[-1] % 2 + 1)
        client.move_allocation(allocation, switch_ids[-1])
        times_ms.append(time.time() * 1000)
    time.sleep(1)

    moves = json.loads(fleet.fetch_http("a1", "/api/fleet")[1])["moves"][::-1]

    assert [(move["source"], move["destination"]) for move in moves] == list(pairwise(switch_ids))
    for move, (start_ms, end_ms) in zip(moves, pairwise(times_ms), strict=True):
        assert start_ms - 1 <= move["unix_time_ms"] <= end_ms


def test_residence_ignores_the_clock_of_a_tenant():
    fleet = start_fleet(1)
    command = ["unshare", "--time", "--monotonic", 1000, "--fork", sys.executable]
    start_process(*command, "-c", TRAFFIC_SOURCE, fleet.profile)

    def get_residence(name):
        metrics = fleet.fetch_http("a1", "/metrics")[1]
        return sum(map(float, re.findall(rf"residence_seconds_{name}.* (\S+)", metrics)))

    wait_until(lambda: get_residence("count") > 500)
    mean_s = get_residence("sum") / get_residence("count")
    check_promise(mean_s < 0.2, f"the mean residence is {mean_s} s")


def test_quorum_loss_is_not_shown_as_silence_of_the_own_allocator():
    fleet = start_fleet()
    fleet.connect_api().create_allocation(rack=0)
    leader = fleet.wait_for_leader()
    with open_browser() as browser:
        browser.get(f"http://{fleet.get_ip(leader)}:{HTTP_PORT}/")
        wait_for_text(browser, "#summary", "3 / 3")
        browser.execute_script(DELAY_POLL_SCRIPT)
        wait_until(lambda: browser.execute_script("return window.isPollDelayed"))
        # The allocator serves this view for 500 ms, so the poll gets it too.
        fleet.fetch_http(leader, "/api/fleet")
        fleet.kill(*list_followers(fleet, leader))
        browser.execute_script("resumePoll()")

        alarm = "This allocator does not answer"
        has_alarm = poll_until(lambda: alarm in get_text(browser, "#alarms"), 8)

    assert fleet.fetch_http(leader, "/api/fleet")[0] == 200
    check_promise(not has_alarm, f"the page of an allocator that answers says: {alarm}")


def test_quorum_loss_shows_no_empty_queue():
    fleet = start_fleet(1)
    leader = fleet.wait_for_leader()
    api = fleet.connect_api(leader)
    api.create_allocation(60000, 20)
    tenant = fleet.connect_api(leader, fleet.create_tenant("acme"))
    create = tenant.start_call(
        "CreateAllocation", timeout_s=120, spec=make_spec(60000, 20), queue_timeout_ms=120000
    )
    with open_browser() as browser:
        browser.get(f"http://{fleet.get_ip(leader)}:{HTTP_PORT}/")
        wait_for_text(browser, "#summary", "Queued\n1")
        assert not create.is_done()

        fleet.kill(*list_followers(fleet, leader))

        wait_for_text(browser, "#summary", "1 / 3")
        shows_zero = poll_until(lambda: "Queued\n0" in get_text(browser, "#summary"), 5)
        check_promise(not shows_zero, "the page shows 0 queued requests without a quorum")


def test_allocator_that_starts_without_a_quorum_shows_no_empty_fleet():
    fleet = start_fleet(1)
    fleet.connect_api().create_allocation(60000, 20)
    fleet.kill(*fleet.allocators)
    fleet.start("a1")
    wait_until(lambda: fleet.fetch_http("a1", "/api/fleet")[0] == 200)
    with open_browser() as browser:
        browser.get(f"http://{fleet.get_ip('a1')}:{HTTP_PORT}/")
        wait_for_text(browser, "#allocations tfoot", "Total")
        wait_for_text(browser, "#map-title", "is unavailable")
        browser.find_element("id", "memory-map").click()
        wait_for_text(browser, "#map-detail", "Stage")

        for selector in ("#allocations tfoot", "#map-detail"):
            text = get_text(browser, selector)
            check_promise("unknown" in text, f"the page shows {text!r}")
