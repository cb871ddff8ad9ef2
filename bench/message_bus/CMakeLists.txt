capsule_add_executable(message_bus_bench
  SOURCES message_bus_bench.cc
  DEPENDS capsule_net benchmark::benchmark_main)
