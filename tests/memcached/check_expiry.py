"""Checks that the front end never returns an item after its origin has dropped it by time.

Usage: check_expiry.py FRONT_END_ADDRESS ORIGIN_ADDRESS
"""

import sys
import time

from pymemcache.client.base import Client


def read_until_cached(front_end: Client, key: str) -> None:
    hit_count = front_end.stats("capsule")[b"switch_hits"]
    while front_end.stats("capsule")[b"switch_hits"] == hit_count:
        assert front_end.get(key) == b"v"


def wait_for_expiry(front_end: Client, origin: Client, keys: list[str]) -> None:
    remaining = set(keys)
    while remaining:
        remaining = set(origin.get_many(keys))
        assert set(front_end.get_many(keys)) <= remaining
        time.sleep(0.005)


def main() -> None:
    front_end, origin = (
        Client(address, default_noreply=False, timeout=20) for address in sys.argv[1:]
    )
    front_end.set("relative", b"v", expire=6)
    front_end.set("absolute", b"v", expire=int(time.time()) + 6)
    for key in ["touched", "flushed"]:
        front_end.set(key, b"v")
    for key in ["relative", "absolute", "touched", "flushed"]:
        read_until_cached(front_end, key)
    assert front_end.touch("touched", expire=4)
    wait_for_expiry(front_end, origin, ["relative", "absolute", "touched"])
    read_until_cached(front_end, "flushed")
    assert front_end.flush_all(delay=3)
    wait_for_expiry(front_end, origin, ["flushed"])


if __name__ == "__main__":
    main()
