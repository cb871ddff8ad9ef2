"""The first call after a cold start."""

import time

from harness import check_promise, start_fleet, wait_until


def test_call_waits_two_renewals_for_the_first_confirmation():
    fleet = start_fleet()
    profile = fleet.create_tenant("acme")
    switches = ["s1", "s2", "s3", "s4"]
    fleet.kill(*fleet.allocators)
    fleet.pause(*switches)
    fleet.start(*fleet.allocators)
    api = fleet.connect_api("a2", profile)

    def measure_refusal_s():
        start_s = time.monotonic()
        is_refused = "not confirmed" in str(api.try_call("ListAllocations"))
        return is_refused and time.monotonic() - start_s

    # The first refusal may include the connection's set-up.
    wait_until(measure_refusal_s)
    duration_s = wait_until(measure_refusal_s)
    check_promise(duration_s > 0.2, f"the call was refused after {duration_s} s")
    fleet.resume(*switches)
    wait_until(lambda: api.try_call("ListAllocations").ok)
