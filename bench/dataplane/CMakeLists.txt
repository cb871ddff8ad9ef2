capsule_add_library(capsule_bench_traffic SOURCES traffic.cc
                    DEPENDS capsule_pipeline capsule_loadgen_core)
target_include_directories(capsule_bench_traffic PUBLIC ${PROJECT_SOURCE_DIR}/bench)

capsule_add_executable(pipeline_bench
  SOURCES pipeline_bench.cc schedules.cc vectorized_schedule.cc
  DEPENDS capsule_bench_traffic benchmark::benchmark)
