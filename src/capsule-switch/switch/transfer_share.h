// Divides one window among the moves that a tenant has to one switch. All moves to a switch use one
// connection, so that window is what the chunks of other tenants queue behind.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <utility>
#include <variant>

#include "capsule/limits.h"
#include "memory/delta.h"

namespace capsule::control {

// One move's share, for as long as the object exists.
class TransferShare {
 public:
  // By tenant ID and destination. The owners of an entry are its shares.
  using Registry = std::map<std::pair<uint32_t, SwitchId>, std::weak_ptr<std::monostate>>;

  TransferShare(Registry& registry, uint32_t tenant_id, SwitchId destination_id) {
    std::erase_if(registry, [](const auto& entry) { return entry.second.expired(); });
    std::weak_ptr<std::monostate>& entry = registry[{tenant_id, destination_id}];
    window_ = entry.lock();
    if (!window_) entry = window_ = std::make_shared<std::monostate>();
  }
  TransferShare(const TransferShare&) = delete;
  TransferShare& operator=(const TransferShare&) = delete;

  // The size of the move's next chunk. No move ever waits for another.
  size_t GetChunkWords() const {
    return std::max(memory::CollectJob::kChunkWords / window_.use_count(), kMinChunkWords);
  }

 private:
  static constexpr size_t kMinChunkWords = 2 * kBlockWords;

  std::shared_ptr<std::monostate> window_;
};

}  // namespace capsule::control
