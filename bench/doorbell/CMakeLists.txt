capsule_add_executable(doorbell_bench SOURCES doorbell_bench.cc
  DEPENDS capsule_lane benchmark::benchmark)
capsule_add_executable(wakeup_bench SOURCES wakeup_bench.cc DEPENDS capsule_base)
