capsule_add_test(packet_thread_test LABEL threads
  SOURCES allocation_counter.cc lane_port_test.cc packet_thread_test.cc
  DEPENDS capsule_dataplane)
# It replaces operator new, which must not be inlined.
set_source_files_properties(allocation_counter.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
capsule_add_test(flood_queues_test SOURCES flood_queues_test.cc DEPENDS capsule_dataplane)
capsule_add_test(polling_policy_test SOURCES polling_policy_test.cc DEPENDS capsule_dataplane)
capsule_add_test(dataplane_batch_test SOURCES batch_test.cc DEPENDS capsule_dataplane)
capsule_add_test(job_time_budget_test SOURCES job_time_budget_test.cc DEPENDS capsule_dataplane)
capsule_add_test(fair_scheduler_test SOURCES fair_scheduler_test.cc DEPENDS capsule_dataplane)
capsule_add_test(fragment_test SOURCES fragment_test.cc DEPENDS capsule_dataplane)
