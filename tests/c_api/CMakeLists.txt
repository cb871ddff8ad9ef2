include(${PROJECT_SOURCE_DIR}/cmake/Pytest.cmake)
capsule_add_pytest(cluster test_bindings.py)
add_dependencies(cluster_tests capsule_c)
