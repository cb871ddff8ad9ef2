"""Increments counters and reads them on several connections until SIGTERM, and checks each read.

A read must return at least the highest value that any operation returned before the read began.
Each counter has one writer, so every write must also return exactly the next value.

Usage: check_coherence.py FRONT_END_PORT
"""

import random
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from pymemcache.client.base import Client

WRITER_COUNT = 2
READER_COUNT = 4
KEYS = [f"counter{index}" for index in range(40)]


class Checker:
    def __init__(self, port: int) -> None:
        self.port = port
        self.stop = threading.Event()
        self.lock = threading.Lock()
        self.observed = dict.fromkeys(KEYS, 0)

    def connect(self) -> Client:
        return Client(("127.0.0.1", self.port), default_noreply=False, timeout=10)

    def record_value(self, key: str, value: int) -> None:
        with self.lock:
            self.observed[key] = max(self.observed[key], value)

    def write_counters(self, index: int) -> None:
        client, generator = self.connect(), random.Random(index)
        values = dict.fromkeys(KEYS[index::WRITER_COUNT], 0)
        while not self.stop.is_set():
            key = generator.choice(list(values))
            values[key] += 1
            method = generator.randrange(3)
            if method == 0:
                assert client.set(key, values[key])
            elif method == 1:
                assert client.incr(key, 1) == values[key]
            else:
                assert client.cas(key, values[key], client.gets(key)[1]), f"stale cas of {key}"
            self.record_value(key, values[key])

    def read_counters(self, index: int) -> None:
        client, generator = self.connect(), random.Random(index)
        while not self.stop.is_set():
            minimums = {key: self.observed[key] for key in generator.sample(KEYS, 1 + 4 * index)}
            values = client.get_many(list(minimums))
            for key, minimum in minimums.items():
                assert int(values[key]) >= minimum, f"{key} is {values[key]} after {minimum}"
                self.record_value(key, int(values[key]))


def main() -> None:
    checker = Checker(int(sys.argv[1]))
    signal.signal(signal.SIGTERM, lambda *_: checker.stop.set())
    assert checker.connect().set_many(checker.observed) == []
    with ThreadPoolExecutor(WRITER_COUNT + READER_COUNT) as executor:
        tasks = [executor.submit(checker.write_counters, index) for index in range(WRITER_COUNT)]
        tasks += [executor.submit(checker.read_counters, index) for index in range(READER_COUNT)]
        print(f"connected to port {checker.port}", flush=True)
        while not checker.stop.wait(0.1):
            if any(task.done() for task in tasks):
                checker.stop.set()
    for task in tasks:
        task.result()


if __name__ == "__main__":
    main()
