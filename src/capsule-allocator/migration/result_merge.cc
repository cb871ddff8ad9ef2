// A request had a result for each attempt, in any cell, and a cancellation left a tombstone in
// every cell. The merged ledger keeps the result that a repetition of the request would have got.
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "allocator_limits/limits.h"
#include "capsule/legacy_cells.pb.h"
#include "migration/merge_parts.h"

namespace capsule::migration {
namespace {

constexpr size_t kMergedPageBytes = 2048;
// The leader would drop any excess over its limit in one transaction.
constexpr size_t kMaxMergedResultBytes = allocator::kMaxResultPageCount * kMergedPageBytes / 4;

// In ascending order of precedence.
enum class Outcome { kAttemptRefused, kCancelledInAdvance, kFailed, kSucceeded };

struct StoredResult {
  Outcome outcome = Outcome::kAttemptRefused;
  proto::RequestResult result;
};

// Entries that only the protocol between cells has read.
bool IsTransferEntry(std::string_view key) {
  return key.starts_with("imported/") || key.starts_with("exported/") ||
         key.starts_with("pending/") || key.starts_with("omitted/");
}

absl::StatusOr<StoredResult> ConvertResult(proto::RequestResult result) {
  proto::LedgerResponse response;
  proto::legacy::CellResponse legacy;
  if (!response.ParseFromString(result.response()) || !legacy.ParseFromString(result.response())) {
    return absl::DataLossError("a request's result is damaged; restore the store from a backup");
  }
  Outcome outcome = Outcome::kFailed;
  if (response.status_code() == 0) {
    outcome = Outcome::kSucceeded;
  } else if (legacy.has_fallback()) {
    outcome = Outcome::kAttemptRefused;
  } else if (result.request_digest() == 0) {
    outcome = Outcome::kCancelledInAdvance;
  }
  result.set_request_key(GetFirstAttemptKey(result.request_key()));
  result.set_response(SerializeKnownFields(std::move(response)));
  result.DiscardUnknownFields();
  return StoredResult{outcome, std::move(result)};
}

class ResultMerger {
 public:
  explicit ResultMerger(const RequestSummary& requests)
      : requests_(requests), max_dropped_time_ms_(requests.max_dropped_time_ms) {}

  absl::Status AddCell(const allocator::LedgerSnapshot& cell) {
    bool is_first_page = true;
    for (const std::string& bytes : cell.result_pages) {
      proto::ResultPage page;
      if (!page.ParseFromString(bytes)) {
        return absl::DataLossError("a page of results is damaged; restore the store from a backup");
      }
      if (std::exchange(is_first_page, false)) RecordDrop(page.max_earlier_request_time_ms());
      start_unix_ms_ = std::max(start_unix_ms_, page.start_unix_ms());
      for (const proto::RequestResult& result : page.results()) {
        CAPSULE_RETURN_IF_ERROR(AddResult(result));
      }
    }
    return absl::OkStatus();
  }

  void WritePages(StoreContents& merged) {
    const std::vector<const proto::RequestResult*> results = SelectResults();
    proto::ResultPage page;
    page.set_start_unix_ms(start_unix_ms_);
    page.set_max_earlier_request_time_ms(max_dropped_time_ms_);
    int64_t max_time_ms = max_dropped_time_ms_;
    for (const proto::RequestResult* result : results) {
      if (!page.results().empty() &&
          page.ByteSizeLong() + result->ByteSizeLong() > kMergedPageBytes) {
        merged[allocator::GetResultPageKey(page.number())] = page.SerializeAsString();
        page.clear_results();
        page.set_number(page.number() + 1);
        page.set_max_earlier_request_time_ms(max_time_ms);
      }
      *page.add_results() = *result;
      max_time_ms = std::max(max_time_ms, result->request_time_ms());
    }
    // Even an empty page holds the time of the dropped results.
    merged[allocator::GetResultPageKey(page.number())] = page.SerializeAsString();
  }

 private:
  void RecordDrop(int64_t time_ms) {
    max_dropped_time_ms_ = std::max(max_dropped_time_ms_, time_ms);
  }

  absl::Status AddResult(const proto::RequestResult& result) {
    if (result.request_key().starts_with("omitted/")) RecordDrop(result.request_time_ms());
    if (IsTransferEntry(result.request_key())) return absl::OkStatus();
    CAPSULE_ASSIGN_OR_RETURN(StoredResult converted, ConvertResult(result));
    const auto get_rank = [](const StoredResult& entry) {
      return std::pair(entry.outcome, entry.result.request_time_ms());
    };
    StoredResult& best = results_[converted.result.request_key()];
    if (get_rank(converted) >= get_rank(best)) best = std::move(converted);
    return absl::OkStatus();
  }

  bool IsFinal(const StoredResult& entry) const {
    if (requests_.running_keys.contains(entry.result.request_key())) return false;
    if (entry.outcome == Outcome::kAttemptRefused) return false;
    // Otherwise another cell may have dropped the success of a later attempt.
    const int64_t time_ms = entry.result.request_time_ms();
    return entry.outcome == Outcome::kSucceeded || time_ms == 0 || time_ms > max_dropped_time_ms_;
  }

  // The oldest is first.
  std::vector<const proto::RequestResult*> SelectResults() {
    std::vector<const proto::RequestResult*> results;
    size_t byte_count = 0;
    for (const auto& [key, entry] : results_) {
      if (!IsFinal(entry)) continue;
      results.push_back(&entry.result);
      byte_count += entry.result.ByteSizeLong();
    }
    std::ranges::stable_sort(results, {}, &proto::RequestResult::request_time_ms);
    auto first_kept = results.begin();
    for (; byte_count > kMaxMergedResultBytes; ++first_kept) {
      byte_count -= (*first_kept)->ByteSizeLong();
      RecordDrop((*first_kept)->request_time_ms());
    }
    results.erase(results.begin(), first_kept);
    return results;
  }

  const RequestSummary& requests_;
  // A request up to this time that has no result gets UNKNOWN, and does not run.
  int64_t max_dropped_time_ms_;
  int64_t start_unix_ms_ = 0;
  // By request key.
  std::map<std::string, StoredResult> results_;
};

}  // namespace

std::string GetFirstAttemptKey(std::string_view request_key) {
  for (const std::string_view prefix : {"queued/", "memory/"}) {
    if (request_key.starts_with(prefix)) {
      return std::string(prefix) + GetFirstAttemptKey(request_key.substr(prefix.size()));
    }
  }
  // A tenant ID or nothing for the operator, the attempt, and the request ID.
  const std::vector<std::string> parts =
      absl::StrSplit(std::string(request_key), absl::MaxSplits('/', 2));
  if (parts.size() < 3 || !std::ranges::all_of(parts[0], absl::ascii_isdigit)) {
    return std::string(request_key);
  }
  return absl::StrCat(parts[0], "/0/", parts[2]);
}

absl::Status MergeResults(const CellSnapshots& cells, const RequestSummary& requests,
                          StoreContents& merged) {
  ResultMerger merger(requests);
  for (const allocator::LedgerSnapshot& cell : cells) {
    CAPSULE_RETURN_IF_ERROR(merger.AddCell(cell));
    for (proto::RequestResult list : cell.eviction_lists) {
      list.set_request_key(GetFirstAttemptKey(list.request_key()));
      merged[allocator::GetEvictionListKey(list.request_key())] = SerializeKnownFields(list);
    }
  }
  merger.WritePages(merged);
  return absl::OkStatus();
}

}  // namespace capsule::migration
