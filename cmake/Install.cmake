# Install rules, the CMake package and the Debian packages (`cpack` in the build directory).
include(CMakePackageConfigHelpers)

# Tenants link one shared library, so Asio, protobuf and the other internals stay out of their build.
set(public_libraries capsule_base capsule_channel capsule_client capsule_isa capsule_pipeline
                     capsule_services capsule_wire)
add_library(capsule_shared SHARED)
foreach(library IN LISTS public_libraries)
  target_sources(capsule_shared PRIVATE $<TARGET_OBJECTS:${library}>)
endforeach()
target_link_libraries(capsule_shared PRIVATE ${public_libraries} capsule_embedding
                      PUBLIC absl::status absl::statusor Threads::Threads)
# Threads run its destructors when they exit, so dlclose must not unload it.
target_link_options(capsule_shared PRIVATE LINKER:--exclude-libs,ALL LINKER:-z,nodelete)
target_compile_features(capsule_shared PUBLIC cxx_std_20)
set_target_properties(capsule_shared PROPERTIES
  OUTPUT_NAME capsule
  EXPORT_NAME capsule
  LINKER_LANGUAGE CXX
  VERSION ${PROJECT_VERSION}
  # Any release can change the layout of a public structure.
  SOVERSION ${PROJECT_VERSION})

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/Capsule)
install(TARGETS capsule capsule-agent capsule-allocator capsule-switch)
install(TARGETS capsule_shared EXPORT CapsuleTargets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/capsule TYPE INCLUDE)
install(DIRECTORY go/ DESTINATION ${CMAKE_INSTALL_DATADIR}/gocode/src/capsule PATTERN *_test.go EXCLUDE)
install(EXPORT CapsuleTargets NAMESPACE Capsule:: DESTINATION ${package_directory})
write_basic_package_version_file(CapsuleConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES packaging/CapsuleConfig.cmake ${PROJECT_BINARY_DIR}/CapsuleConfigVersion.cmake
        DESTINATION ${package_directory})
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(FILES packaging/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME capsule.conf)
# The manual and every file that it links to, at their paths in the repository.
set(manual_directory ${CMAKE_INSTALL_DATADIR}/doc/capsule)
install(DIRECTORY docs examples journal proto DESTINATION ${manual_directory}
        PATTERN CMakeLists.txt EXCLUDE)
foreach(path README.md CHANGELOG.md bench/peers/README.md packaging/fleet.example.toml
             tools/wireshark/capsule.lua)
  cmake_path(GET path PARENT_PATH directory)
  install(FILES ${path} DESTINATION ${manual_directory}/${directory})
endforeach()
install(FILES packaging/fleet.example.toml packaging/prometheus/alerts.yml tools/wireshark/capsule.lua
        DESTINATION ${CMAKE_INSTALL_DATADIR}/capsule)
install(DIRECTORY bench/workloads DESTINATION ${CMAKE_INSTALL_DATADIR}/capsule)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME capsule)
set(CPACK_PACKAGE_CONTACT "Capsule maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Programmable switch memory for many tenants")
set(CPACK_PACKAGE_DESCRIPTION
    "The switch, the allocator, the host agent, the capsule command and the client libraries.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# The main package holds every file without a component.
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_NAME capsule)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_DEPENDS adduser)
# A host that runs only switches or clients needs none of these.
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_RECOMMENDS "etcd-server, etcd-client, iproute2, nftables")
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_SUGGESTS libabsl-dev)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/postinst
    ${PROJECT_SOURCE_DIR}/packaging/debian/prerm ${PROJECT_SOURCE_DIR}/packaging/debian/postrm
    ${PROJECT_SOURCE_DIR}/packaging/debian/triggers)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_DPDK_DESCRIPTION "A switch that receives and sends capsules through DPDK.")
set(CPACK_DEBIAN_DPDK_PACKAGE_DEPENDS "capsule (= ${PROJECT_VERSION}), librte-mempool-ring23")
set(CPACK_DEBIAN_DPDK_PACKAGE_RECOMMENDS "dpdk, librte-meta-net")
# CPack ignores the settings of a single component unless it is listed.
get_cmake_property(CPACK_COMPONENTS_ALL COMPONENTS)
include(CPack)
