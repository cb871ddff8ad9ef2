capsule_add_test(base_test
  SOURCES address_test.cc backoff_test.cc descriptor_limit_test.cc file_test.cc hot_memory_test.cc
          indexed_pool_test.cc output_queue_test.cc scheduling_test.cc signal_mask_test.cc
          thread_test.cc
  DEPENDS capsule_base)
