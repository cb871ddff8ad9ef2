#include "capsule/services/heavy_hitters.h"

#include "base/status.h"
#include "c_api/operation_table.h"

// NOLINTBEGIN(readability-identifier-naming)
struct capsule_heavy_hitters {
  std::shared_ptr<const capsule::services::HeavyHitters> service;
};

struct capsule_report {
  std::vector<capsule::services::HeavyHitter> hitters;
  uint64_t total;
  uint64_t omitted_count_bound;
  // Points into `hitters`.
  std::vector<capsule_top_key> keys{};
};
// NOLINTEND(readability-identifier-naming)

namespace capsule::c_api {
namespace {

using services::HeavyHitters;

absl::Status ParseKeyCount(const Completion& completion, OperationResult& result) {
  CAPSULE_ASSIGN_OR_RETURN(const services::KeyCount count, HeavyHitters::ParseReply(completion));
  result.SetWords(count.estimate, count.total);
  return absl::OkStatus();
}

}  // namespace

extern "C" {

capsule_error* capsule_heavy_hitters_open(const capsule_allocation* allocation,
                                          capsule_heavy_hitters** heavy_hitters) {
  return StoreHandle(MakeShared(HeavyHitters::Open(allocation->allocation)), heavy_hitters);
}

void capsule_heavy_hitters_destroy(capsule_heavy_hitters* heavy_hitters) { delete heavy_hitters; }

capsule_error* capsule_heavy_hitters_submit_add(const capsule_heavy_hitters* heavy_hitters,
                                                capsule_channel* channel, uint64_t key,
                                                uint32_t weight, uint64_t tag) {
  return channel->table.Start(
      tag, heavy_hitters->service, ParseKeyCount, [&](Channel& target, uint64_t capsule_tag) {
        return ToSubmitStatus(heavy_hitters->service->SubmitAdd(target, key, weight, capsule_tag));
      });
}

capsule_error* capsule_heavy_hitters_submit_add_string(const capsule_heavy_hitters* heavy_hitters,
                                                       capsule_channel* channel, const char* key,
                                                       size_t key_size, uint32_t weight,
                                                       uint64_t tag) {
  return channel->table.Start(tag, heavy_hitters->service, ParseKeyCount,
                              [&](Channel& target, uint64_t capsule_tag) {
                                return heavy_hitters->service->SubmitAdd(
                                    target, std::string_view(key, key_size), weight, capsule_tag);
                              });
}

capsule_error* capsule_heavy_hitters_read(const capsule_heavy_hitters* heavy_hitters,
                                          capsule_client* client, size_t key_limit, bool reset,
                                          capsule_report** report) {
  const auto counts = heavy_hitters->service->Read(*client->client, reset);
  if (!counts.ok()) return ToError(counts.status());
  *report = new capsule_report{counts->GetTopKeys(key_limit), counts->GetTotal(),
                               counts->GetOmittedCountBound()};
  for (const auto& [key, estimate, text] : (*report)->hitters) {
    (*report)->keys.push_back(
        {key, estimate, text ? text->data() : nullptr, text ? text->size() : 0});
  }
  return nullptr;
}

void capsule_report_destroy(capsule_report* report) { delete report; }

size_t capsule_report_get_top_keys(const capsule_report* report, const capsule_top_key** keys) {
  *keys = report->keys.data();
  return report->keys.size();
}

uint64_t capsule_report_get_total(const capsule_report* report) { return report->total; }

uint64_t capsule_report_get_omitted_count_bound(const capsule_report* report) {
  return report->omitted_count_bound;
}
}

}  // namespace capsule::c_api
