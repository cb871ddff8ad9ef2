// The results of finished requests, in the store's pages and indexed by request key. The oldest
// page is dropped first: once it is neither among the newest 4,096 nor younger
// than the retry window, and at once when there are 16,384. A page with one long result counts by
// its size. Before that limit drops a recent result, it is copied to the newest page, unless its
// caller has more than its share.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/status.h>

#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "allocator_limits/limits.h"
#include "ledger/follower.h"

namespace capsule::allocator {

class ResultStore {
 public:
  ResultStore(Context& context, Ledger& ledger) : context_(context), ledger_(ledger) {}

  // Until the term begins: indexes the pages that `follower` has received since the last call.
  void Follow(Follower& follower);
  // The last such call. DATA_LOSS if a page is damaged.
  absl::Status Load(Follower& follower);

  // Adds the write of the result's page to `mutation`. It replaces an earlier result of its key.
  void Add(const proto::RequestResult& result, Mutation& mutation);

  // Copies a bounded number of recent results, and drops a bounded number of expired pages.
  void Tick();

  std::optional<proto::RequestResult> Find(std::string_view key) const;

  // The highest request time of any result that has been dropped.
  int64_t GetMaxDroppedTimeMs() const;

 private:
  struct Page {
    uint64_t number = 0;
    int64_t start_unix_ms = 0;
    int64_t max_earlier_time_ms = 0;
    size_t entry_count = 0;
    // At least the nominal size of a page.
    size_t byte_count = 0;
  };
  struct Entry {
    // A serialized RequestResult.
    std::string result;
    std::string key;
    int64_t time_ms = 0;
    // `added_byte_count_` when the entry was indexed.
    uint64_t byte_offset = 0;
    // The end of its retry window. That of an earlier leader's entry counts from its indexing.
    TimePoint expiry_time = {};
  };

  static proto::RequestResult ParseResult(const Entry& entry);
  // Returns false, and leaves the index incomplete, if a page is damaged or the pages do not
  // continue those of the index.
  bool IndexNewPages(Follower& follower);
  // The same with an empty index.
  bool IndexAllPages(Follower& follower);
  void StartPage();
  void IndexPage(const proto::ResultPage& page);
  // `result` is in the newest page.
  void IndexResult(const proto::RequestResult& result);
  // Requires two pages.
  bool IsOldestPageExpired(int64_t now_unix_ms) const;
  void DropOldestPage(Mutation& mutation);
  // `entry` is the newest of its key.
  void EraseKey(const Entry& entry);
  void CopyRecentResults();

  Context& context_;
  Ledger& ledger_;
  // Follow() has stopped at a damaged page.
  bool is_damaged_ = false;
  std::deque<Page> pages_;
  // The sum over `pages_`.
  size_t byte_count_ = 0;
  // The same, including the dropped ones.
  uint64_t added_byte_count_ = 0;
  // The last of `pages_`, as a serialized ResultPage.
  std::string newest_page_;
  // Oldest first. They are numbered consecutively from `first_entry_number_`.
  std::deque<Entry> entries_;
  uint64_t first_entry_number_ = 1;
  // CopyRecentResults has checked the entries before it.
  uint64_t next_copy_number_ = 1;
  // The highest request time of any result, dropped or not.
  int64_t max_time_ms_ = 0;
  // The hash maps are never iterated.
  absl::flat_hash_map<std::string_view, uint64_t> entry_numbers_;
  // Of the results in `entry_numbers_`, by the first component of their keys.
  absl::flat_hash_map<std::string, size_t> caller_byte_counts_;
};

}  // namespace capsule::allocator
