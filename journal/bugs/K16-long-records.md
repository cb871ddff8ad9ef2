# K16: long records made an allocator grow to 500 MiB and more

**Found by** the project's own measurements: one tenant with the default quota held 11,000 long records.

## Cause

A quota counts switch memory, so it allowed 10,752 allocations of one row, each with a spec of up to about 10 KB. Every
allocator holds a spec in its mirror, and the leader in its ledger too. An election adds the stored form, and a mirror that
had missed changes read one more copy of the whole cell before it applied any.

## Fix

A tenant's specs in one cell are limited to 16 MiB for each switch's worth of quota. Creates and requested moves between
cells are checked. Updates, resizes within a cell, drains and new epochs are never refused for it. The mirror applies each page on arrival.

## Test

`ChangeTest.TheSpecsOfOneTenantAreLimitedInEachCell`, which fails without the limit.

## Cost

A tenant whose specs average over 1,500 bytes can hold fewer than 10,752 allocations in a cell.

## Many tenants

Many tenants together can hold as many long records, and a new leader holds them three times while it loads the ledger.
`test_long_records_and_elections_keep_an_allocator_below_256_mib` was the expected failure. Its 40 tenants still caused a peak of
504 MiB, so the mirror's copy was not the peak. With jemalloc returning freed pages at once it was 390 MiB. Loading page by page was not tried.

Reading the store in pages of about 4 MiB instead of 4,000 keys did not help (573 MiB), and was undone. Sampled once a second, a
follower holds 120 MiB and the first leader 288 MiB before any election, so no change to the load alone can meet the test's limit.

So a cell's specs are now limited to 17 MiB, one more than a single tenant may have. At 20 MiB, one run of the test peaked at 260 MiB. Two tenants could fill that, so 4 MiB more are reserved for tenants with up to 16 KiB.
Updates that lengthen a spec are checked against both limits, because they can add over 2 KiB to each. Loading checks nothing, so a larger ledger opens
(`SpecLimitsTest`). The test above now accepts the refusals, and passes with its limit of 256 MiB. An allocator holds every cell, so its bound grows with their number.
