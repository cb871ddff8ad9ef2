include(${PROJECT_SOURCE_DIR}/cmake/Pytest.cmake)
capsule_add_pytest(cluster test_alloc.py test_operator.py test_rack.py test_programs.py test_stored_data.py)
