# Cache admission

## Problem

A miss costs a forward and an origin reply, and an admitted miss also costs a fill, the largest capsule of
the cache. With a million keys and ten thousand rows, about half of all reads miss. The first design
admitted a random fraction of reads, and the question was which fraction.

The switch cannot choose by frequency in one pass. A row's hash is its first word, so a read must decide
whether to take the row before it sees any counter that the row keeps.

## Measurement

`build/bin/cache-admission-study` (bench/service_policies) runs the production `AdmissionPolicy` over a
model: one key for each row, a million keys, one client, reads only, immediate fills. The results are
counts, so other load on the machine does not affect them.

Hit ratio in four consecutive intervals, and fills for each read in the last, at Zipf 0.99:

| Rows | Policy | To 0.1 M reads | To 1 M | To 4 M | To 8 M | Fills |
|---|---|---|---|---|---|---|
| 1000 | random 1/1 | 0.339 | 0.344 | 0.343 | 0.344 | 0.6563 |
| 1000 | random 1/8 | 0.333 | 0.344 | 0.344 | 0.343 | 0.0821 |
| 1000 | random 1/64 | 0.286 | 0.339 | 0.344 | 0.343 | 0.0101 |
| 1000 | repeat 256 | 0.384 | 0.425 | 0.428 | 0.429 | 0.0105 |
| 1000 | repeat 1024 | 0.404 | 0.431 | 0.432 | 0.432 | 0.0283 |
| 1000 | repeat 4096 | 0.410 | 0.425 | 0.425 | 0.425 | 0.0751 |
| 1000 | repeat 16384 | 0.402 | 0.408 | 0.409 | 0.409 | 0.1664 |
| 1000 | repeat 4096, random 1/8 | 0.389 | 0.398 | 0.397 | 0.398 | 0.1532 |
| 10000 | random 1/1 | 0.499 | 0.517 | 0.517 | 0.516 | 0.4835 |
| 10000 | random 1/8 | 0.433 | 0.511 | 0.517 | 0.516 | 0.0606 |
| 10000 | random 1/64 | 0.309 | 0.460 | 0.510 | 0.515 | 0.0075 |
| 10000 | repeat 256 | 0.409 | 0.500 | 0.542 | 0.557 | 0.0033 |
| 10000 | repeat 1024 | 0.450 | 0.537 | 0.569 | 0.578 | 0.0077 |
| 10000 | repeat 4096 | 0.482 | 0.564 | 0.583 | 0.586 | 0.0212 |
| 10000 | repeat 16384 | 0.499 | 0.573 | 0.582 | 0.583 | 0.0563 |
| 10000 | repeat 4096, random 1/8 | 0.489 | 0.547 | 0.550 | 0.550 | 0.0806 |
| 60000 | random 1/1 | 0.581 | 0.664 | 0.670 | 0.670 | 0.3296 |
| 60000 | random 1/8 | 0.457 | 0.609 | 0.661 | 0.669 | 0.0414 |
| 60000 | random 1/64 | 0.314 | 0.491 | 0.588 | 0.631 | 0.0057 |
| 60000 | repeat 256 | 0.414 | 0.515 | 0.574 | 0.607 | 0.0018 |
| 60000 | repeat 1024 | 0.457 | 0.560 | 0.617 | 0.645 | 0.0028 |
| 60000 | repeat 4096 | 0.496 | 0.605 | 0.656 | 0.679 | 0.0062 |
| 60000 | repeat 16384 | 0.520 | 0.641 | 0.687 | 0.704 | 0.0177 |
| 60000 | repeat 4096, random 1/8 | 0.514 | 0.635 | 0.676 | 0.684 | 0.0466 |

With 10,000 rows and other skews:

| Zipf | Policy | To 0.1 M reads | To 1 M | To 4 M | To 8 M | Fills |
|---|---|---|---|---|---|---|
| 0.7 | random 1/8 | 0.069 | 0.102 | 0.104 | 0.104 | 0.1119 |
| 0.7 | repeat 4096 | 0.083 | 0.143 | 0.165 | 0.168 | 0.0149 |
| 1.2 | random 1/8 | 0.759 | 0.829 | 0.838 | 0.840 | 0.0201 |
| 1.2 | repeat 4096 | 0.797 | 0.849 | 0.862 | 0.865 | 0.0158 |

## Findings

The probability does not change the final hit ratio at all: 0.516 at 1, 1/8 and 1/64. A key holds its row
for a share of the time that is proportional to its rate, whatever constant multiplies the rates. The
probability only trades fills against warm-up time.

"Repeat N" admits a key whose one-byte fingerprint is still in the client's table of N recent keys. The
chance of that is itself proportional to the key's rate, so the share goes with the square of the rate. At
10,000 rows it raises the hit ratio from 0.516 to 0.586 and cuts fills from 0.061 to 0.021.

