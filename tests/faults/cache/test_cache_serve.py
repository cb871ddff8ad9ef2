"""Which allocations, handles and stores an origin refuses."""

import threading
import time

import pytest
from harness import Fleet, check_promise, run_in_background, start_fleet, try_call

import capsule


def create_cache(client, address):
    return client.create_allocation(capsule.Cache.make_tables(5000), endpoints=[address])


def test_server_refuses_the_same_allocation_id_from_a_second_fleet():
    server, allocations, clients = capsule.CacheServer(), [], []
    for ip_prefix in ["127.77", "127.78"]:
        fleet = Fleet(1, allocator_count=1)
        fleet.ip_prefix = ip_prefix
        fleet.start_all()
        clients.append(fleet.connect_client())
        allocations.append(create_cache(clients[-1], server.address))
    first, second = allocations
    assert first.id == second.id
    server.serve(first, {b"key": b"first"})

    _, error = try_call(server.serve, second, {b"key": b"second"})
    check_promise("another fleet" in str(error), f"the second Serve returned {error}")
    check_promise(capsule.Cache(first).get("key") == b"first", "the first origin was closed")


def test_server_accepts_a_handle_of_another_client_after_a_token_rotation():
    fleet, server = start_fleet(1, allocator_count=1), capsule.CacheServer()
    first_client, second_client = fleet.connect_client(), fleet.connect_client()
    first = create_cache(first_client, server.address)
    server.serve(first, {b"key": b"first"})
    second = second_client.open_allocation(first.id)
    first_client.close()
    second_client.rotate_token(second)
    server.serve(second, {b"key": b"second"})
    assert capsule.Cache(second).get("key") == b"second"


def test_handle_of_a_closed_client_is_refused():
    fleet, server = start_fleet(1, allocator_count=1), capsule.CacheServer()
    client = fleet.connect_client()
    allocation = create_cache(client, server.address)
    client.close()
    _, error = try_call(server.serve, allocation)
    check_promise("Client of the allocation is closed" in str(error), f"Serve returned {error}")


def test_write_with_a_ttl_fails_if_the_store_has_no_get_ttl():
    class Store(dict):
        def set_with_ttl(self, key, value, seconds):
            self[key] = value, time.monotonic() + seconds

        def get(self, key):
            value, expiry_time = super().get(key, (None, 0))
            return value if time.monotonic() < expiry_time else None

    client = start_fleet(1, allocator_count=1).connect_client()
    server, store = capsule.CacheServer(), Store()
    allocation = create_cache(client, server.address)
    server.serve(allocation, store)
    cache = capsule.Cache(allocation)
    _, error = try_call(cache.put, "key", "value", ttl=1)
    for _ in range(10):
        cache.get("key")
        time.sleep(0.01)
    time.sleep(1)
    check_promise(cache.get("key") is None, "the switch serves an expired value")
    check_promise("get_ttl" in str(error) and not store, f"the write returned {error}")


@pytest.mark.parametrize("is_ca_reissued", [False, True])
def test_server_accepts_a_new_handle_after_its_client_missed_a_rotation_and_a_move(is_ca_reissued):
    fleet, server = start_fleet(2, allocator_count=1), capsule.CacheServer()
    first_client = fleet.connect_client(timeout=60)
    if is_ca_reissued:
        # `fleet init` keeps a CA certificate that is less than a day old.
        (fleet.directory / "secrets/authority/node-ca.pem").unlink()
        fleet.write_fleet_file()
    second_client = fleet.connect_client(timeout=60)
    first = create_cache(first_client, server.address)
    server.serve(first, {b"key": b"first"})
    first_client.close()
    second = second_client.open_allocation(first.id)
    second_client.rotate_token(second)
    second_client.move_allocation(second)

    server.serve(second, {b"key": b"second"})
    assert capsule.Cache(second, timeout=30).get("key") == b"second"


def test_store_is_not_asked_to_fence_a_write_of_its_own_process():
    has_write, has_fence, is_released = (threading.Event() for _ in range(3))

    class Connection:
        get = {b"key": b"old"}.get

        def __setitem__(self, key, value):
            has_write.set()
            is_released.wait(120)

        def fence_earlier_origins(self):
            has_fence.set()
            return True

    fleet, server = start_fleet(1, allocator_count=1), capsule.CacheServer()
    client = fleet.connect_client(timeout=60)
    allocation = create_cache(client, server.address)
    server.serve_concurrently(allocation, [Connection()])
    run_in_background(try_call, capsule.Cache(allocation, timeout=10).put, "key", "new")
    try:
        assert has_write.wait(60)
        server.serve_concurrently(allocation, [Connection()])
        assert capsule.Cache(allocation, timeout=60).get("key") == b"old"
        # The new origin's maintenance would ask within 0.25 s.
        assert not has_fence.wait(1)
    finally:
        is_released.set()
