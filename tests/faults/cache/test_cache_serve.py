"""Which allocations, handles and stores an origin refuses."""

import time

from harness import Fleet, check_promise, start_fleet, try_call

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
