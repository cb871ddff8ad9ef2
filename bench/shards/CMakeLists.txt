capsule_add_executable(shard_rate_bench
  SOURCES shard_rate_bench.cc
  DEPENDS capsule_loadgen_core capsule_services)
add_dependencies(shard_rate_bench capsule-allocator capsule-switch)
