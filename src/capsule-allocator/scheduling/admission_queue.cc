#include "scheduling/admission_queue.h"

#include <algorithm>
#include <utility>

namespace capsule::allocator {

bool AdmissionQueue::Push(uint32_t tenant_id, std::string key, uint64_t min_word_count,
                          bool was_queued) {
  const size_t factor = was_queued ? 2 : 1;
  if (size_ >= factor * kMaxAdmissionQueueSize) return false;
  std::deque<Request>& requests = requests_by_tenant_[tenant_id];
  if (requests.size() >= factor * kMaxTenantAdmissionQueueSize) return false;
  if (requests.empty()) turns_.push_back({tenant_id, min_word_count});
  requests.push_back({std::move(key), min_word_count});
  ++size_;
  return true;
}

void AdmissionQueue::Remove(uint32_t tenant_id, const std::string& key) {
  const auto entry = requests_by_tenant_.find(tenant_id);
  if (entry == requests_by_tenant_.end()) return;
  std::deque<Request>& requests = entry->second;
  const bool was_oldest = requests.front().key == key;
  size_ -= std::erase_if(requests, [&](const Request& request) { return request.key == key; });
  if (!was_oldest) return;
  const auto turn = std::ranges::find(turns_, tenant_id, &Turn::tenant_id);
  if (requests.empty()) {
    requests_by_tenant_.erase(entry);
    turns_.erase(turn);
  } else {
    turn->min_word_count = requests.front().min_word_count;
    // The tenant's next request has not been tried.
    StartRound();
  }
}

bool AdmissionQueue::IsHead(uint32_t tenant_id, const std::string& key) const {
  const auto entry = requests_by_tenant_.find(tenant_id);
  return entry == requests_by_tenant_.end() ? size_ < kMaxAdmissionQueueSize
                                            : entry->second.front().key == key;
}

void AdmissionQueue::StartRound() {
  remaining_turn_count_ = turns_.size();
  min_remaining_word_count_ = 0;
}

std::optional<std::string> AdmissionQueue::TakeTurn(uint64_t max_word_count) {
  if (max_word_count < min_remaining_word_count_) return std::nullopt;
  uint64_t min_word_count = UINT64_MAX;
  auto turn = turns_.begin();
  for (size_t index = 0; index < remaining_turn_count_ && turn != turns_.end(); ++index, ++turn) {
    min_word_count = std::min(min_word_count, turn->min_word_count);
    if (turn->min_word_count > max_word_count) continue;
    --remaining_turn_count_;
    turns_.splice(turns_.end(), turns_, turn);
    return requests_by_tenant_.at(turn->tenant_id).front().key;
  }
  min_remaining_word_count_ = min_word_count;
  return std::nullopt;
}

}  // namespace capsule::allocator
