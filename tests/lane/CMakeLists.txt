capsule_add_test(lane_test SOURCES connection_test.cc lane_ring_test.cc DEPENDS capsule_lane)
