#include "services/removal_history.h"

#include <bitset>
#include <map>
#include <mutex>

#include "base/fork.h"
#include "client/record_observer.h"
#include "services/known_pins.h"
#include "services/stored_pool.h"

namespace capsule::services {
namespace {

struct History {
  uint32_t epoch = 0;
  uint64_t metadata_version = 0;
  std::vector<std::string> endpoints;
  std::bitset<kMaxEndpoints> removed_backends;
};

struct HistoryTable {
  ForkSafeMutex mutex;
  std::map<AllocationId, History> histories;
};

HistoryTable& GetHistoryTable() {
  static HistoryTable& table = *new HistoryTable;
  return table;
}

void ApplyRecord(const AllocationInfo& info, History& history) {
  const AllocationSpec& spec = info.spec;
  if (std::pair(info.epoch, spec.metadata_version) <=
      std::pair(history.epoch, history.metadata_version)) {
    return;
  }
  if (info.epoch != history.epoch) history.removed_backends.reset();
  // A version that this process has not received may have removed any backend.
  if (spec.metadata_version > history.metadata_version + 1 && history.epoch != 0) {
    InvalidatePins(Completion::HashAllocationId(info.id));
  }
  const Pool pool = ParseStoredPool(spec.metadata).value_or(Pool());
  for (const uint32_t backend : pool.removed_backends) history.removed_backends.set(backend);
  for (uint32_t backend = 0; backend < history.endpoints.size(); ++backend) {
    const std::string& endpoint = history.endpoints[backend];
    if (!endpoint.empty() && endpoint != GetEndpoint(spec, backend)) {
      history.removed_backends.set(backend);
    }
  }
  history.epoch = info.epoch;
  history.metadata_version = spec.metadata_version;
  history.endpoints = spec.endpoints;
}

void ObserveRecord(const AllocationInfo& info) {
  HistoryTable& table = GetHistoryTable();
  const std::scoped_lock lock(table.mutex);
  const auto entry = table.histories.find(info.id);
  if (entry != table.histories.end()) ApplyRecord(info, entry->second);
}

}  // namespace

void TrackRemovals(const AllocationInfo& info) {
  client::SetRecordObserver(&ObserveRecord);
  HistoryTable& table = GetHistoryTable();
  const std::scoped_lock lock(table.mutex);
  ApplyRecord(info, table.histories[info.id]);
}

bool MayHaveBeenRemoved(AllocationId id, uint32_t epoch, uint32_t backend) {
  HistoryTable& table = GetHistoryTable();
  const std::scoped_lock lock(table.mutex);
  const History& history = table.histories[id];
  return history.epoch != epoch || history.removed_backends[backend];
}

}  // namespace capsule::services
