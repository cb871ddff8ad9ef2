capsule_add_executable(cell_core_bench SOURCES main.cc
                       DEPENDS capsule_allocator_test_support CLI11::CLI11)

# The allocator's malloc, as in capsule-allocator.
if(NOT CAPSULE_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(cell_core_bench PRIVATE PkgConfig::jemalloc)
endif()
