capsule_add_executable(channel_benchmark
  SOURCES channel_benchmark.cc
  DEPENDS capsule_channel benchmark::benchmark_main)

capsule_add_executable(lossy_path_bench
  SOURCES lossy_path_bench.cc
  DEPENDS capsule_emulated_network)
