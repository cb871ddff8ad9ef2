capsule_add_test(message_bus_test SOURCES message_bus_test.cc DEPENDS capsule_net LABEL threads)
