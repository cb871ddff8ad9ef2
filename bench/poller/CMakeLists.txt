capsule_add_executable(poller_bench SOURCES poller_bench.cc
                       DEPENDS capsule_base benchmark::benchmark_main)
target_include_directories(poller_bench SYSTEM PRIVATE ${ASIO_INCLUDE_DIRECTORY})
