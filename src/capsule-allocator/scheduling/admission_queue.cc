#include "scheduling/admission_queue.h"

#include <utility>

namespace capsule::allocator {

bool AdmissionQueue::Push(uint32_t tenant_id, std::string key) {
  if (size_ == kMaxAdmissionQueueSize) return false;
  std::deque<std::string>& keys = keys_by_tenant_[tenant_id];
  if (keys.size() == kMaxTenantAdmissionQueueSize) return false;
  if (keys.empty()) tenant_order_.push_back(tenant_id);
  keys.push_back(std::move(key));
  ++size_;
  return true;
}

void AdmissionQueue::Remove(uint32_t tenant_id, const std::string& key) {
  const auto entry = keys_by_tenant_.find(tenant_id);
  if (entry == keys_by_tenant_.end()) return;
  const bool was_oldest = entry->second.front() == key;
  size_ -= std::erase(entry->second, key);
  if (entry->second.empty()) {
    keys_by_tenant_.erase(entry);
    tenant_order_.remove(tenant_id);
  } else if (was_oldest) {
    // The tenant's next request has not been tried.
    StartRound();
  }
}

bool AdmissionQueue::IsHead(uint32_t tenant_id, const std::string& key) const {
  const auto entry = keys_by_tenant_.find(tenant_id);
  return entry == keys_by_tenant_.end() ? size_ < kMaxAdmissionQueueSize
                                        : entry->second.front() == key;
}

std::optional<std::string> AdmissionQueue::TakeTurn() {
  if (remaining_turn_count_ == 0 || tenant_order_.empty()) return std::nullopt;
  --remaining_turn_count_;
  tenant_order_.splice(tenant_order_.end(), tenant_order_, tenant_order_.begin());
  return keys_by_tenant_.at(tenant_order_.back()).front();
}

}  // namespace capsule::allocator
