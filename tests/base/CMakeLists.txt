capsule_add_test(base_test SOURCES file_test.cc indexed_pool_test.cc DEPENDS capsule_base)
