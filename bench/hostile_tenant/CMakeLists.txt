capsule_add_executable(hostile_tenant_bench SOURCES floods.cc main.cc
                       DEPENDS capsule_launcher capsule_rpc CLI11::CLI11)
add_dependencies(hostile_tenant_bench capsule-allocator capsule-switch)
