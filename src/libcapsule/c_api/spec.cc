// Programs and allocation specs.
#include "base/status.h"
#include "c_api/handles.h"
#include "capsule/services/cache.h"
#include "capsule/services/heavy_hitters.h"
#include "capsule/services/load_balancer.h"

namespace capsule::c_api {
namespace {

static_assert(CAPSULE_POLICY_SKETCH == static_cast<int>(TablePolicy::kSketch) &&
              CAPSULE_POLICY_KEYED == static_cast<int>(TablePolicy::kKeyed) &&
              CAPSULE_POLICY_OR == static_cast<int>(TablePolicy::kOr) &&
              CAPSULE_POLICY_SUM == static_cast<int>(TablePolicy::kSum));

capsule_error* SetTables(capsule_spec* spec, absl::StatusOr<std::vector<TableSpec>> tables) {
  if (!tables.ok()) return ToError(tables.status());
  spec->spec.tables = *std::move(tables);
  return nullptr;
}

}  // namespace

extern "C" {

capsule_error* capsule_program_assemble(const char* source, size_t source_size,
                                        capsule_program** program) try {
  return StoreHandle(MakeShared(Program::Assemble({source, source_size})), program);
} catch (const std::bad_alloc&) {
  return GetMemoryError();
}

void capsule_program_destroy(capsule_program* program) { delete program; }

capsule_spec* capsule_spec_create(const char* name) {
  return new capsule_spec{{.name = ToString(name)}};
}

void capsule_spec_destroy(capsule_spec* spec) { delete spec; }

capsule_error* capsule_spec_add_table(capsule_spec* spec, const char* name, int32_t policy,
                                      uint32_t row_count, uint32_t array_count) {
  if (policy < CAPSULE_POLICY_DIRECT || policy > CAPSULE_POLICY_SUM) {
    return ToError(MakeInvalidArgument("policy {} is not a CAPSULE_POLICY value", policy));
  }
  spec->spec.tables.push_back(
      {ToString(name), static_cast<TablePolicy>(policy), row_count, array_count});
  return nullptr;
}

capsule_error* capsule_spec_set_cache_tables(capsule_spec* spec, uint64_t word_count,
                                             uint32_t key_bytes, uint32_t value_bytes) {
  services::CacheShape shape;
  if (key_bytes != 0) shape.key_bytes = key_bytes;
  if (value_bytes != 0) shape.value_bytes = value_bytes;
  return SetTables(spec, services::Cache::MakeTables(word_count, shape));
}

capsule_error* capsule_spec_set_heavy_hitters_tables(capsule_spec* spec, uint64_t word_count,
                                                     uint32_t depth, uint32_t key_bytes) {
  return SetTables(spec, services::HeavyHitters::MakeTables(
                             word_count, depth ? depth : services::kDefaultSketchDepth, key_bytes));
}

capsule_error* capsule_spec_set_load_balancer_tables(capsule_spec* spec, uint64_t word_count) {
  return SetTables(spec, services::LoadBalancer::MakeTables(word_count));
}

void capsule_spec_add_endpoint(capsule_spec* spec, const char* address) {
  spec->spec.endpoints.push_back(ToString(address));
}

void capsule_spec_add_allowed_rack(capsule_spec* spec, uint32_t rack) {
  spec->spec.allowed_racks.push_back(rack);
}

void capsule_spec_set_groups(capsule_spec* spec, const char* affinity_group,
                             const char* anti_affinity_group) {
  spec->spec.affinity_group = ToString(affinity_group);
  spec->spec.anti_affinity_group = ToString(anti_affinity_group);
}

void capsule_spec_set_ttl(capsule_spec* spec, uint32_t ttl_s) { spec->spec.ttl_s = ttl_s; }
}

}  // namespace capsule::c_api
