include(${PROJECT_SOURCE_DIR}/cmake/Pytest.cmake)
capsule_add_pytest(cluster test_aio.py test_batches.py test_cache_sizing.py test_client.py
                   test_epochs.py test_fork.py
                   test_services.py test_shards.py test_simulator.py test_store_calls.py
                   test_stubs.py)
# Compiles the library twice, so it takes minutes on two cores.
capsule_add_pytest(package test_install.py)
if(TEST python/test_install.py)
  # ctest starts the costliest tests first.
  set_tests_properties(python/test_install.py PROPERTIES COST 100)
endif()
