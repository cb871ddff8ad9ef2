"""Counts of string keys are valid only under the fingerprint key of their tables."""

import pytest
from harness import check_promise, start_fleet, try_call

import capsule


def make_tables(has_fingerprint_key):
    tables = capsule.HeavyHitters.make_tables(5000, key_bytes=16)
    if not has_fingerprint_key:
        # As releases before 0.3.0 made them.
        sketch = tables[1]
        tables[1] = capsule.Table(
            sketch.row_count, policy=sketch.policy, array_count=sketch.array_count, name="sketch"
        )
    return tables


@pytest.mark.parametrize("key", ["key", "", 7])
def test_load_keeps_the_counts_or_is_refused(key):
    client = start_fleet(1, allocator_count=1).connect_client()
    table_lists = [make_tables(True), make_tables(True), make_tables(False)]
    for source_tables in table_lists[1:]:
        source = client.create_allocation(source_tables)
        empty_arrays = client.take_snapshot(source).arrays
        capsule.HeavyHitters(source, timeout=20).add(key, 1000)
        arrays = client.take_snapshot(source).arrays
        for tables in table_lists:
            allocation = client.create_allocation(tables)
            counter = capsule.HeavyHitters(allocation, timeout=20)
            client.load_memory(allocation, empty_arrays)
            counter.add(key, 5)
            error = try_call(client.load_memory, allocation, arrays)[1]
            if tables is source_tables:
                assert (error, counter.add(key)) == (None, 1001)
            else:
                check_promise("fingerprint key" in str(error), "foreign counts were loaded")
                counters_only = [*arrays[:4], *[[]] * (len(arrays) - 4)]
                assert try_call(client.load_memory, allocation, counters_only)[1]
                assert counter.read(client).get_estimate(key) == 5
