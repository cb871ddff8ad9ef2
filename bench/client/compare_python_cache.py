"""Compares the Python cache with direct database connections, and with redis.asyncio.

Usage, with a cluster from `capsule up` in the current directory and PYTHONPATH=build/python:
    compare_python_cache.py misses [POSTGRES_DSN]   A store of 2 ms: a sleep, or pg_sleep.
    compare_python_cache.py aiohttp REDIS_PORT      One lookup for each request.
"""

import asyncio
import itertools
import multiprocessing
import sys
import threading
import time
from collections.abc import Awaitable, Callable
from typing import Any

import psycopg2
import redis.asyncio
from aiohttp import web

import capsule
from capsule import aio

CONNECTION_COUNT = 32
DURATION_S = 2
KEY_COUNT = 1000
STORE_LATENCY_S = 0.002
processes = multiprocessing.get_context("spawn")


class SlowStore(dict[bytes, bytes]):
    """Each key is its own value."""

    def __init__(self, dsn: str) -> None:
        self.cursor = None
        if dsn:
            connection = psycopg2.connect(dsn)
            connection.autocommit = True
            self.cursor = connection.cursor()

    def get(self, key: bytes, default: Any = None) -> bytes:
        if self.cursor is None:
            time.sleep(STORE_LATENCY_S)
            return key
        self.cursor.execute("SELECT %s, pg_sleep(%s)", [key, STORE_LATENCY_S])
        return bytes(self.cursor.fetchone()[0])


async def measure_rate(request: Callable[[int, int], Awaitable[None]], client_count: int) -> float:
    """`request` takes the index of its connection and its own number."""
    numbers, end_time = itertools.count(), time.monotonic() + DURATION_S

    async def run_connection(index: int) -> None:
        while time.monotonic() < end_time:
            await request(index, next(numbers))

    await asyncio.gather(*map(run_connection, range(client_count)))
    return next(numbers) / DURATION_S


def measure_direct_rate(stores: list[SlowStore]) -> float:
    numbers, end_time = itertools.count(), time.monotonic() + DURATION_S

    def run_connection(store: SlowStore) -> None:
        while time.monotonic() < end_time:
            store.get(b"%d" % next(numbers))

    threads = [threading.Thread(target=run_connection, args=[store]) for store in stores]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return next(numbers) / DURATION_S


def measure_miss_rate(allocation_id: int, round_index: int, client_count: int) -> float:
    cache = aio.Cache(capsule.Client().open_allocation(allocation_id))

    async def read_new_key(_: int, number: int) -> None:
        key = b"%d:%d" % (round_index, number)
        assert await cache.get(key) == key

    return asyncio.run(measure_rate(read_new_key, client_count))


def compare_misses(server: capsule.CacheServer, allocation: capsule.Allocation, dsn: str) -> None:
    stores = [SlowStore(dsn) for _ in range(CONNECTION_COUNT)]
    server.serve_concurrently(allocation, stores)
    with processes.Pool(1) as pool:
        for round_index, client_count in enumerate([32, 64] * 3):
            direct_rate = measure_direct_rate(stores)
            rate = pool.apply(measure_miss_rate, (allocation.id, round_index, client_count))
            print(f"{client_count} clients: {rate:.0f}/s, {rate / direct_rate:.1%} of direct")


def measure_http_rate(port: int, path: str) -> float:
    async def run() -> float:
        streams = [
            await asyncio.open_connection("127.0.0.1", port) for _ in range(CONNECTION_COUNT)
        ]

        async def request(index: int, number: int) -> None:
            reader, writer = streams[index]
            key = b"%08d" % (number % KEY_COUNT)
            writer.write(b"GET /%s/%s HTTP/1.1\r\nHost: x\r\n\r\n" % (path.encode(), key))
            await reader.readuntil(b"\r\n\r\n")
            assert await reader.readexactly(len(key)) == key

        return await measure_rate(request, CONNECTION_COUNT)

    return asyncio.run(run())


async def compare_lookups(allocation: capsule.Allocation, redis_port: int) -> None:
    async def echo_key(key: str) -> bytes:
        return key.encode()

    cache, database = aio.Cache(allocation), redis.asyncio.Redis(host="127.0.0.1", port=redis_port)
    items = {b"%08d" % index: b"%08d" % index for index in range(KEY_COUNT)}
    await cache.put_many(items)
    await database.mset(items)
    lookups = {"none": echo_key, "redis": database.get, "capsule": cache.get}

    async def handle_request(request: web.BaseRequest) -> web.Response:
        _, name, key = request.path.split("/")
        return web.Response(body=await lookups[name](key))

    loop = asyncio.get_running_loop()
    listener = await loop.create_server(web.Server(handle_request), "127.0.0.1")
    port = listener.sockets[0].getsockname()[1]
    with processes.Pool(1) as pool:
        for name in [*lookups] * 3:
            start_time = time.thread_time()
            result = pool.apply_async(measure_http_rate, (port, name))
            rate = await asyncio.to_thread(result.get)
            cpu_us = (time.thread_time() - start_time) / DURATION_S / rate * 1e6
            print(f"{name:8} {rate:6.0f} requests/s, {cpu_us:4.0f} us of the loop's CPU for each")


def main() -> None:
    with capsule.Client() as client, capsule.CacheServer() as server:
        tables = capsule.Cache.make_tables(65_536)
        allocation = client.create_allocation(tables, endpoints=[server.address])
        if sys.argv[1] == "misses":
            compare_misses(server, allocation, "".join(sys.argv[2:]))
        else:
            server.serve(allocation)
            asyncio.run(compare_lookups(allocation, int(sys.argv[2])))
        client.delete_allocation(allocation)


if __name__ == "__main__":
    main()
