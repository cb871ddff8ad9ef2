capsule_add_executable(channel_benchmark
  SOURCES channel_benchmark.cc
  DEPENDS capsule_channel benchmark::benchmark_main)
