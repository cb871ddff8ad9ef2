# The figures of the releases

## Release 0.3.1

Commit 0ff5e582, on fresh 32-vCPU virtual machines, in three runs that alternated with 5569e67e. No run had a wrong answer or a violation, and only `faults` had loss.
[performance.md](../docs/performance.md) has the new figures, and [separate-machines.md](separate-machines.md#the-last-table) those between machines. These are the rest of the comparison:

| Case | Figure | 0.3.1 | 0.3.0 |
|---|---|---|---|
| `main:150000` | Resize p99, ms | 32, 36, 30 | 39, 32, 75 |
| `main:300000` | p50, us | 165, 168, 151 | 442, 179, 131 |
| | Resize p99, ms | 82, 52, 38 | 49, 54, 44 |
| | Worst bystander's added p99, ms | 0.51, 0.40, 0.69 | 2.67, 0.31, 0.23 |
| `main:700000` | Resize p99, ms | 82, 85, 63 | 115, 38, 58 |
| `churn:300000` | Resize p99, ms | 163, 104, 65 | 96, 89, 67 |
| `hosts:100000` | Resize p99, ms | 46, 53, 44 | 50, 63, 38 |
| | Worst bystander's added p99, ms | 1.38, 0.89, 0.73 | 0.64, 0.59, 0.49 |
| `faults:300000` | Loss, ppm | 1,036, 1,593, 779 | 1,470, 1,219, 837 |
| | Last notice, ms | 1,356, 1,311, 1,340 | 1,328, 1,341, 1,376 |
| | Healthy p99 when a rack and the leader are killed, ms | 19, 47, 9.7 | 38, 12, 5.3 |
| | Longest gap then, ms | 437, 259, 264 | 229, 522, 463 |

**What the fixes cost on one machine.** The ranges of the two releases overlap in the rates, the p99 latencies and the resizes. So the slower resizes of e5de49ea did not recur.
The bystanders' added p99 through agents is higher in all three pairs, and once above promise 4's 1 ms; the benchmark proved no violation. Its cause was not sought.
An earlier series of four runs found [B1300](bugs/B1300-descriptor-count-collapses-a-full-process.md). In it 5569e67e died twice of B752's SIGFPE.

Against the [baseline](baseline.md), `tollgate.toml` for 5 s saturated at 21.5, 21.4 and 18.8 M/s, and e635483 at 9.6, 9.4 and 9.5: 2.3 times by the medians.
At 14.4 M/s the resize p99 was 18, 27 and 25 ms against 13, 15 and 12, and at saturation 214, 218 and 264 against 13, 14 and 14.

## Release 0.3.0

These are that release's runs, in their order. Each series had a fresh 32-vCPU virtual machine. Slashes separate a workload's phases.

| Field | Meaning |
|---|---|
| `k` | Thousands of verified capsules/s |
| `L`, `W`, `V` | Loss in ppm of the capsules sent, wrong answers, violations |
| `us` | The p50, and the healthy tenants' p99 |
| `B`, `R`, `c` | The worst bystander's added p99 in us, the resize p99 in ms, changes/s |
| `cpu` | Cores of the tenants, agents and switches |
| `S` | Steal in percent |
| `gaps`, `notice` | Each fault's longest time without an answer, and the last loss notice, in ms |

Commit 51bfff8f against 0.2.1, which is 4acd51a. Both ran the cases of the newer `bench/separate_tenants`.

```text
0.2.1, run 1
main:150000 7201k L0 W0 V0 us 1895 32725 B4071 R114.9 c42 cpu 17.1/0/9.3 S6
main:225000 8758k L0 W0 V0 us 481516 999185 B35083 R95.2 c42 cpu 18.1/0/8.3 S6.7
main:300000 11870k L0 W0 V0 us 425522 992559 B60978 R49.2 c42 cpu 20.2/0/8.4 S1.2
main:400000 13805k L0 W0 V0 us 705555 1002953 B66631 R225.7 c42 cpu 22.2/0/8.4 S0.2
main:600000 13650k L0 W0 V0 us 927906 1005526 B721 R291.1 c42 cpu 22.1/0/8.4 S0.4
processes:3000 144k L0 W0 V0 us 482 10895 B700 R45.1 c36 cpu 16.3/0/7.2 S0.9
0.3.0, run 1
main:150000 7199k L0 W0 V0 us 72 282 B74 R55.5 c42 cpu 16.1/0/12.2 S0.1
main:225000 10801k L0 W0 V0 us 146 817 B383 R59.7 c42 cpu 16.1/0/12.3 S0.1
main:300000 14400k L0 W0 V0 us 270 1734 B655 R27.2 c42 cpu 16.1/0/12.3 S0.2
main:400000 19201k L0 W0 V0 us 1286 8332 B1808 R45 c42 cpu 16.2/0/12.3 S0.1
main:600000 23590k L0 W0 V0 us 471701 994566 B37637 R69 c42 cpu 16.2/0/12.5 S0.1
processes:3000 144k L0 W0 V0 us 646 4780 B576 R47.1 c40 cpu 16.8/0/7.9 S0.3
hosts:100000 4801k L0 W0 V0 us 984 2857 B560 R45 c42 cpu 8.1/8/12.2 S0
containers:100000 4801k L0 W0 V0 us 1186 3666 B717 R58.6 c42 cpu 8.1/8/12.3 S0.1
hosts:300000 11293k L0 W0 V0 us 635984 1629819 B41910 R58.6 c42 cpu 12.2/4/12.2 S0.1
processes:300000 14399k L0 W0 V0 us 2406 46063 B4206 R50.2 c40 cpu 20/0/8.3 S0.1
churn:300000 14399k L0 W0 V0 us 788 108293 B8180 R129.6 c385 cpu 17.4/0/10.2 S0.1
faults:300000 14399/14399/14338/14338k L830 W0 V0 us 374 1463/1880/2293/26050 B851 R251.8 c42 cpu 16.1/0/12.4 S0 gaps [62,1364,940,940] notice 1295
0.2.1, run 2
main:150000 7200k L0 W0 V0 us 711 3695 B899 R35.4 c42 cpu 17.2/0/9.4 S0.1
main:225000 10800k L0 W0 V0 us 978 6141 B1916 R25.6 c42 cpu 18.2/0/8.4 S0
main:300000 13697k L0 W0 V0 us 119304 720977 B32857 R42.9 c42 cpu 20.2/0/8.4 S0
main:400000 16244k L0 W0 V0 us 282060 984457 B33990 R234 c42 cpu 22.1/0/8.5 S0
main:600000 15336k L0 W0 V0 us 923200 1005939 B750 R127.5 c42 cpu 22.1/0/8.4 S0
processes:3000 144k L0 W0 V0 us 415 6722 B978 R38.7 c36 cpu 15.9/0/7.2 S0.1
0.3.0, run 2
main:150000 7199k L0 W0 V0 us 83 290 B93 R49.2 c42 cpu 16.1/0/12.3 S0
main:225000 10801k L0 W0 V0 us 118 600 B227 R45 c42 cpu 16.1/0/12.3 S0
main:300000 14400k L0 W0 V0 us 343 1797 B639 R83.7 c42 cpu 16.1/0/12.2 S0
main:400000 19203k L0 W0 V0 us 1171 8808 B1269 R56.5 c42 cpu 16.2/0/12.4 S0.2
main:600000 22692k L0 W0 V0 us 567019 1001062 B42484 R54.4 c42 cpu 16.2/0/12.5 S0.1
processes:3000 144k L0 W0 V0 us 675 5559 B1840 R54.4 c40 cpu 16.8/0/7.9 S0.8
hosts:100000 4801k L0 W0 V0 us 964 2801 B887 R63.9 c42 cpu 8.1/8/12.2 S0.1
containers:100000 4801k L0 W0 V0 us 942 2672 B548 R119.3 c42 cpu 8.1/8/12.2 S0
hosts:300000 12040k L0 W0 V0 us 324391 2267858 B31307 R62.8 c42 cpu 12.2/4/12.1 S0
processes:300000 14397k L0 W0 V0 us 1612 7208 B2070 R25.1 c40 cpu 20/0/8.3 S0
churn:300000 14402k L0 W0 V0 us 597 9842 B1650 R102.6 c386 cpu 17.4/0/10.1 S0
faults:300000 14400/14395/14318/14365k L1569 W0 V0 us 183 1054/1132/1221/9924 B398 R79.8 c42 cpu 16.1/0/12.3 S0 gaps [95,1411,218,218] notice 1341
0.2.1, run 3
main:150000 7200k L0 W0 V0 us 394 1841 B581 R24 c42 cpu 17.2/0/9.4 S0
main:225000 10801k L0 W0 V0 us 948 6198 B3797 R29.8 c42 cpu 18.3/0/8.4 S0
main:300000 13650k L0 W0 V0 us 103685 757901 B18968 R42.9 c42 cpu 20.2/0/8.4 S0
main:400000 16299k L0 W0 V0 us 211594 968495 B63341 R333.9 c42 cpu 22.1/0/8.5 S0
main:600000 15135k L0 W0 V0 us 918693 1004641 B2801 R308.7 c42 cpu 22.2/0/8.4 S0.1
processes:3000 144k L0 W0 V0 us 411 5683 B1631 R33 c36 cpu 16.1/0/7.3 S0.1
0.3.0, run 3
main:150000 7199k L0 W0 V0 us 68 274 B59 R23 c42 cpu 16.1/0/12.2 S0
main:225000 10800k L0 W0 V0 us 91 512 B247 R41.8 c42 cpu 16.1/0/12.2 S0
main:300000 14401k L0 W0 V0 us 248 1653 B374 R39.8 c42 cpu 16.1/0/12.3 S0
main:400000 19200k L0 W0 V0 us 953 4445 B1358 R31.9 c42 cpu 16.2/0/12.3 S0
main:600000 26269k L0 W0 V0 us 202804 936578 B35721 R96.3 c42 cpu 16.2/0/12.5 S0
processes:3000 144k L0 W0 V0 us 585 3719 B784 R42.9 c40 cpu 16.5/0/8 S0.1
hosts:100000 4801k L0 W0 V0 us 931 3369 B908 R40.8 c42 cpu 8.1/8/12.3 S0
containers:100000 4801k L0 W0 V0 us 1026 3332 B1094 R47.7 c42 cpu 8.1/8/12.3 S0
hosts:300000 11787k L0 W0 V0 us 386839 1032600 B34142 R48.2 c42 cpu 12.2/4/12.2 S0
processes:300000 14379k L0 W0 V0 us 3029 321289 B33746 R60.7 c40 cpu 20/0/8.3 S0.2
churn:300000 14403k L0 W0 V0 us 778 18635 B6292 R90.1 c386 cpu 17.4/0/10.1 S0
faults:300000 14399/14397/14319/14378k L1430 W0 V0 us 446 2125/2249/3092/21385 B762 R126 c42 cpu 16.1/0/12.4 S0.1 gaps [67,1413,571,571] notice 1314
```

Commit dd087699, which adds two fixes of the allocator, against e635483. `saturated` is `tollgate.toml` at 48 M/s, and `s1000` is `switches-1000.toml`.
`pareto` has seed 17, Pareto sizes at 75% utilization, 4,000 ageing changes and `churn.tenant_zipf = 0.5`.

The peers ran with `--runs 1 --attempts 1`. An entry is thousands for each server CPU second, `@`, and the p99 in us. `m` is memcached, `V` Valkey, `C` Capsule and `cm` its front end.
The counter on UDP did not poll. In those lines `U` counts missing answers, and `S` is the highest steal as a ratio.

```text
baseline, run 1
tollgate 8598k L0 W0 V0 us 926960 1004219 B66277 R12 c42 cpu 11.1/0/10.8 S0.3
saturated 9203k L0 W0 V0 us 936411 1004696 B156 R15.2 c42 cpu 11.3/0/11.4 S0.6
0.3.0, run 1
tollgate 14322k L0 W0 V0 us 11082 380121 B12590 R29.3 c42 cpu 14.1/0/12.5 S1
saturated 19743k L0 W0 V0 us 928903 1004474 B1071 R196.8 c42 cpu 17/0/13.4 S0.5
overload:4000000 3159/1000/1000k L0 W0 V0 us 325 3630/137/106 B0 R0 c0 cpu 12/0/1 S0
overload:8000000 3138/1992/2001k L0 W0 V0 us 1738 3708/1331/177 B0 R0 c0 cpu 12/0/1 S0
overload-udp:300000 286/76/75k L0 W0 V0 us 464 51372/699/368 B0 R0 c0 cpu 12/0/1 S0
overload-udp:600000 410/149/150k L0 W0 V0 us 4405 48667/6700/590 B0 R0 c0 cpu 12/0/1 S0
epoll-udp:20833 1001k L0 W0 V0 us 1286 20344 B7963 R18.3 c42 cpu 18.1/0/8.2 S0
pareto 2401k L0 W0 V0 us 39 142 B45 R64 c38 cpu 16.1/0/12.4 S0
s1000 200k L0 W0 V0 us 1444 11459 B0 R91.7 c2007 cpu 6.7/0/14.3 S0
counter m 142@827 V 115@975 Clanes 553@168 CUDP 171@500 Cagent 572@217 W0 U0 S0
multiget m 1084@311 V 1603@141 Clanes 1796@102 CUDP 783@240 cmlanes 413@520 W0 U0 S0
reads m 126@885 V 127@803 Clanes 565@279 CUDP 129@2392 Cagent 356@451 W0 U0 S0
writes m 185@1327 V 1004@197 Clanes 937@184 CUDP 408@422 cmlanes 100@2081 W0 U0 S0
store 77.4% 79.3% 78.7%
baseline, run 2
tollgate 7545k L0 W0 V0 us 920106 1004252 B66920 R19.9 c42 cpu 10.3/0/9.7 S6.5
saturated 6497k L0 W0 V0 us 938399 1005013 B321 R28.2 c42 cpu 9.6/0/8.4 S12
0.3.0, run 2
tollgate 14114k L0 W0 V0 us 30460 445346 B8298 R63.4 c42 cpu 14/0/12.3 S4.5
saturated 19571k L0 W0 V0 us 930569 1004558 B27245 R213.5 c42 cpu 17/0/13.4 S0.9
overload:4000000 3439/1002/999k L0 W0 V0 us 321 3397/160/98 B0 R0 c0 cpu 12/0/1 S0.1
overload:8000000 2722/1989/2000k L0 W0 V0 us 1830 3693/1867/249 B0 R0 c0 cpu 12/0/1 S0
overload-udp:300000 269/76/75k L0 W0 V0 us 1045 60783/604/321 B0 R0 c0 cpu 12/0/1 S0
overload-udp:600000 355/146/150k L0 W0 V0 us 6038 114051/10366/851 B0 R0 c0 cpu 12/0/1 S0
epoll-udp:20833 1001k L0 W0 V0 us 1800 25454 B6269 R25.4 c42 cpu 18.1/0/8.2 S0.4
pareto 2401k L0 W0 V0 us 46 239 B335 R86.1 c38 cpu 16/0/12.4 S2.1
s1000 200k L0 W0 V0 us 1593 13774 B0 R114.2 c2007 cpu 6.8/0/14.4 S0.3
counter m 107@1229 V 127@827 Clanes 906@97 CUDP 153@983 Cagent 462@274 W0 U0 S0
multiget m 1239@311 V 1918@127 Clanes 1745@106 CUDP 809@223 cmlanes 490@430 W0 U0 S0.0034
reads m 76@1327 V 115@909 Clanes 536@256 CUDP 131@2884 Cagent 311@520 W0 U0 S0
writes m 192@1065 V 1030@191 Clanes 756@246 CUDP 315@590 cmlanes 97@2458 W0 U0 S0
store 77.1% 78.0% 78.4%
baseline, run 3
tollgate 6772k L0 W0 V0 us 923931 1004522 B22629 R20.9 c42 cpu 10/0/9 S8.6
saturated 8134k L0 W0 V0 us 937871 1004801 B107 R19.3 c42 cpu 10.8/0/10.4 S3.1
0.3.0, run 3
tollgate 14357k L0 W0 V0 us 995 210713 B3508 R32.5 c42 cpu 14.1/0/12.3 S0.5
saturated 9763k L12 W0 V0 us 955756 2230256 B30140 R2942.9 c29 cpu 12.5/0/9.7 S31.6
overload:4000000 1874/751/969k L0 W0 V0 us 1560 14728/24940/11369 B0 R0 c0 cpu 11.4/0/0.9 S6.2
overload:8000000 2285/1916/1723k L0 W0 V0 us 1914 9721/84262/40600 B0 R0 c0 cpu 11.5/0/0.9 S5.9
overload-udp:300000 182/74/72k L0 W0 V0 us 6263 70679/9716/38830 B0 R0 c0 cpu 11.4/0/0.9 S8.5
overload-udp:600000 282/137/143k L0 W0 V0 us 7447 46179/12599/20405 B0 R0 c0 cpu 11.6/0/0.9 S7.3
epoll-udp:20833 896k L206 W0 V0 us 132233 939595 B84540 R719.9 c42 cpu 9.5/0/5.1 S54.8
pareto 2401k L0 W0 V0 us 159 47042 B45229 R1762.3 c38 cpu 12.2/0/10.9 S25.2
s1000 no report; its error was not recorded
counter m 68@1868 V 85@1180 Clanes 901@145 CUDP 131@516 Cagent 379@315 W0 U0 S0.0029
multiget m 905@393 V 1004@227 Clanes 985@182 CUDP 436@393 cmlanes 301@696 W0 U0 S0
reads m 107@991 V 114@811 Clanes 486@459 CUDP 131@1049 Cagent 195@770 W0 U0 S0
writes m 133@1540 V 510@344 Clanes 339@541 CUDP 270@631 cmlanes 62@3146 W0 U0 S0.0033
store 74.6% 77.0% 77.1%
```

Commit a811a44d against 0.2.1, to tell whether the tail of shared sockets is new. It is not.

```text
0.2.1, run 1
tollgate 14360k L0 W0 V0 us 822 234001 B3612 R21.9 c42 cpu 14.1/0/12.4 S0
saturated 21538k L0 W0 V0 us 928197 1004396 B64402 R144.3 c42 cpu 17.1/0/13.4 S0
0.3.0, run 1
tollgate 14397k L0 W0 V0 us 667 49581 B658 R25.1 c42 cpu 14.1/0/12.4 S0
saturated 21577k L0 W0 V0 us 927956 1004377 B33520 R123.5 c42 cpu 17/0/13.5 S0.1
s1000 200k L0 W0 V0 us 1451 9877 B0 R108.9 c2007 cpu 6.8/0/14.4 S0.1
0.2.1, run 2
tollgate 14395k L0 W0 V0 us 511 70181 B4732 R22.5 c42 cpu 14.2/0/12.4 S0.1
saturated 21432k L0 W0 V0 us 923178 1004226 B3870 R246.6 c42 cpu 17.1/0/13.5 S0
0.3.0, run 2
tollgate 14280k L0 W0 V0 us 648 538745 B7531 R22.5 c42 cpu 14.1/0/12.4 S0
saturated 21870k L0 W0 V0 us 926292 1004280 B64316 R108.9 c42 cpu 17/0/13.5 S0
s1000 199k L0 W0 V0 us 1312 7200 B0 R88.2 c2008 cpu 6.7/0/14.4 S0
0.2.1, run 3
tollgate 14389k L0 W0 V0 us 513 166414 B799 R20.9 c42 cpu 14.2/0/12.4 S0
saturated 22128k L0 W0 V0 us 919360 1004100 B4871 R259.2 c42 cpu 17.1/0/13.5 S0
0.3.0, run 3
tollgate 14395k L0 W0 V0 us 546 109045 B9331 R33 c42 cpu 14.1/0/12.4 S0
saturated 22403k L0 W0 V0 us 930140 1004665 B66923 R129.8 c42 cpu 17/0/13.5 S0.1
s1000 200k L0 W0 V0 us 1376 8165 B0 R80.8 c2007 cpu 6.7/0/14.3 S0.1
```

Commit a811a44d against 0.2.1 on the newer processor, as `bench/separate_tenants` prints it. Programs from the Debian package, outside the checkout, had a p99 of 1.5 and 2.2 ms
at 19.2 M/s there, and saturated at 28.7 and 27.8 M/s. In two runs `tollgate.toml` had a p99 of 2.3 and 1.4 ms, and 34 ms with 0.2.1.

```text
0.2.1 main:225000 10799k/s loss 0ppm wrong 0 violations 0 | us: p50 121 p99 1266 bystander 391 | resize 21 ms | ns: -/-/- | steal 0.3%
0.2.1 main:300000 14401k/s loss 0ppm wrong 0 violations 0 | us: p50 652 p99 13643 bystander 4977 | resize 94 ms | ns: -/-/- | steal 1.4%
0.2.1 main:600000 21550k/s loss 0ppm wrong 0 violations 0 | us: p50 536471 p99 1002402 bystander 50026 | resize 234 ms | ns: -/-/- | steal 0.1%
0.3.0 main:225000 10801k/s loss 0ppm wrong 0 violations 0 | us: p50 50 p99 213 bystander 95 | resize 54 ms | ns: 1492/0/1134 | steal 0.1%
0.3.0 main:300000 14400k/s loss 0ppm wrong 0 violations 0 | us: p50 70 p99 435 bystander 148 | resize 47 ms | ns: 1120/0/853 | steal 0.1%
0.3.0 main:400000 19199k/s loss 0ppm wrong 0 violations 0 | us: p50 156 p99 2083 bystander 496 | resize 67 ms | ns: 840/0/643 | steal 0.1%
0.3.0 main:600000 28623k/s loss 0ppm wrong 0 violations 0 | us: p50 12887 p99 353412 bystander 19531 | resize 52 ms | ns: 566/0/437 | steal 0%
0.2.1 main:225000 10799k/s loss 0ppm wrong 0 violations 0 | us: p50 112 p99 1088 bystander 470 | resize 29 ms | ns: -/-/- | steal 0.1%
0.2.1 main:300000 14399k/s loss 0ppm wrong 0 violations 0 | us: p50 415 p99 3624 bystander 845 | resize 44 ms | ns: -/-/- | steal 0.1%
0.2.1 main:600000 21326k/s loss 0ppm wrong 0 violations 0 | us: p50 619338 p99 1001723 bystander 52365 | resize 184 ms | ns: -/-/- | steal 0.1%
0.3.0 main:225000 10801k/s loss 0ppm wrong 0 violations 0 | us: p50 48 p99 216 bystander 63 | resize 49 ms | ns: 1492/0/1136 | steal 0.1%
0.3.0 main:300000 14399k/s loss 0ppm wrong 0 violations 0 | us: p50 64 p99 361 bystander 337 | resize 32 ms | ns: 1119/0/853 | steal 0%
0.3.0 main:400000 19200k/s loss 0ppm wrong 0 violations 0 | us: p50 99 p99 616 bystander 252 | resize 73 ms | ns: 841/0/643 | steal 0%
0.3.0 main:600000 27562k/s loss 0ppm wrong 0 violations 0 | us: p50 86661 p99 762893 bystander 22998 | resize 59 ms | ns: 587/0/453 | steal 0.1%
0.2.1 main:225000 10797k/s loss 0ppm wrong 0 violations 0 | us: p50 129 p99 1210 bystander 511 | resize 24 ms | ns: -/-/- | steal 0.3%
0.2.1 main:300000 14400k/s loss 0ppm wrong 0 violations 0 | us: p50 373 p99 6057 bystander 1184 | resize 60 ms | ns: -/-/- | steal 0.1%
0.2.1 main:600000 22785k/s loss 0ppm wrong 0 violations 0 | us: p50 463660 p99 998077 bystander 32730 | resize 163 ms | ns: -/-/- | steal 0.1%
0.3.0 main:225000 10802k/s loss 0ppm wrong 0 violations 0 | us: p50 55 p99 290 bystander 138 | resize 59 ms | ns: 1492/0/1137 | steal 0.1%
0.3.0 main:300000 14400k/s loss 0ppm wrong 0 violations 0 | us: p50 71 p99 524 bystander 173 | resize 35 ms | ns: 1120/0/851 | steal 0%
0.3.0 main:400000 19198k/s loss 0ppm wrong 0 violations 0 | us: p50 128 p99 1059 bystander 323 | resize 35 ms | ns: 841/0/643 | steal 0%
0.3.0 main:600000 27528k/s loss 0ppm wrong 0 violations 0 | us: p50 103758 p99 647218 bystander 13626 | resize 66 ms | ns: 588/0/453 | steal 0.1%
```

## Release 0.2.0

That release had datagram rings, and an agent that merged datagrams. Bold figures missed their target. Commit 51bfff8f has the rest in docs/performance.md.

### Tenants that sleep

The `epoll` cases wait for descriptors on a few threads, and the `processes` cases in 700 processes. Each figure is one run unless it is a range.

| Case | Scheduled and verified/s | Rings: p50, p99 in ms | UDP (`-udp`) |
|---|---|---|---|
| `epoll:12500` | 0.6 M | 0.11, 0.31 | 0.45, 7.0 |
| `epoll:50000` | 2.4 M | 0.09-0.12, 0.22-0.32 | Saturates at 2.0 M |
| `epoll:100000` | 4.8 M | 0.22, 7.5 | |
| `processes:3000` | 0.144 M | 0.55, **8.8** | 0.97, 15, at 1.3% steal |
| `processes:25000` | 1.2 M | 4.8, **130** | 11, 67 |
| `processes:75000` | 3.5 M of 3.6 M | 15, **407** | 28, 812 |

**The target of 4 times the rate of UDP for processes is missed.** A wake-up costs this virtual machine 30 to 45 us
(`wakeup_bench`) on either transport, so 700 processes fill its cores at about 0.3 M/s. Beyond that, batches and delays grow.
The p99 on rings includes the setup of the links.

### One tenant against the others

`fairness_bench` sends 20,000 capsules/s beside tenants that overload the switch. That neighbor lost none.

| The others | Its p99 on rings, ms | On UDP |
|---|---|---|
| `fanout`: three forward 100,000/s each to 64 endpoints | 0.45-0.56 | **1.2-1.3** |
| `programs`: two send a new long program in each capsule | 0.07-0.12 | 0.37, 0.37, **1.5** |
| `flood`: three send as fast as they can | 0.06-0.08 | 0.34-0.37 |

In `hostile_tenant_bench` one tenant floods each control method in turn, for 1 or 1.5 s. Its neighbor's resize and snapshot p99
was 6-34 ms, and **66 ms** for one flood of watches on a host with 8% steal or more. There was no election, and an allocator
peaked at 477 MiB.

### Between machines

Tenants with sockets of their own, through the [host agent](host-agent.md) and by plain UDP. 99 virtual machines at MTU 1500: 3
allocator and 48 switch hosts with 4 vCPUs, and 48 load hosts with 6 or 8. Steal is about 3%, and up to 25% on some hosts.
User-space tunnels join them and limit a host to roughly 250,000 packets/s. **The bare UDP round trip is 2.5 ms with a p99 of
7 ms, and 4.7 and 17 ms beside the whole load.** Nothing ran on a physical NIC.

Loss is 1 - verified / scheduled, so it includes capsules that bypassed a slow switch or that a congested channel refused.
Each figure is one run unless it is a range. Latencies are those of the median host. No answer was wrong.

#### The agent's gain

Twelve hosts each loaded a rack of their own for 3 s at each rate, with 4 clients for each tenant. The table has the
highest rate at which that many hosts lost under 0.01%. The target is a gain of 5.

| Tenants on a host | 7 of 12 hosts: UDP, agent | Gain | 10 of 12 hosts: UDP, agent | Gain |
|---|---|---|---|---|
| 1 | 500,000, 750,000 | **1.5** | 150,000, 375,000 | **2.5** |
| 10 | 375,000, 1,250,000 | **3.3** | 250,000, 1,250,000 | 5.0 |
| 60 | 100,000, 1,000,000 | 10 | 75,000, 1,000,000 | 13 |

A single tenant has one switch, and its channels batch by themselves when plain UDP is congested.

### Lossy and congested paths

`build/bin/lossy_path_bench` emulates a path with a round trip of 1 ms. Every accepted capsule was answered and executed once.

| Path | Target | Measured |
|---|---|---|
| 1% loss, duplication and reordering on each hop, also with ten moves a second | p99.9 under 10 round trips | 6.3 to 6.4 |
| Three times its capacity, with queues from 0.5 ms to 5 s, or 16 channels | Goodput above 90% | 98.7% or more |
| The same with 1% loss | Goodput above 90% | 97.6% |

## Release 0.1.0

These were measured up to commit b6c482b, with wire format 1 and tenants that share sockets, on a 32-vCPU AMD EPYC virtual
machine. `baseline` is commit e635483. Bold figures missed their target.

### The main job

`capsule bench bench/workloads/tollgate.toml`: 48 switches, 3 allocators, 700 tenants of three services,
Zipf keys and 40 changes/s for 30 s. The generator, the origins and the backends are on the same machine.
`aged.toml` makes 7,000 changes first. For the comparison of bystanders, all changes fall in half of the time, at 80/s, or at
400/s in `aged-churn.toml`. Those two ran three times each with lognormal, Pareto and bimodal sizes.
Each run verified 14.4 M capsules/s with no loss and no wrong answer, 1.2 M for each switch core.

| | Target | `tollgate.toml` | `aged.toml` | `aged-churn.toml` | The same at 7.2 M/s, 3 runs |
|---|---|---|---|---|---|
| Steal, % | | 0.3, 0.5, 0.8 | 0.0 | 0.0 | 0.0 |
| p50, ms | | 0.28-0.29 | 0.24-0.25 | 0.24-0.26 | 0.26 |
| p99, ms | 1 | 0.66-0.70 | 0.53-0.57 | 0.56-0.63 | 0.63-0.64 |
| Resize, p50, ms | | 4.4-4.8 | 3.2-3.6 | 3.8-4.2 | 3.8-3.9 |
| Resize in place, p99, ms | 10 | **13, 15, 18** | 7.0-**14.5**; 5 of 9 meet it | **11.0-14.6** | **12-18** |
| Resize with a move, p99, ms | 50 | 31-43 | 16-35 | 30-42 | 21-38 |
| Move pause, p99, ms | 1 | 0.27-0.31 | 0.20-0.31 | 0.25-0.30 | 0.17-0.19 |
| Worst bystander's p99 increase, us | 200 | 185, **552, 338** | 78-118 | 176-**288**; 2 of 9 meet it | 65-77 |

The pause runs from the seal to the destination's activation. It omits the client's redirect.
Even without steal, this machine [stops its control cores](resize-tail.md) for 5 to 19 ms about once a second,
which is a large part of the tail in place. In twelve more runs at 2 to 17% steal, p99 was **1.2 to 121 ms** and resize p99 in place
**36 to 134 ms**. The worst run on record at such steal had **664 ms**, and one lost **0.09%**.

| Offered, for 6 or 8 s | Verified/s | p99 | Steal |
|---|---|---|---|
| 21.6 M/s | 21.6 M | 0.91, **1.4, 33 ms** | 0.3, 1.0, 3.9% |
| 28.8 M/s. Each run exits 1 | **28.4, 28.3, 27.9 M** | **0.65-0.88 s** | 0.4, 1.0, 3.0% |
| 48 M/s, to saturate | 33.2, 30.3, 29.5 M; 2.3-2.5 M for each switch core | | 0.9, 1.0, 3.2% |
| The same on [`baseline`](baseline.md), alternately | 7.7, 8.5, 6.9 M; 0.74-0.80 M for each switch core | | |

The ratio of the medians to `baseline` is 3.9, and 3.0 for each switch core.

#### Roofline

A loopback send costs 4.5 us whatever its size, and a batch of 64 needs about 5: the request, the reply,
two forwards and the endpoints' answers. That is 0.35 us for each capsule, or 91 M/s on 32 cores with no
other work. At saturation a capsule costs 0.56 us in the generator and at most 0.43 us in the switches.

### Scale and faults

No run had a wrong answer or a violation. Steal was at most 0.3%, except for 1.9% in the first run of 200 switches.
The target for resize p99 is 50 ms.

| Workload | Tenants | Changes/s | Verified/s | Resize p99, ms | Only those with a move |
|---|---|---|---|---|---|
| `switches-48.toml` | 960 | 96 | 0.24 M | 13, 8, 10 | 28, 28, 20 |
| `switches-200.toml` | 4,000 | 396 | 1.00 M | 39, 28, 30 | **95, 82, 115** |
| `switches-1000.toml`, 60 s | 20,000 | 1,995 | 0.20 M | **50**, 31, 35 | **122, 63, 84** |
| Then 10 s in which a rack dies | | | | 35, 32, 37 | **71, 65, 70** |
| Then 15 s in which an allocator dies | | | | **288, 73, 352** | **389, 110, 405** |
| `small-tenants.toml`: one cell of 48 | 6,000 | 2,004 | 4.80 M | 16, 15, 17 | 38, 32, 40 |

With 1,000 switches, the rack's last loss notice took 0.73-0.77 s. The allocator's cells answered a status call
again after 0.25-0.61 s, and the longest resize around that took 0.32-0.67 s. At 7 to 12% steal, resize p99
in the first 60 s was **84-640 ms**.

`faults.toml` applies every fault kind at 14.4 M/s. In each phase the p99 of answered capsules was 0.54-0.84 ms.
The busiest switch's death cost 0.3-1.0% of its phase's capsules, the leader's none, and a rack killed with the
leader 1.6%. The longest resize took 0.32 s when the leader died, and 0.77 s with the rack. The last loss notice
took 0.84 s.

| One switch through the client library, with 1 change/s, for 4 or 5 s | Verified/s | p99, with no loss |
|---|---|---|
| `peak.toml` held at 4 M/s | 4.00 M on one core | 0.61-0.74 ms |
| The same on a slower host, six runs | 4.00 M on one core | 0.84, 0.96, **1.04, 1.14, 1.29, 1.66 ms** |
| `unbatched.toml`: 4,096 sockets | 300,000 | 0.55-0.65 ms |
| `flood.toml`: the neighbors | 300,000 | 0.68-0.71 ms |
| `unbatched-flood.toml`: the neighbors | 300,000 | 0.68-0.70 ms |

On a busy host the first and third workloads had a p99 of **up to 7 ms**, and the last **1.5 ms**.

One run of `soak.toml` on 8 vCPUs answered 2,592 M capsules correctly through 71,731 changes, and leaked no
block. From minute 18 to 30 the population grew by 12%, the switches' memory by 0.9% and the allocators' by
2%. The [journal](soak.md) has the series.

Elsewhere: [refusals and fragmentation](../docs/placement.md#against-contiguous-allocation) and the
[memcached front end](../docs/memcached.md#performance).

### One switch

`socket_bench` loads one packet thread with 15 tenants (cache, balancer and sketch programs of its own),
Zipf 0.99 keys and no churn, for 1 s. Server CPU includes its kernel time. Saturated, in a closed loop:
`build/bin/socket_bench SERVER --batch N --window 8`

| Capsules per send | Echo server, M/s per core | Switch, M/s per core | Switch p99 |
|---|---|---|---|
| 1 | 0.14-0.16 | 0.24-0.29 | 0.22-0.26 ms |
| 8 | 1.05-1.24 | 1.38-1.54 | 0.28-0.29 ms |
| 32 | 3.7-4.1 | 3.3-4.3 | 0.40-0.49 ms |
| 64 | 5.7-7.2 | 5.2-7.4 | 0.39-0.71 ms |

The echo server is the roofline: it returns each send unread. The switch passes it on small batches because
it merges the replies to several queued sends.

In nine alternating pairs, cache reads of 128 B values (`--cache-only`) reached 5.6-7.9 M/s per core. One
memcached worker reached 1.35-1.60 M/s with `--batch 400`, and less with 100. The median ratio is 4.5.
**Two pairs had 3.96 and 3.99; the target is 4.**

Unbatched (`--batch 1 --sockets 2048 --threads 12 --rate 600000`), a switch holds 600,000/s without loss on
5.7-6.2 cores, at a p99 of 0.54, 0.56 and **1.02 ms**.

In `capsule bench` with polling off, a tenant's own sketch runs at 2.9-3.5 M capsules for each CPU second, and
the built-in one at 3.3-3.8 M. An idle switch in a fleet of 48 with 700 tenants uses 0.5% of a core.

The journal compares [interpreter schedules](interpreter.md),
[groups of capsules](capsule-groups.md), [designs for unbatched traffic](unbatched-traffic.md)
and [flood isolation](flood-isolation.md).

### Between machines

63 virtual machines at MTU 1500: 3 allocator hosts and 12 load hosts with 8 vCPUs, and 48 switch hosts
with 2. User-space tunnels join them, with a round trip of 2 to 3 ms, and processor speed varies by up to
a factor of 2, so these figures measure that network more than the switch. Each load host runs
`capsule bench FILE --profile P --shard I/12 --start-at T` for 15 s, with 700 tenants and 40 changes/s in
all, `max_fill_us = 1000` and 3 generator threads. Each row is one run, and latencies are the median and
the worst of the 12 hosts. No run had a wrong answer. [The journal](multi-host.md) has more.

| Offered/s | Verified/s | Not answered | Mean batch | p50 | p99 | Resize p99 | Move pause p99 |
|---|---|---|---|---|---|---|---|
| 1.44 M | 1.44 M | 0 | 26 | 2.4, 5.2 ms | 6.5, 16 ms | 23, 62 ms | 2.1, 3.5 ms |
| 9.60 M | 9.59 M | **0.06%** | 61 | 2.7, 7.7 ms | 21, 88 ms | 25, 45 ms | 2.3, 3.3 ms |
| 14.40 M | 14.17 M | **1.6%** | 64 | 3.7, 26 ms | 47, 224 ms | 38, 1,267 ms | 2.3, 6.0 ms |

**The limits of 1 ms for p99 and for a move's pause are missed**: both are below one round trip here. With
1% packet loss on every host, none of 787 moves failed, and the worst host's pause p99 was 7.5 ms.

Faults in two runs at 1.44 M capsules/s, timed from the start of the fault command:

| Fault | Last loss notice |
|---|---|
| A switch loses power | 0.70 and 0.76 s |
| A switch is paused for 3 s | 0.71 and 0.79 s |
| A switch is cut off from all nodes, but not from clients | 0.88 and 0.95 s |
| A rack is cut off | 0.91 and 0.94 s |
| The leader is cut off (one run) | None. Resize p99 was 0.67 s on the worst host |
| The leader and a switch are cut off together (one run) | 0.97 s. The new leader took 0.77 s |
| The allocators do not hear a switch for 4 s | None: its witnesses still hear it |
| All allocators lose power | None. A leader was back 2.4 s after the restart |
| All nodes lose power (one run) | 3.1 s after the restart. Every acknowledged allocation returned |

Three rolling upgrades of the allocators and all 48 switches, under the same load, lost none of 641 M
capsules and caused no loss notice. All 144 drains finished, in 0.2 to 0.6 s.

With 1,008 switches, the last loss notice arrived 0.93 s after a host's 21 switches lost power. One run of
`switches-1000.toml` on 23 hosts, with a tenth of its capsules, had a **resize p99 of 51 to 97 ms**. The longest
resize took 0.45 and **1.07 s** around two kills of an allocator, 0.84 s around a power loss, 0.79 s around a
partition, and 0.34 s while cells were handed back.

### Failover

`build/bin/control_bench` sends resizes in an open loop, with no capsules. With `--faults N` it fails the
leader of cell 0 together with the etcd leader, and records the longest call around each fault. These runs
had 2 to 8 cores of a machine that other work shared. No call failed.

| `--switches 4 --tenants 100 --rate 50 --fault`, 5 to 14 faults | Median | Maximum |
|---|---|---|
| `kill` | 462 ms | 557 ms |
| `pause` | 471 ms | 538 ms |
| `partition` | 464 ms | 476 ms |
| `wipe_disk`, with 8 cells | 420 ms | 500 ms |
| `terminate` (SIGTERM, as in a rolling upgrade) | 63 ms | 88 ms |

In the history check, which combines faults under load, the slowest failover took 0.87 s.

With `--switches 48 --tenants 700`, resize p99 was 9.3 ms at `--rate 40` and 9.1 ms at 400, in one run of 15 s each.

The journal has the [failover experiments](store-failover.md) and the
[latency of one change](change-latency.md).
