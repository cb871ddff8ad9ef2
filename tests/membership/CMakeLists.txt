capsule_add_test(lease_test SOURCES lease_test.cc DEPENDS capsule_membership)
