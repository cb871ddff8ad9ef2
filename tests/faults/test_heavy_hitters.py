"""Which keys a report of heavy hitters lists."""

from harness import check_promise, known_bug, start_fleet

import capsule


@known_bug("B42")
def test_key_with_the_highest_count_and_estimate_is_listed():
    client = start_fleet(1).connect_client()
    tables = capsule.HeavyHitters.make_tables(capsule.HeavyHitters.get_word_count(0.01))
    counter = capsule.HeavyHitters(client.create_allocation(tables), timeout=20)

    def shares_row_with_key_0(key):
        counter.add_many([0, key], [2, 1])
        return key not in dict(counter.read(client, reset=True).get_top_keys(2))

    rival_key = next(filter(shares_row_with_key_0, range(1, 3000)))
    counter.add(0, 10_000)
    counter.add_many(range(1_000_000, 1_025_000), 20)
    counter.add(rival_key, 9_700)

    report = counter.read(client)
    assert report.get_estimate(0) > report.get_estimate(rival_key)
    check_promise(0 in dict(report.get_top_keys(1000)), "the highest key is not listed")
