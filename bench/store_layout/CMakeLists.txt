capsule_add_executable(store_layout_bench SOURCES main.cc
                       DEPENDS capsule_launcher capsule_store CLI11::CLI11)
