#include "request_handling/result_store.h"

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/check.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

// A page is rewritten by each transaction that adds to it, and a new leader reads every page. One
// holds about 8 results.
constexpr size_t kPageBytes = 2048;
constexpr size_t kMaxByteCount = kMaxResultPageCount * kPageBytes;
constexpr size_t kMaxResultsCopiedPerTick = 256;

// See MakeRequestKey: a tenant ID, or empty for the operator. A word for an entry that is no
// result.
std::string GetCaller(const std::string& key) { return key.substr(0, key.find('/')); }

bool IsResultKey(const std::string& key) {
  return GetCaller(key).find_first_not_of("0123456789") == std::string::npos;
}

}  // namespace

void ResultStore::Follow(Follower& follower) {
  is_damaged_ = is_damaged_ || (!IndexNewPages(follower) && !IndexAllPages(follower));
}

absl::Status ResultStore::Load(Follower& follower) {
  if (std::exchange(is_damaged_, false) || !IndexNewPages(follower)) {
    if (!IndexAllPages(follower)) {
      return absl::DataLossError(
          "a page of request results is damaged; restore the store from a backup");
    }
  }
  return absl::OkStatus();
}

// A leader appends to the newest page, starts a later one, and drops the oldest.
bool ResultStore::IndexNewPages(Follower& follower) {
  const absl::btree_set<uint64_t>& numbers = follower.result_page_numbers();
  const uint64_t min_written_number = follower.TakeMinWrittenPageNumber();
  proto::ResultPage page;
  auto next = numbers.begin();
  if (!pages_.empty()) {
    const uint64_t newest_number = pages_.back().number;
    if (min_written_number < newest_number || !numbers.contains(newest_number)) return false;
    if (min_written_number == newest_number) {
      const std::string& bytes = follower.GetResultPage(newest_number);
      if (!bytes.starts_with(newest_page_) ||
          !page.ParseFromString(bytes.substr(newest_page_.size()))) {
        return false;
      }
      for (const proto::RequestResult& result : page.results()) IndexResult(result);
      newest_page_ = bytes;
    }
    for (Mutation ignored; pages_.front().number < *numbers.begin();) DropOldestPage(ignored);
    next = numbers.upper_bound(newest_number);
  }
  for (; next != numbers.end(); ++next) {
    newest_page_ = follower.GetResultPage(*next);
    if (!page.ParseFromString(newest_page_)) return false;
    IndexPage(page);
  }
  return pages_.size() == numbers.size();
}

bool ResultStore::IndexAllPages(Follower& follower) {
  for (Mutation ignored; !pages_.empty();) DropOldestPage(ignored);
  max_time_ms_ = 0;
  return IndexNewPages(follower);
}

void ResultStore::Add(const proto::RequestResult& result, Mutation& mutation) {
  if (pages_.empty() || newest_page_.size() + result.ByteSizeLong() > kPageBytes) StartPage();
  // Concatenated messages are parsed as one.
  proto::ResultPage addition;
  *addition.add_results() = result;
  addition.AppendToString(&newest_page_);
  IndexResult(result);
  while (byte_count_ > kMaxByteCount) DropOldestPage(mutation);
  mutation.writes.push_back({GetResultPageKey(pages_.back().number), newest_page_});
}

void ResultStore::CopyRecentResults() {
  next_copy_number_ = std::max(next_copy_number_, first_entry_number_);
  for (size_t copy_count = 0; copy_count < kMaxResultsCopiedPerTick &&
                              next_copy_number_ < first_entry_number_ + entries_.size();
       ++next_copy_number_) {
    const Entry& entry = entries_[next_copy_number_ - first_entry_number_];
    if (added_byte_count_ - entry.byte_offset < kMaxByteCount * 3 / 4) return;
    const std::string caller = GetCaller(entry.key);
    // An entry that says that a request has not run must be dropped before the request's result.
    if (!IsResultKey(entry.key) || context_.now >= entry.expiry_time ||
        entry_numbers_.at(entry.key) != next_copy_number_ ||
        caller_byte_counts_.at(caller) > kMaxByteCount / 2 / caller_byte_counts_.size()) {
      continue;
    }
    const TimePoint expiry_time = entry.expiry_time;
    Mutation mutation;
    Add(ParseResult(entry), mutation);
    entries_.back().expiry_time = expiry_time;
    ledger_.Append(std::move(mutation));
    ++copy_count;
  }
}

