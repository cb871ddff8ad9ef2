# K21: the worst bystander's p99 grows by over 1 ms (open)

**Found by** benchmarks. The question was whether the fleet, the generator or noise causes it.

**Method.** `bench/bystander_controls churn control` on an otherwise idle 32-vCPU machine: 48 switches, 4.8 M capsules/s, and two
generator processes of which only the first makes changes. Three runs of f9d3b18 and three of d7c7820. The table has the worst of
about 350 tenants, in microseconds, for the runs with at most 0.1% steal.

| Case | Generator | f9d3b18 | d7c7820 |
|---|---|---|---|
| 40 changes/s | Makes the changes | 1,326 | 684, 3,776 |
| | Makes none | 915 | 887, 2,065 |
| No change | The first | 91, 905 | 144, 283 |
| | The second | 91, 122 | 376, 515 |

At 2 to 4% steal, runs without any change gave 900 to 5,100 us, so such figures are noise. Without steal, a bystander in its own process
sees 0.9 ms or more, against 0.1 to 0.9 ms without changes. So it is neither only the generator nor only noise. The largest
increase that the sign test proved was 178 us. One cause that the fleet adds is [B225](B225-control-thread-delays-capsules.md), but these
runs had separate control cores. The rest was not found, and the verdict of `capsule bench` is unchanged.

With its automatic thread count, one generator for that whole load was overloaded in five of six runs. It verified 4.77 to 4.80 M/s
at f9d3b18 and 3.97 to 4.59 M/s at d7c7820.

**Test.** `tests/faults/test_bystander_latency.py` is an expected failure for a shared core.
