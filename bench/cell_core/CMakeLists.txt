capsule_add_executable(cell_core_bench SOURCES main.cc
                       DEPENDS capsule_allocator_test_support CLI11::CLI11)
