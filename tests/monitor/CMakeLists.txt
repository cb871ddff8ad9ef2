include(${PROJECT_SOURCE_DIR}/cmake/Pytest.cmake)
capsule_add_pytest(cluster test_dashboard.py test_metrics.py)
