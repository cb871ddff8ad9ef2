capsule_add_library(capsule_bench_traffic SOURCES traffic.cc
                    DEPENDS capsule_pipeline capsule_loadgen_core capsule_placement)
target_include_directories(capsule_bench_traffic PUBLIC ${PROJECT_SOURCE_DIR}/bench)

capsule_add_executable(pipeline_bench
  SOURCES pipeline_bench.cc scalar_interpreter.cc schedules.cc vectorized_schedule.cc
  DEPENDS capsule_bench_traffic benchmark::benchmark)

pkg_check_modules(xdp REQUIRED IMPORTED_TARGET libxdp)
capsule_add_executable(socket_bench
  SOURCES load.cc memcached_load.cc servers.cc socket_bench.cc xdp_switch.cc
  DEPENDS capsule_bench_traffic capsule_dataplane capsule_launcher CLI11::CLI11 PkgConfig::xdp)

capsule_add_executable(lane_bench SOURCES lane_bench.cc
                       DEPENDS capsule_bench_traffic capsule_dataplane CLI11::CLI11)
