#include "allocator/result_store.h"

#include <algorithm>
#include <utility>

#include "allocator/encoded_fields.h"
#include "allocator/ledger_format.h"
#include "base/check.h"

namespace capsule::allocator {
namespace {

// A page is rewritten by each transaction that adds to it, and a new leader reads every page. One
// holds about 8 results.
constexpr size_t kPageBytes = 2048;
// The cells share the first number, which bounds what a takeover loads and a compaction visits.
constexpr size_t kMinFleetPageCount = 4096;
constexpr size_t kMinCellPageCount = 512;
constexpr size_t kMaxPageCount = 16384;
constexpr size_t kMaxPagesDroppedPerTick = 32;
// The fields of a page other than its results, or the tag and length of one result.
constexpr size_t kMaxHeaderBytes = 32;

}  // namespace

absl::Status ResultStore::Load(std::vector<std::string> pages) {
  entry_numbers_.reserve(pages.size() * 10);
  for (std::string& bytes : pages) {
    Page& page = pages_.emplace_back(Page{.bytes = std::move(bytes)});
    FieldReader field(page.bytes);
    bool is_intact = true;
    while (is_intact && field.ReadField()) {
      if (field.number() == proto::ResultPage::kResultsFieldNumber) {
        is_intact = IndexResult(field.bytes());
      } else if (field.number() == proto::ResultPage::kNumberFieldNumber) {
        page.number = field.integer();
      } else if (field.number() == proto::ResultPage::kStartUnixMsFieldNumber) {
        page.start_unix_ms = static_cast<int64_t>(field.integer());
      } else if (field.number() == proto::ResultPage::kMaxEarlierRequestTimeMsFieldNumber) {
        page.max_earlier_time_ms = static_cast<int64_t>(field.integer());
        max_time_ms_ = std::max(max_time_ms_, page.max_earlier_time_ms);
      }
    }
    if (!is_intact || field.is_damaged()) {
      return absl::DataLossError(
          "a page of request results is damaged; restore the store from a backup");
    }
  }
  return absl::OkStatus();
}

void ResultStore::Add(const proto::RequestResult& result, Mutation& mutation) {
  const size_t size = result.ByteSizeLong();
  if (pages_.empty() ||
      pages_.back().bytes.size() + kMaxHeaderBytes + size > pages_.back().bytes.capacity()) {
    StartPage(size, mutation);
  }
  Page& page = pages_.back();
  AppendFieldHeader(proto::ResultPage::kResultsFieldNumber, size, page.bytes);
  result.AppendToString(&page.bytes);
  IndexResult(std::string_view(page.bytes).substr(page.bytes.size() - size));
  mutation.writes.push_back({GetResultPageKey(context_.options.cell, page.number), page.bytes});
}

void ResultStore::Tick() {
  const size_t min_page_count =
      std::max(kMinFleetPageCount / context_.options.cell_count, kMinCellPageCount);
  if (pages_.size() <= min_page_count) return;
  const int64_t now_unix_ms = context_.options.get_unix_time_ms();
  Mutation mutation;
  // The results of a page are older than the start of the next.
  while (pages_.size() > min_page_count && mutation.writes.size() < kMaxPagesDroppedPerTick &&
         pages_[1].start_unix_ms + kRetryWindow.count() <= now_unix_ms) {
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

void ResultStore::ExportResults(AllocationId id, size_t max_count,
                                proto::CellMessage& message) const {
  const auto newest = newest_entry_numbers_.find(id);
  uint64_t number = newest == newest_entry_numbers_.end() ? 0 : newest->second;
  auto& results = *message.mutable_results();
  while (number >= first_entry_number_ && std::cmp_less(results.size(), max_count)) {
    const Entry& entry = entries_[number - first_entry_number_];
    results.Add(ParseResult(entry));
    number = entry.previous_number;
  }
  std::reverse(results.pointer_begin(), results.pointer_end());
  int64_t max_omitted_time_ms = GetMaxDroppedTimeMs();
  while (number >= first_entry_number_) {
    const Entry& entry = entries_[number - first_entry_number_];
    max_omitted_time_ms = std::max(max_omitted_time_ms, entry.time_ms);
    number = entry.previous_number;
  }
  message.set_results_complete_since_unix_ms(max_omitted_time_ms + 1);
}

int64_t ResultStore::GetMaxDroppedTimeMs() const {
  return pages_.empty() ? 0 : pages_.front().max_earlier_time_ms;
}

proto::RequestResult ResultStore::ParseResult(const Entry& entry) {
  proto::RequestResult result;
  CAPSULE_CHECK(result.ParseFromArray(entry.result.data(), static_cast<int>(entry.result.size())),
                "an indexed result of {} bytes is damaged", entry.result.size());
  return result;
}

void ResultStore::StartPage(size_t first_result_size, Mutation& mutation) {
  proto::ResultPage header;
  header.set_number(pages_.empty() ? 0 : pages_.back().number + 1);
  header.set_start_unix_ms(context_.options.get_unix_time_ms());
  header.set_max_earlier_request_time_ms(max_time_ms_);
  Page& page = pages_.emplace_back(Page{header.number(), header.start_unix_ms(), max_time_ms_, {}});
  page.bytes.reserve(std::max(kPageBytes - 1, first_result_size + 2 * kMaxHeaderBytes));
  header.AppendToString(&page.bytes);
  if (pages_.size() > kMaxPageCount) DropOldestPage(mutation);
}

bool ResultStore::IndexResult(std::string_view result) {
  Entry entry{.result = result, .key = {}};
  FieldReader field(result);
  while (field.ReadField()) {
    if (field.number() == proto::RequestResult::kRequestKeyFieldNumber) {
      entry.key = field.bytes();
    } else if (field.number() == proto::RequestResult::kAllocationIdFieldNumber) {
      entry.allocation_id = field.integer();
    } else if (field.number() == proto::RequestResult::kRequestTimeMsFieldNumber) {
      entry.time_ms = static_cast<int64_t>(field.integer());
    }
  }
  max_time_ms_ = std::max(max_time_ms_, entry.time_ms);
  const uint64_t number = first_entry_number_ + entries_.size();
  // A second result with the same key is ignored, so the map's key points into the older page.
  entry_numbers_.emplace(entry.key, number);
  if (entry.allocation_id != 0) {
    entry.previous_number = std::exchange(newest_entry_numbers_[entry.allocation_id], number);
  }
  entries_.push_back(entry);
  ++pages_.back().entry_count;
  return !field.is_damaged();
}

void ResultStore::DropOldestPage(Mutation& mutation) {
  const Page& page = pages_.front();
  for (size_t index = 0; index < page.entry_count; ++index) {
    entry_numbers_.prefetch(entries_[index].key);
    newest_entry_numbers_.prefetch(entries_[index].allocation_id);
  }
  for (size_t index = 0; index < page.entry_count; ++index, ++first_entry_number_) {
    const Entry& entry = entries_.front();
    entry_numbers_.erase(entry.key);
    const auto newest = newest_entry_numbers_.find(entry.allocation_id);
    if (newest != newest_entry_numbers_.end() && newest->second == first_entry_number_) {
      newest_entry_numbers_.erase(newest);
    }
    entries_.pop_front();
  }
  mutation.writes.push_back({GetResultPageKey(context_.options.cell, page.number), std::nullopt});
  pages_.pop_front();
}

}  // namespace capsule::allocator
