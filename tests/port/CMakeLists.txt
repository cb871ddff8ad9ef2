capsule_add_test(ring_test SOURCES ring_test.cc DEPENDS capsule_port)
capsule_add_test(port_socket_test LABEL threads SOURCES socket_test.cc DEPENDS capsule_port)
