capsule_add_executable(doorbell_bench SOURCES doorbell_bench.cc
  DEPENDS capsule_base benchmark::benchmark)
