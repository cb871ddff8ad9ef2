"""Large batches, large values, changing sizes and deleted caches on a healthy fleet."""

import gc
import random
import time
import weakref

from harness import (
    check_promise,
    get_program_path,
    poll_until,
    start_fleet,
    start_process,
    try_call,
)

import capsule

MAX_VALUE_BYTES = 1 << 20


class SlowStore(dict):
    def __setitem__(self, key, value):
        time.sleep(0.001)
        super().__setitem__(key, value)


class ServedCache:
    """A fleet with one tenant, whose cache the test's process serves from `store`."""

    def __init__(self, store, *tenant_options):
        self.profile = start_fleet(1, allocator_count=1).create_tenant("shop", *tenant_options)
        self.client, self.server = capsule.Client(self.profile, timeout=60), capsule.CacheServer()
        self.allocation = self.client.create_allocation(
            capsule.Cache.make_tables(100_000), endpoints=[self.server.address]
        )
        self.server.serve(self.allocation, store)


def check_large_read(*tenant_options, submit_count):
    served = ServedCache({b"key": b"v" * MAX_VALUE_BYTES}, *tenant_options)
    program = get_program_path("large_value_reader")
    process = start_process(program, served.profile, served.allocation.id, submit_count)
    output = process.communicate(timeout=120)[0].strip()
    assert process.returncode == 0
    check_promise(output == str(MAX_VALUE_BYTES), f"Get returned {output}")


def test_submit_reads_of_large_value_leave_transfers_for_get():
    # The origin transfers at most 256 MiB at once.
    check_large_read(submit_count=260)


def test_get_reads_value_with_more_parts_than_burst():
    check_large_read("--max-rate", 1000, submit_count=0)


def test_put_many_outlasts_burst():
    store, items = {}, {b"key%d" % index: b"value" for index in range(3000)}
    served = ServedCache(store, "--max-rate", 3000)
    _, error = try_call(capsule.Cache(served.allocation, timeout=10).put_many, items)
    check_promise(error is None, f"put_many failed after {len(store)} items: {error}")
    assert store == items


def test_put_many_of_large_values_outlasts_timeout():
    store, items = SlowStore(), {b"key%d" % index: b"v" * 2000 for index in range(4000)}
    served = ServedCache(store)
    _, error = try_call(capsule.Cache(served.allocation).put_many, items)
    check_promise(error is None, f"put_many failed after {len(store)} items: {error}")
    assert store == items


def test_hit_ratio_estimate_follows_writes_of_absent_keys():
    served = ServedCache({})
    cache = capsule.Cache(served.allocation, sample_reads=True, timeout=30)
    keys, generator = [b"page:%d" % index for index in range(1000)], random.Random(1)
    for key in keys * 3:
        assert cache.get(key) is None
    for key in keys:
        cache.put(key, b"v" * 1000)
    for key in generator.choices(keys, k=10_000):
        cache.get(key)
    hit_ratio = cache.hit_count / (cache.hit_count + cache.miss_count)
    estimates = cache.estimate_hit_ratios()
    word_count = sum(table.row_count * table.array_count for table in served.allocation.info.tables)
    estimate = estimates[min(estimates, key=lambda size: abs(size - word_count))]
    check_promise(
        abs(estimate - hit_ratio) < 0.1,
        f"the estimate is {estimate:.2f}, and the hit ratio {hit_ratio:.2f}",
    )


def test_server_releases_store_of_deleted_cache():
    store = SlowStore()
    served, store_reference = ServedCache(store), weakref.ref(store)
    del store
    served.client.delete_allocation(served.allocation)

    def is_store_released():
        gc.collect()
        return store_reference() is None

    check_promise(poll_until(is_store_released, 8, 0.5), "the server holds the store after 8 s")
