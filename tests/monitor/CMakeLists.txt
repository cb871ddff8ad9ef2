include(${PROJECT_SOURCE_DIR}/cmake/Pytest.cmake)
capsule_add_pytest(cluster test_dashboard.py test_metrics.py test_status.py)
capsule_add_test(fleet_view_test SOURCES fleet_view_test.cc DEPENDS capsule_monitor)
capsule_add_test(monitor_server_test SOURCES monitor_server_test.cc DEPENDS capsule_monitor
  LABEL threads)
