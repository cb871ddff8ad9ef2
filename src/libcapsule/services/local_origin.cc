#include "services/local_origin.h"

#include <algorithm>
#include <map>

namespace capsule::services {
namespace {

struct LocalOriginTable {
  ForkSafeMutex mutex;
  std::multimap<AllocationId, const LocalOrigin*> origins;
};

LocalOriginTable& GetLocalOriginTable() {
  // Never destroyed: an origin may have static storage duration.
  static LocalOriginTable& table = *new LocalOriginTable;
  return table;
}

}  // namespace

LocalOrigin::LocalOrigin(AllocationId id) : id_(id) {
  LocalOriginTable& table = GetLocalOriginTable();
  const std::scoped_lock lock(table.mutex);
  table.origins.emplace(id_, this);
}

LocalOrigin::~LocalOrigin() {
  LocalOriginTable& table = GetLocalOriginTable();
  const std::scoped_lock lock(table.mutex);
  const auto [first, last] = table.origins.equal_range(id_);
  table.origins.erase(
      std::find_if(first, last, [this](const auto& entry) { return entry.second == this; }));
}

bool LocalOrigin::HasPeerWithWrites() const {
  LocalOriginTable& table = GetLocalOriginTable();
  const std::scoped_lock lock(table.mutex);
  const auto [first, last] = table.origins.equal_range(id_);
  return std::any_of(first, last, [this](const auto& entry) {
    const LocalOrigin& peer = *entry.second;
    return &peer != this && !peer.owner_.IsInherited() && peer.has_writes_;
  });
}

}  // namespace capsule::services
