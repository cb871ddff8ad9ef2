capsule_add_test(ring_test SOURCES ring_test.cc DEPENDS capsule_port)
capsule_add_test(port_socket_test LABEL threads SOURCES event_loop_policy_test.cc socket_test.cc
                 DEPENDS capsule_port)
