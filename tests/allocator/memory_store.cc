#include "allocator/memory_store.h"

#include <utility>

#include "base/check.h"

namespace capsule::allocator {
namespace {

constexpr size_t kMaxOperations = 1024;
constexpr size_t kMaxHistorySize = 64;
constexpr size_t kMaxEtcdTransactionBytes = size_t{1536} * 1024;

}  // namespace

StoreResult MemoryStore::Apply(const StoreRead& read) const {
  StoreResult result{read.call_id, StoreResult::Outcome::kOk, {}, revision};
  for (auto entry = values.lower_bound(read.key);
       entry != values.end() &&
       (read.is_prefix ? entry->first.starts_with(read.key) : entry->first == read.key);
       ++entry) {
    result.entries.push_back({entry->first, entry->second});
  }
  return result;
}

StoreResult MemoryStore::Apply(const StoreWrite& write) {
  size_t byte_count = 0;
  for (const auto& [key, value] : write.puts) byte_count += key.size() + value.size();
  const size_t operation_count = write.puts.size() + write.deletes.size();
  CAPSULE_CHECK(operation_count < kMaxOperations && byte_count < kMaxEtcdTransactionBytes,
                "a transaction has {} operations and {} bytes", operation_count, byte_count);

  StoreResult result = Apply(StoreRead{write.call_id, write.compare_key, false});
  if (result.entries.empty() ? write.expected_value.has_value()
                             : result.entries.front().value != write.expected_value) {
    result.outcome = StoreResult::Outcome::kConflict;
    return result;
  }
  for (const auto& [key, value] : write.puts) values[key] = value;
  for (const std::string& key : write.deletes) values.erase(key);
  ++revision;
  history.push_back(write.puts);
  if (history.size() > kMaxHistorySize) history.pop_front();
  result.entries.clear();
  return result;
}

std::optional<StoreResult> MemoryStore::Poll(StoreWatch& watch) const {
  if (watch.call_id == 0 || watch.revision >= revision) return std::nullopt;
  const size_t lag = revision - watch.revision;
  if (lag > history.size()) {
    return StoreResult{std::exchange(watch.call_id, 0), StoreResult::Outcome::kConflict, {}};
  }
  return StoreResult{watch.call_id, StoreResult::Outcome::kOk, history[history.size() - lag],
                     ++watch.revision};
}

size_t MemoryStore::CountKeys(const std::string& prefix) const {
  return Apply(StoreRead{0, prefix, true}).entries.size();
}

size_t MemoryStore::CountBytes() const {
  size_t byte_count = 0;
  for (const auto& [key, value] : values) byte_count += key.size() + value.size();
  return byte_count;
}

}  // namespace capsule::allocator
