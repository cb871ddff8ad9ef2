include(${PROJECT_SOURCE_DIR}/cmake/Pytest.cmake)
capsule_add_pytest(cluster test_readme.py test_required_tests.py test_layers.py test_structure.py
                   test_known_issues.py)
