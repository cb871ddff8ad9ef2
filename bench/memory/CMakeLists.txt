capsule_add_executable(memory_job_benchmark
  SOURCES job_benchmark.cc
  DEPENDS capsule_switch_test_support)