bool ResultStore::IsOldestPageExpired(int64_t now_unix_ms) const {
  // The results of a page are older than the start of the next.
  const std::chrono::milliseconds age(now_unix_ms - pages_[1].start_unix_ms);
  return age >= kRetryWindow;
}

void ResultStore::Tick() {
  // A replica may have accepted a request time and crashed before it stored its clock.
  context_.options.advance_fleet_time(GetMaxDroppedTimeMs() + 1);
  CopyRecentResults();
  constexpr size_t kMinByteCount = kPageBytes * kMinResultPageCount;
  if (byte_count_ <= kMinByteCount) return;
  const int64_t now_unix_ms = context_.GetSteadyTimeMs();
  Mutation mutation;
  while (byte_count_ > kMinByteCount && mutation.writes.size() < kMaxPagesDroppedPerTick &&
         IsOldestPageExpired(now_unix_ms)) {
    DropOldestPage(mutation);
  }
  // Many deferred deletions would delay the next change by several transactions.
  mutation.is_deferrable = mutation.writes.size() < 4;
  if (!mutation.writes.empty()) ledger_.Append(std::move(mutation));
}

std::optional<proto::RequestResult> ResultStore::Find(std::string_view key) const {
  const auto number = entry_numbers_.find(key);
  if (number == entry_numbers_.end()) return std::nullopt;
  return ParseResult(entries_[number->second - first_entry_number_]);
}

int64_t ResultStore::GetMaxDroppedTimeMs() const {
  return pages_.empty() ? 0 : pages_.front().max_earlier_time_ms;
}

proto::RequestResult ResultStore::ParseResult(const Entry& entry) {
  proto::RequestResult result;
  CAPSULE_CHECK(result.ParseFromString(entry.result), "an indexed result of {} bytes is damaged",
                entry.result.size());
  return result;
}

void ResultStore::StartPage() {
  proto::ResultPage header;
  header.set_number(pages_.empty() ? 0 : pages_.back().number + 1);
  header.set_start_unix_ms(context_.GetSteadyTimeMs());
  header.set_max_earlier_request_time_ms(max_time_ms_);
  IndexPage(header);
  header.SerializeToString(&newest_page_);
}

void ResultStore::IndexPage(const proto::ResultPage& page) {
  pages_.push_back({page.number(), page.start_unix_ms(), page.max_earlier_request_time_ms()});
  max_time_ms_ = std::max(max_time_ms_, page.max_earlier_request_time_ms());
  for (const proto::RequestResult& result : page.results()) IndexResult(result);
}

void ResultStore::IndexResult(const proto::RequestResult& result) {
  context_.work.AddLookups(1);
  const uint64_t number = first_entry_number_ + entries_.size();
  Entry& entry = entries_.emplace_back(
      Entry{result.SerializeAsString(), result.request_key(), result.request_time_ms()});
  max_time_ms_ = std::max(max_time_ms_, entry.time_ms);
  // The map's key must not point into the older page, which is dropped first.
  if (const auto older = entry_numbers_.find(entry.key); older != entry_numbers_.end()) {
    EraseKey(entries_[older->second - first_entry_number_]);
  }
  entry_numbers_.emplace(entry.key, number);
  caller_byte_counts_[GetCaller(entry.key)] += entry.result.size();
  entry.byte_offset = added_byte_count_;
  entry.expiry_time = context_.now + kRetryWindow;
  Page& page = pages_.back();
  if (page.entry_count++ == 0) {
    page.byte_count = std::max(kPageBytes, entry.result.size());
    byte_count_ += page.byte_count;
    added_byte_count_ += page.byte_count;
  }
}

void ResultStore::EraseKey(const Entry& entry) {
  entry_numbers_.erase(entry.key);
  const auto caller = caller_byte_counts_.find(GetCaller(entry.key));
  caller->second -= entry.result.size();
  if (caller->second == 0) caller_byte_counts_.erase(caller);
}

void ResultStore::DropOldestPage(Mutation& mutation) {
  const Page& page = pages_.front();
  for (size_t index = 0; index < page.entry_count; ++index) {
    entry_numbers_.prefetch(entries_[index].key);
  }
  for (size_t index = 0; index < page.entry_count; ++index, ++first_entry_number_) {
    const Entry& entry = entries_.front();
    if (entry_numbers_.at(entry.key) == first_entry_number_) EraseKey(entry);
    entries_.pop_front();
  }
  mutation.writes.push_back({GetResultPageKey(page.number), std::nullopt});
  byte_count_ -= page.byte_count;
  pages_.pop_front();
}

}  // namespace capsule::allocator
