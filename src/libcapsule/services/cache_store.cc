// CacheStore, MemoryStore and StoreExpiry.
#include <bit>
#include <cstring>
#include <typeinfo>

#include "base/status.h"
#include "base/timing.h"
#include "capsule/services/cache_origin.h"
#include "services/cache_expiry.h"

namespace capsule::services {
namespace {

thread_local bool has_called_default_get_ttl = false;

// C++ cannot ask whether a method is overridden. In the Itanium C++ ABI, an object starts with the
// address of its virtual table, and a pointer to a virtual method with its byte offset there, in
// which the lowest bit may be set.
const void* GetTtlMethodAddress(const CacheStore& store) {
  const auto method = std::bit_cast<std::array<uintptr_t, 2>>(&CacheStore::GetTtl);
  const void* const* virtual_table = nullptr;
  std::memcpy(static_cast<void*>(&virtual_table), static_cast<const void*>(&store),
              sizeof(virtual_table));
  return virtual_table[method[0] / sizeof(void*)];
}

bool OverridesGetTtl(const CacheStore& store) {
  struct DefaultStore : CacheStore {
    absl::StatusOr<std::optional<std::string_view>> Read(std::string_view /*key*/) override {
      return std::nullopt;
    }
    absl::Status Write(std::string_view /*key*/,
                       std::optional<std::string_view> /*value*/) override {
      return absl::OkStatus();
    }
  };
  return GetTtlMethodAddress(store) != GetTtlMethodAddress(DefaultStore());
}

}  // namespace

absl::Status StoreExpiry::WriteWithTtl(std::string_view key, std::string_view value,
                                       std::chrono::milliseconds ttl) {
  if (!uncacheable_key_ && OverridesGetTtl(store_)) {
    CAPSULE_RETURN_IF_ERROR(store_.WriteWithTtl(key, value, ttl));
    if (!has_get_ttl_) CAPSULE_RETURN_IF_ERROR(ProbeGetTtl(key));
    if (!uncacheable_key_) return absl::OkStatus();
  }
  return absl::UnimplementedError("a ttl needs a store that overrides GetTtl too");
}

absl::Status StoreExpiry::ProbeGetTtl(std::string_view key) {
  CAPSULE_ASSIGN_OR_RETURN(std::optional<std::string_view> value, store_.Read(key));
  if (!value) return absl::OkStatus();
  has_called_default_get_ttl = false;
  store_.GetTtl(key);
  has_get_ttl_ = !has_called_default_get_ttl;
  if (has_get_ttl_) return absl::OkStatus();
  // The key may have expired between the two calls.
  CAPSULE_ASSIGN_OR_RETURN(value, store_.Read(key));
  if (value) uncacheable_key_ = key;
  return absl::OkStatus();
}

std::chrono::milliseconds CacheStore::GetTtl(std::string_view /*key*/) {
  has_called_default_get_ttl = true;
  return kMaxCacheAge;
}

absl::Status CacheStore::WriteWithTtl(std::string_view /*key*/, std::string_view /*value*/,
                                      std::chrono::milliseconds /*ttl*/) {
  return absl::UnimplementedError("the origin's store does not support a ttl");
}

bool CacheStore::FenceEarlierOrigins() { return false; }

// It is not thread-safe, so no other call is in progress. A subclass may be.
bool MemoryStore::FenceEarlierOrigins() { return typeid(*this) == typeid(MemoryStore); }

absl::StatusOr<std::optional<std::string_view>> MemoryStore::Read(std::string_view key) {
  EraseExpiredItems();
  const auto entry = items_.find(key);
  if (entry == items_.end()) return std::nullopt;
  return entry->second.value;
}

absl::Status MemoryStore::Write(std::string_view key, std::optional<std::string_view> value) {
  EraseItem(key);
  if (value) items_.emplace(key, Item{std::string(*value)});
  return absl::OkStatus();
}

std::chrono::milliseconds MemoryStore::GetTtl(std::string_view key) {
  const auto entry = items_.find(key);
  if (entry == items_.end()) return kMaxCacheAge;
  return std::chrono::floor<std::chrono::milliseconds>(entry->second.expiry_time - Clock::now());
}

absl::Status MemoryStore::WriteWithTtl(std::string_view key, std::string_view value,
                                       std::chrono::milliseconds ttl) {
  EraseExpiredItems();
  EraseItem(key);
  const TimePoint expiry_time = Clock::now() + ttl;
  items_.emplace(key, Item{std::string(value), expiry_time});
  expiries_.emplace(expiry_time, key);
  return absl::OkStatus();
}

void MemoryStore::EraseExpiredItems() {
  while (!expiries_.empty() && expiries_.begin()->first <= Clock::now()) {
    EraseItem(expiries_.begin()->second);
  }
}

void MemoryStore::EraseItem(std::string_view key) {
  const auto entry = items_.find(key);
  if (entry == items_.end()) return;
  expiries_.erase({entry->second.expiry_time, entry->first});
  items_.erase(entry);
}

}  // namespace capsule::services
