capsule_add_executable(cache-admission-study SOURCES cache_admission.cc DEPENDS capsule_isa)
capsule_add_executable(flow-table-study SOURCES flow_table.cc DEPENDS capsule_isa)
capsule_add_executable(cache-size-study SOURCES cache_sizes.cc DEPENDS capsule_services)
capsule_add_executable(cache-store-concurrency-study SOURCES cache_store_concurrency.cc
  DEPENDS capsule_services)
capsule_add_executable(cache-daily-cycle-study SOURCES cache_daily_cycle.cc
  DEPENDS capsule_services)
