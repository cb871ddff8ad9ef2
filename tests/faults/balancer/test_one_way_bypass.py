"""One-way packets of a load balancer while its switch is silent."""

import time

from harness import (
    add_filter_rules,
    check_promise,
    get_program_path,
    run_in_background,
    start_fleet,
    start_process,
)

import capsule


def test_sender_that_polls_less_often_than_its_timeout_bypasses(monkeypatch):
    monkeypatch.setenv("CAPSULE_TRANSPORT", "udp")
    fleet = start_fleet(1)
    allocation = fleet.connect_client().create_allocation(capsule.LoadBalancer.make_tables(20_000))
    endpoint, payloads = capsule.Endpoint(), []
    endpoint.accept(allocation)
    capsule.LoadBalancer(allocation).set_backend(endpoint.address)

    def receive_packets():
        while b"last" not in payloads and time.monotonic() < deadline:
            for forward in endpoint.poll(0.01):
                payloads.append(capsule.LoadBalancer.parse_forward(forward).payload)
                if not payloads[-1]:
                    capsule.LoadBalancer.reply(endpoint, forward)

    deadline = time.monotonic() + 40
    receiver = run_in_background(receive_packets)
    sender = start_process(get_program_path("one_way_sender"), fleet.profile, allocation.id)
    assert sender.stdout.readline()
    add_filter_rules("udp dport 7410 drop")
    # The first packets detect the silence and answer the endpoint's clock query.
    for payload in ["first"] * 5 + ["last"] * 3:
        print(payload, file=sender.stdin, flush=True)
        time.sleep(1.5)

    receiver.result()
    check_promise(b"last" in payloads, f"the backend received {payloads}")
