# Only these objects' C symbols are exported, so the library keeps its name across releases.
add_library(capsule_c SHARED cache.cc cache_server.cc channel.cc client.cc endpoint.cc error.cc
                             heavy_hitters.cc load_balancer.cc operation_table.cc shards.cc spec.cc)
target_link_libraries(capsule_c PRIVATE capsule_embedding capsule_services)
# Threads run its destructors when they exit, so dlclose must not unload it.
target_link_options(capsule_c PRIVATE LINKER:--version-script,${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                    LINKER:-z,nodelete)
set_target_properties(capsule_c PROPERTIES
  OUTPUT_NAME capsule-c
  SOVERSION 1
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

# One pkg-config file for the build directory, and one that finds the installation from its own path.
set(include_directory ${PROJECT_SOURCE_DIR}/include)
set(library_directory ${PROJECT_BINARY_DIR}/lib)
set(link_options " -Wl,-rpath,\${libdir}")
configure_file(capsule.pc.in ${PROJECT_BINARY_DIR}/lib/pkgconfig/capsule.pc @ONLY)
file(RELATIVE_PATH include_directory /${CMAKE_INSTALL_LIBDIR} /${CMAKE_INSTALL_INCLUDEDIR})
set(library_directory "\${pcfiledir}/..")
set(include_directory "\${libdir}/${include_directory}")
set(link_options "")
configure_file(capsule.pc.in capsule.pc @ONLY)
install(TARGETS capsule_c)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/capsule.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
