capsule_add_executable(ledger_core_bench SOURCES main.cc
                       DEPENDS capsule_allocator_test_support CLI11::CLI11)

# The allocator's malloc, as in capsule-allocator.
capsule_link_jemalloc(ledger_core_bench)
