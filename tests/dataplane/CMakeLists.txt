capsule_add_test(packet_thread_test LABEL threads
  SOURCES allocation_counter.cc packet_thread_test.cc
  DEPENDS capsule_dataplane)
capsule_add_test(flood_queues_test SOURCES flood_queues_test.cc DEPENDS capsule_dataplane)
