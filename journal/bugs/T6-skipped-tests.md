# T6: skipped tests did not fail CI

**Found by** the independent review of the checks, by reading.

`scripts/check_required_tests.py` looked only at five name prefixes, and ctest counted a pytest file with skipped tests as
passed. Now ctest reports such a file as skipped, and any skipped test of the release build fails CI. Two kinds are only listed:
the tests of the AVX2 and AVX-512 interpreters if `/proc/cpuinfo` lacks their flags, and a few inconclusive history scenarios.
`tests/repository/test_required_tests.py` has a case for each rule.

Not investigated: the one failure of a store test on etcd 3.5.30, and the one timeout of memcached's `binary-extstore` test.
The package sources at hand, Debian 12 and conda-forge, offered no etcd newer than 3.4.23.
