#include "store/database_check.h"

#include <algorithm>
#include <set>
#include <thread>

#include "allocator_limits/limits.h"
#include "store/page_vote.h"

namespace capsule::store {
namespace {

using etcdserverpb::RangeRequest;
using etcdserverpb::RangeResponse;

constexpr int64_t kPeerComparisonKeyCount = 500;

RangeRequest MakePageRequest(const std::string& last_key, int64_t key_count) {
  RangeRequest request;
  request.set_key(last_key + '\0');
  // To etcd this means every later key.
  request.set_range_end(std::string(1, '\0'));
  request.set_limit(key_count);
  request.set_serializable(true);
  return request;
}

// Waits until the own member has applied every entry that a voter knew to be committed at the call.
// No copy of the database that it had received by then can be installed afterwards.
absl::Status WaitForOwnMember(BlockingEtcdClient& etcd_client, size_t own_endpoint_index) {
  uint64_t commit_index = 0;
  for (size_t index = 0; index < etcd_client.endpoint_count(); ++index) {
    const auto status = etcd_client.CallAndWait(index, kStatusMethod, {}, kAdminCallTimeout);
    if (status.ok()) commit_index = std::max(commit_index, status->raft_index());
  }
  for (const TimePoint deadline = Clock::now() + kAdminCallTimeout; Clock::now() < deadline;) {
    CAPSULE_ASSIGN_OR_RETURN(
        const auto status,
        etcd_client.CallAndWait(own_endpoint_index, kStatusMethod, {}, kAdminCallTimeout));
    if (status.raft_applied_index() >= commit_index) return absl::OkStatus();
    std::this_thread::sleep_for(kRevisionPollInterval);
  }
  return absl::UnavailableError("it has not caught up with the other members");
}

// `request` has the revision at which the other members have answered it with `expected_page`.
absl::Status CheckOwnPage(BlockingEtcdClient& etcd_client, size_t own_endpoint_index,
                          RangeRequest request, const RangeResponse& expected_page) {
  request.set_serializable(true);
  for (const TimePoint deadline = Clock::now() + kAdminCallTimeout;;) {
    const auto page =
        etcd_client.CallAndWait(own_endpoint_index, kRangeMethod, request, kAdminCallTimeout);
    if (page.ok()) {
      if (HaveSameEntries(*page, expected_page)) return absl::OkStatus();
      return absl::DataLossError("its copy of the database differs from the other members");
    }
    // OUT_OF_RANGE: the member has not applied the revision yet.
    if (!absl::IsOutOfRange(page.status()) || Clock::now() >= deadline) return page.status();
    std::this_thread::sleep_for(kRevisionPollInterval);
  }
}

}  // namespace

bool DatabaseCheck::HasOtherRevision(size_t endpoint_index) {
  etcdserverpb::RangeRequest request;
  request.set_key("/");
  std::vector<etcdserverpb::ResponseHeader> headers;
  for (const size_t index : {endpoint_index, own_endpoint_index_, endpoint_index}) {
    const auto response =
        etcd_client_.CallAndWait(index, kRangeMethod, request, kDatabaseCheckTimeout);
    if (!response.ok()) return false;
    headers.push_back(response->header());
  }
  return headers[0].cluster_id() == headers[1].cluster_id() &&
         !std::ranges::is_sorted(headers, {}, &etcdserverpb::ResponseHeader::revision);
}

std::optional<WriteHashes> DatabaseCheck::ReadRecentWrites() {
  const auto status =
      etcd_client_.CallAndWait(own_endpoint_index_, kStatusMethod, {}, kAdminCallTimeout);
  if (!status.ok()) return std::nullopt;
  return ReadLoggedWrites(member_directory_, checksums_.log_index() + 1, status->raft_index());
}

bool DatabaseCheck::HasAnyChangedRecord() {
  RangeResponse records;
  for (std::string last_key;; last_key = records.kvs().rbegin()->key()) {
    const auto page = etcd_client_.CallAndWait(own_endpoint_index_, kRangeMethod,
                                               MakePageRequest(last_key, kPeerComparisonKeyCount),
                                               kAdminCallTimeout);
    if (!page.ok()) return false;
    records.mutable_kvs()->MergeFrom(page->kvs());
    if (!page->more()) return checksums_.HasChangedRecord(records, ReadRecentWrites());
  }
}

// Each member decides a transaction from its own records, so damage also changes its revision.
absl::Status DatabaseCheck::CheckRevision() {
  size_t contradiction_count = 0;
  for (size_t index = 0; index < etcd_client_.endpoint_count(); ++index) {
    // Twice, because etcd 3.4 can answer one read from stale data after a pause.
    bool is_contradicted = index != own_endpoint_index_;
    for (int round = 0; round < 2 && is_contradicted; ++round)
      is_contradicted = HasOtherRevision(index);
    if (is_contradicted) ++contradiction_count;
  }
  if (contradiction_count == 1 && HasAnyChangedRecord()) {
    return absl::DataLossError("a record has changed, and another member has another revision");
  }
  if (contradiction_count < 2) return absl::OkStatus();
  return absl::DataLossError("the database has another revision than those of two other members");
}

absl::StatusOr<bool> DatabaseCheck::ComparePage(const RangeRequest& request,
                                                const RangeResponse& own_page) {
  size_t same_count = 0;
  std::vector<RangeResponse> other_pages;
  for (size_t index = 0; index < etcd_client_.endpoint_count(); ++index) {
    if (index == own_endpoint_index_) continue;
    auto page = etcd_client_.CallAndWait(index, kRangeMethod, request, kDatabaseCheckTimeout);
    if (!page.ok() || page->header().cluster_id() != own_page.header().cluster_id()) continue;
    if (HaveSameEntries(*page, own_page)) {
      ++same_count;
    } else {
      other_pages.push_back(*std::move(page));
    }
  }
  // A member that agrees may have copied the damage. If all agree, the checksums are wrong.
  if (other_pages.empty()) {
    return same_count > 0 && (same_count == etcd_client_.endpoint_count() - 1 ||
                              !checksums_.HasChangedRecord(own_page));
  }

  const std::optional<WriteHashes> logged_writes = ReadRecentWrites();
  const auto has_changed = [&](const RangeResponse& page) {
    return checksums_.HasChangedRecord(page, logged_writes);
  };
  if (!has_changed(own_page)) {
    if (same_count > 0) return true;
    std::erase_if(other_pages, has_changed);
  } else if (!std::ranges::all_of(other_pages, has_changed)) {
    return absl::DataLossError("a record fails its checksum, and another member has it intact");
  }
  for (const RangeResponse& page : other_pages) {
    if (std::ranges::count_if(other_pages, std::bind_front(HaveSameEntries, std::cref(page))) > 1) {
      return MakeError(absl::StatusCode::kDataLoss,
                       "the database differs from that of two other members at revision {}",
                       request.revision());
    }
  }
  return false;
}

absl::Status DatabaseCheck::CheckNextKeys() {
  CAPSULE_RETURN_IF_ERROR(CheckRevision());
  const auto status =
      etcd_client_.CallAndWait(own_endpoint_index_, kStatusMethod, {}, kDatabaseCheckTimeout);
  if (!status.ok()) return absl::OkStatus();
  RangeRequest request = MakePageRequest(last_key_, kDatabaseCheckKeyCount);
  const auto page =
      etcd_client_.CallAndWait(own_endpoint_index_, kRangeMethod, request, kDatabaseCheckTimeout);
  if (!page.ok()) return absl::OkStatus();
  request.set_revision(page->header().revision());
  CAPSULE_ASSIGN_OR_RETURN(const bool is_confirmed, ComparePage(request, *page));
  if (is_confirmed) {
    checksums_.AddConfirmedPage(*page, status->raft_applied_index());
    last_key_ = page->more() ? page->kvs().rbegin()->key() : "";
  }
  return absl::OkStatus();
}

absl::Status CheckDatabasesAgree(BlockingEtcdClient& etcd_client, size_t own_endpoint_index,
                                 size_t min_member_count, bool includes_own) {
  if (includes_own) CAPSULE_RETURN_IF_ERROR(WaitForOwnMember(etcd_client, own_endpoint_index));
  std::set<size_t> skipped_indexes = {own_endpoint_index};
  for (std::string last_key;;) {
    RangeRequest request = MakePageRequest(last_key, kPeerComparisonKeyCount);
    std::optional<RangeResponse> first_page;
    for (size_t index = 0; index < etcd_client.endpoint_count(); ++index) {
      if (skipped_indexes.contains(index)) continue;
      // A linearizable read waits until the member has the revision, and a learner refuses it.
      request.set_serializable(false);
      auto page = etcd_client.CallAndWait(index, kRangeMethod, request, kAdminCallTimeout);
      if (!page.ok() && !absl::IsOutOfRange(page.status())) {
        skipped_indexes.insert(index);
      } else if (!page.ok() || (first_page && !HaveSameEntries(*first_page, *page))) {
        return absl::DataLossError(
            "the other members have different records, and it could copy the damaged ones. If that "
            "lasts, restart the allocator with the faulty disk on an empty directory");
      } else if (!first_page) {
        request.set_revision(page->header().revision());
        first_page = *std::move(page);
      }
    }
    if (!first_page || etcd_client.endpoint_count() - skipped_indexes.size() < min_member_count) {
      return MakeError(absl::StatusCode::kUnavailable,
                       "it copies the store once {} members have answered with the same records",
                       min_member_count);
    }
    if (includes_own) {
      CAPSULE_RETURN_IF_ERROR(CheckOwnPage(etcd_client, own_endpoint_index, request, *first_page));
    }
    if (!first_page->more()) return absl::OkStatus();
    last_key = first_page->kvs().rbegin()->key();
  }
}

}  // namespace capsule::store
