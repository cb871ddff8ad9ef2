// CacheStore, its calls, and MemoryStore.
#include <cxxabi.h>

#include <typeinfo>

#include "base/status.h"
#include "base/timing.h"
#include "capsule/services/cache_origin.h"
#include "services/cache_origin_io.h"

namespace capsule::services {
namespace {

StoreResult CallStoreMethod(CacheStore& store, const StoreCall& call) {
  if (call.kind == StoreCall::Kind::kFence) {
    return {store.FenceEarlierOrigins() ? absl::OkStatus() : absl::UnavailableError("")};
  }
  if (call.kind == StoreCall::Kind::kWrite) {
    return {call.value && call.ttl.count() > 0
                ? store.WriteWithTtl(call.key_text, *call.value, call.ttl)
                : store.Write(call.key_text, call.value)};
  }
  const absl::StatusOr<std::optional<std::string_view>> value = store.Read(call.key_text);
  if (!value.ok()) return {value.status()};
  if (value->value_or("").size() > kMaxOriginValueBytes) return {CheckValueSize(**value)};
  return {.value = *value,
          .ttl = call.needs_ttl ? store.GetTtl(call.key_text) : std::chrono::milliseconds()};
}

}  // namespace

StoreResult RunStoreCall(CacheStore& store, const StoreCall& call) {
  try {
    return CallStoreMethod(store, call);
  } catch (const abi::__forced_unwind&) {
    // The thread is exiting.
    throw;
  } catch (const std::exception& error) {
    return {
        MakeError(absl::StatusCode::kInternal, "the store threw an exception: {}", error.what())};
  } catch (...) {
    return {absl::InternalError("the store threw an exception")};
  }
}

absl::Status CacheStore::WriteWithTtl(std::string_view /*key*/, std::string_view /*value*/,
                                      std::chrono::milliseconds /*ttl*/) {
  return absl::UnimplementedError("the origin's store does not support a ttl");
}

bool CacheStore::FenceEarlierOrigins() { return false; }

bool CacheStore::MayBlock() const { return true; }

// A subclass may.
bool MemoryStore::MayBlock() const { return typeid(*this) != typeid(MemoryStore); }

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
