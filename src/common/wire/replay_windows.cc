// The windows of a ReplayCache, and the choice of what to evict.
#include <algorithm>
#include <utility>

#include "wire/replay_cache.h"

namespace capsule::wire {
namespace {

// An eviction closes the least recently used of this many windows.
constexpr uint32_t kEvictionSampleCount = 16;
// Each new window checks this many others, so idle ones are closed faster than they accumulate.
constexpr uint32_t kIdleChecksPerOpen = 4;

}  // namespace

uint32_t ReplayCache::OpenWindow(uint32_t tenant_id, TimePoint now) {
  CloseIdleWindows(now);
  const auto own = std::ranges::find(accounts_, tenant_id, &Account::tenant_id);
  if (own != accounts_.end() && own->usage.window_count == limits_.tenant_window_count) {
    EvictWindow(*own);
  } else if (total_.window_count == limits_.window_count) {
    EvictWindow(SelectLargeAccount(&Usage::window_count));
  }
  if (free_window_ == kNone) {
    free_window_ = windows_.size();
    windows_.emplace_back();
    recent_numbers_.emplace_back();
    skipped_ranges_.emplace_back();
  }
  const uint32_t index = std::exchange(free_window_, windows_[free_window_].next_window);
  Window& window = windows_[index] = {};
  recent_numbers_[index] = {};
  skipped_ranges_[index] = {};
  window.last_use_time = now;
  window.account_index = FindOrAddAccount(tenant_id);
  Account& account = accounts_[window.account_index];
  if (account.usage.window_count++ == 0) {
    ++used_account_count_;
    window.next_window = index;
  } else {
    window.next_window = std::exchange(windows_[account.cursor].next_window, index);
  }
  account.cursor = index;
  ++total_.window_count;
  return index;
}

uint32_t ReplayCache::FindOrAddAccount(uint32_t tenant_id) {
  auto account = std::ranges::find(accounts_, tenant_id, &Account::tenant_id);
  if (account == accounts_.end()) {
    account = std::ranges::find(accounts_, 0U,
                                [](const Account& other) { return other.usage.window_count; });
  }
  if (account == accounts_.end()) account = accounts_.emplace(account);
  account->tenant_id = tenant_id;
  return account - accounts_.begin();
}

ReplayCache::Account& ReplayCache::SelectLargeAccount(uint32_t Usage::* resource) {
  const uint32_t mean = std::max(total_.*resource / used_account_count_, 1U);
  while (accounts_[eviction_account_index_].usage.*resource < mean) {
    eviction_account_index_ = (eviction_account_index_ + 1) % accounts_.size();
  }
  return accounts_[eviction_account_index_];
}

void ReplayCache::EvictEntry(Account& account) {
  const uint32_t mean = std::max(account.usage.chunk_count / account.usage.window_count, 1U);
  while (windows_[windows_[account.cursor].next_window].chunk_count < mean) {
    account.cursor = windows_[account.cursor].next_window;
  }
  ReleaseOldestEntry(windows_[account.cursor].next_window);
}

void ReplayCache::EvictWindow(Account& account) {
  const auto get_time_of_next = [this](uint32_t index) {
    return windows_[windows_[index].next_window].last_use_time;
  };
  uint32_t index = account.cursor;
  for (uint32_t count = 1; count < kEvictionSampleCount; ++count) {
    index = windows_[index].next_window;
    if (get_time_of_next(index) < get_time_of_next(account.cursor)) account.cursor = index;
  }
  CloseWindowAfterCursor(account);
}

void ReplayCache::CloseIdleWindows(TimePoint now) {
  for (uint32_t count = 0; count < kIdleChecksPerOpen && total_.window_count > 0; ++count) {
    Account& account = accounts_[expiry_account_index_];
    if (account.usage.window_count > 0) {
      const uint32_t index = windows_[account.cursor].next_window;
      if (now - windows_[index].last_use_time >= limits_.idle_timeout) {
        CloseWindowAfterCursor(account);
        continue;
      }
      account.cursor = index;
    }
    expiry_account_index_ = (expiry_account_index_ + 1) % accounts_.size();
  }
}

void ReplayCache::CloseWindowAfterCursor(Account& account) {
  const uint32_t index = windows_[account.cursor].next_window;
  Window& window = windows_[index];
  while (window.entry_count > 0) ReleaseOldestEntry(index);
  if (window.highest_admitted > 0) {
    latest_forgotten_time_ = std::max(latest_forgotten_time_, window.last_use_time);
  }
  window.label = {};
  windows_[account.cursor].next_window = window.next_window;
  window.next_window = std::exchange(free_window_, index);
  --total_.window_count;
  if (--account.usage.window_count == 0) --used_account_count_;
}

}  // namespace capsule::wire
