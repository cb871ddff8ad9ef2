"""The agent restarts or stalls while its tenant makes no call."""

import signal
import time

import pytest
from harness import check_promise, run_in_background, wait_until
from harness.callers import Caller
from harness.tenant_hosts import LAN_NETWORK, TenantHost, has_lane, start_fleet_on_lan

import capsule

FORWARD = capsule.Program(".argument is_last\nforward 0")

# It answers the last forward after a line of input, and then closes.
ENDPOINT_SOURCE = """
import sys, capsule
endpoint = capsule.Endpoint(sys.argv[3])
endpoint.accept(capsule.Client(sys.argv[1]).open_allocation(int(sys.argv[2])))
print("ready")
is_last = False
while not is_last:
    for forward in endpoint.poll(1):
        if is_last := forward.arguments[0] == 1:
            print("working")
            sys.stdin.readline()
        endpoint.reply(forward, [7])
    endpoint.flush()
del forward, endpoint
sys.stdin.readline()
"""


def restart_agent(host):
    host.agent.kill()
    host.agent = host.start_agent()


def test_idle_channel_continues_after_the_switch_has_forgotten_its_lane():
    fleet, host = start_fleet_on_lan(), TenantHost(2)
    caller = Caller(fleet, host)
    caller.wait_for_lane()
    caller.take_outcomes("batch_size, interval_s = 20, 600")
    caller.take_outcomes()
    # The tenant makes one batch after each request.
    time.sleep(1)
    restart_agent(host)
    time.sleep(12)
    caller.take_outcomes()
    outcomes = caller.take_outcomes("assert max(totals) == len(totals), 'a capsule ran twice'")
    check_promise(outcomes == {"replied": 20}, outcomes)


@pytest.mark.parametrize(("idle_s", "poll_delay_s"), [(1, 2), (25, 0)])
def test_capsules_that_a_stalled_agent_has_not_sent_are_answered(idle_s, poll_delay_s):
    """B882 and B883."""
    fleet, host = start_fleet_on_lan(), TenantHost(2)
    caller = Caller(fleet, host, timeout_s=1.0)
    caller.wait_for_lane()
    caller.take_outcomes("batch_size, interval_s = 0, 600")
    host.agent.send_signal(signal.SIGSTOP)
    time.sleep(idle_s)
    submit = "for _ in range(20): channel.submit(allocation, program)"
    caller.take_outcomes(f"{submit}\nchannel.flush()\ntime.sleep({poll_delay_s})")
    outcomes = caller.take_outcomes()
    check_promise(outcomes == {"replied": 20}, outcomes)


def test_endpoint_replies_and_closes_after_the_restart():
    fleet, host = start_fleet_on_lan(), TenantHost(2)
    profile = fleet.create_tenant("alpha", "--network", LAN_NETWORK)
    address = f"{host.ip}:7000"
    client = fleet.connect_client(profile)
    allocation = client.create_allocation([capsule.Table(1)], endpoints=[address])
    endpoint = host.start_python(ENDPOINT_SOURCE, profile, allocation.id, address)

    def call_endpoint():
        channel = capsule.Channel(timeout=5.0)
        wait_until(lambda: channel.call_many(allocation, FORWARD, [[0]] * 8) and has_lane(endpoint))
        for _ in range(500):
            channel.call_many(allocation, FORWARD, [[0]])
            time.sleep(0.002)
        return channel.call_many(allocation, FORWARD, [[1]])[0].outcome

    outcome = run_in_background(call_endpoint)
    assert endpoint.stdout.readline() == "working\n"
    restart_agent(host)
    print(file=endpoint.stdin, flush=True)
    check_promise(outcome.result() == "endpoint_replied", outcome.result())
