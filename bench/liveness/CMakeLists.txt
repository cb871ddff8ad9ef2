capsule_add_executable(liveness_bench SOURCES main.cc
                       DEPENDS capsule_allocator_test_support CLI11::CLI11)

# The allocator's malloc, as in capsule-allocator.
capsule_link_jemalloc(liveness_bench)
