"""Which keys heavy hitters list after they have grown."""

import pytest
from harness import check_promise, start_fleet

import capsule


@pytest.mark.parametrize("key_bytes", [0, 16])
def test_bound_covers_the_keys_that_are_omitted_after_a_growth(key_bytes):
    client = start_fleet(1, allocator_count=1).connect_client()
    small_tables, large_tables = (
        capsule.HeavyHitters.make_tables(word_count, key_bytes=key_bytes)
        for word_count in (2000, 64_000)
    )
    allocation = client.create_allocation(small_tables)
    counter = capsule.HeavyHitters(allocation, timeout=20)
    # The early keys leave thresholds above the counts of most late ones, also in empty rows.
    early_counts = {key: 1_000_000 + key for key in range(1, 40)}
    late_counts = {key: key for key in range(1000, 1060)} | {2000: 50_000_000}
    counter.add_many(list(early_counts), list(early_counts.values()))
    client.resize_allocation(allocation, [table.row_count for table in large_tables])
    counter.add_many(list(late_counts), list(late_counts.values()))

    report = counter.read(client)
    listed_keys = dict(report.get_top_keys(1000))
    assert late_counts.keys() - listed_keys.keys()
    check_promise(2000 in listed_keys, "the highest key is not listed")
    for key, count in (early_counts | late_counts).items():
        check_promise(
            key in listed_keys or count <= report.omitted_count_bound, f"{key} is missing"
        )
