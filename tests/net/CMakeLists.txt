capsule_add_test(message_bus_test SOURCES message_bus_test.cc DEPENDS capsule_net LABEL threads)
capsule_add_test(dead_peer_test SOURCES dead_peer_test.cc
                 DEPENDS capsule_launcher capsule_net capsule_wire)