Adding random admission to it loses half of the gain (0.550), so the probability defaults to 0.

## Choice

Repeat 4096. It costs 4 KiB for each client and one byte access for each read. It is not better than random 1/8
everywhere. At worst, 60,000 rows warm more slowly at Zipf 0.7 (0.170 against 0.198 up to 1 M reads), and
1,000 rows at Zipf 1.2 need twice the fills. A client that reads too little to see a key twice admits only
through false positives, 1 in 256; `admission_probability` remains for that case.

## Wide values: admission by the origin

With realistic sizes, the largest cache spared the store 65 to 69% of all reads, and the target is 70%. Values over
1,024 bytes are 9 to 14% of the reads, so the rest needs a hit ratio of 77 to 81%.

A throwaway model of `cache-size-study` compared policies. Share of all reads that hit, from read 600,000 to 900,000,
seed 1:

| Policy | 622,593 words | 1,245,185 words |
|---|---|---|
| Repeat window | 0.639 | 0.683 |
| And take an empty row on the first read | 0.645 | 0.697 |
| And put chunks in new random rows at each fill | 0.631 | 0.680 |
| And fill a value of n rows with probability 1/n | 0.628 | 0.672 |
| A reference counter for each row, in one client | 0.684 | 0.733 |
| The origin compares miss counts with the victims' | 0.665 | 0.714 |
| And picks the best of 16 positions for the chunks | 0.690 | 0.742 |
| And learns of one hit in 4 | 0.714 | 0.760 |
| The best static choice of items, without collisions | 0.772 | 0.825 |

The first guesses, random positions and a bias towards small values, both lost. The loss is not in the packing: a cold
value of nine rows evicts hot ones, and only a comparison with the victims prevents that. A client can compare too, but
each of many clients sees little. The origin sees every miss and every size.

It does not see hits. A capsule for each sampled hit would give back part of the gain, so each read carries the hash
of the client's previous key, and those that miss deliver the sample. That adds one argument word and removes the
client's table.

A fill needs a lease from before the store was read. Fetching one would cost a round trip before the reply, or a second
store read. So the origin only gives the key its row, and the next miss fills it. That delay is one reason why the real
cache is below the model. `cache-size-study`, the same interval, seeds 1, 2 and 3:

| | 622,720 words | 1,245,312 words |
|---|---|---|
| Repeat window | 0.637 | 0.681, 0.697, 0.656 |
| Miss counts, 32 positions | 0.666, 0.676, 0.637 | 0.718, 0.731, 0.687 |
| And samples | 0.700, 0.710, 0.669 | 0.739, 0.752, 0.710 |

The costs:

- When all hot keys change at once, the next 300,000 cacheable reads hit 0.70 instead of 0.72, then 0.78 against 0.77.
- The origin keeps 32 bytes for each row.
- The position takes 5 bits of the fill ID, which leaves 59 for the digest.

Narrow shapes keep the repeat window. They have no chunks to place, and their origin would touch two more cache lines
for each miss.

## Distance from the optimum

`cache-size-study` also computes the best static choice of items. Seeds 1, 2 and 3:

| Words | Measured | Optimum |
|---|---|---|
| 1,245,312 | 0.737, 0.753, 0.708 | 0.825, 0.839, 0.795 |
| 622,720 | 0.699, 0.711, 0.669 | 0.772, 0.786, 0.742 |
| 262,144 | 0.640, 0.659, 0.614 | 0.706, 0.720, 0.676 |

So at 262,144 words, 70% is out of reach. A throwaway model around the production planner looked for a cheap part of the
gap. Means of three seeds at 622,720 words, where the optimum is 0.767:

| Change, by itself | Reads 0.6 to 0.9 M | 5.7 to 6 M | The 0.3 M after all hot keys change |
|---|---|---|---|
| None | 0.693 | 0.711 | 0.536 |
| 128 positions instead of 32 | 0.694 | 0.712 | 0.536 |
| Require 1.5 times the victims' reads | 0.695 | 0.719 | 0.518 |
| Halve the counts twice as often | 0.693 | 0.710 | 0.558 |
| Charge an eviction with 0.3 of the victim's other rows | 0.694 | 0.716 | 0.522 |
| Let a key displace chunks that can move elsewhere | 0.696 | 0.707 | 0.553 |
| Count every hit | 0.697 | 0.710 | 0.556 |
| Fill on the miss that admits | 0.706 | 0.721 | 0.547 |
| Choose by the counts of 0.75 M reads, without collisions | 0.754 | | |

Most of the gap is collisions: a key has one first row, and a second choice would cost a round trip, because a hit uses all
20 stages. Filling on the admitting miss needs a lease that the read does not have. The ratio of 1.5 with faster halving
was built. It gained 0.000 to 0.003 in the mean for the three sizes and lost 0.009 after a change of hot keys in the largest
cache, so it was dropped.
