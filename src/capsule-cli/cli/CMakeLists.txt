file(GLOB sources CONFIGURE_DEPENDS *.cc)
capsule_add_executable(capsule
  SOURCES ${sources}
  DEPENDS CLI11::CLI11 nlohmann_json::nlohmann_json
          # Cluster life cycle.
          capsule_launcher absl::time

          # Allocations and programs.
          capsule_client capsule_pipeline
          # Services.
          capsule_memcached capsule_udp_proxy

          # Load generation.
          capsule_loadgen
)
target_compile_definitions(capsule PRIVATE CAPSULE_VERSION="${PROJECT_VERSION}")

# It packs small objects into fewer pages than glibc's malloc. See journal/tenant-cost.md.
capsule_link_jemalloc(capsule)
