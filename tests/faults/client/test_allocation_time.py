"""The `time` instruction keeps its rate across moves between slow switches."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import check_promise, start_fleet

import capsule

READ_TIME = ".result time_us\ntime time_us"


def test_moves_between_starved_switches_of_one_host_do_not_advance_time():
    fleet = start_fleet(4)
    client, channel = fleet.connect_client(), capsule.Channel(timeout=10)
    allocation = client.create_allocation([capsule.Table(64)])
    client.move_allocation(allocation, 1)
    program = capsule.Program(READ_TIME)
    start_time = time.monotonic()
    first_time_us = channel.call(allocation, program).results[0]

    moves_ended = threading.Event()

    def run_switches_in_turn():
        paused_switch, running_switch = "s1", "s2"
        while not moves_ended.is_set():
            fleet.pause(paused_switch)
            # A signal stops its process only after a delay, in which whole moves would complete.
            time.sleep(0.05)
            fleet.resume(running_switch)
            time.sleep(0.1)
            paused_switch, running_switch = running_switch, paused_switch
        fleet.resume(running_switch)

    with ThreadPoolExecutor() as executor:
        pauses = executor.submit(run_switches_in_turn)
        try:
            for switch_id in (2, 1, 2, 1):
                client.move_allocation(allocation, switch_id)
        finally:
            moves_ended.set()
        pauses.result()

    elapsed_s = (channel.call(allocation, program).results[0] - first_time_us) / 1e6
    gain_s = elapsed_s - (time.monotonic() - start_time)
    check_promise(gain_s < 0.01, f"`time` gained {gain_s:.3f} s")
