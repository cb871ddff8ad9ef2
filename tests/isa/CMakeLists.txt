capsule_add_test(isa_test SOURCES assembler_test.cc DEPENDS capsule_isa)
