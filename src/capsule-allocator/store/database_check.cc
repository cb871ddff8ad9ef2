#include "store/database_check.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "store/page_vote.h"

namespace capsule::store {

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
  if (contradiction_count < 2) return absl::OkStatus();
  return absl::DataLossError("the database has another revision than those of two other members");
}

absl::Status DatabaseCheck::CheckNextKeys() {
  CAPSULE_RETURN_IF_ERROR(CheckRevision());
  etcdserverpb::RangeRequest request;
  request.set_key(last_key_ + '\0');
  // To etcd this means every later key.
  request.set_range_end(std::string(1, '\0'));
  request.set_limit(kDatabaseCheckKeyCount);
  request.set_serializable(true);
  const auto read_page = [&](size_t endpoint_index) {
    return etcd_client_.CallAndWait(endpoint_index, kRangeMethod, request, kDatabaseCheckTimeout);
  };
  const auto own_page = read_page(own_endpoint_index_);
  if (!own_page.ok()) return absl::OkStatus();
  request.set_revision(own_page->header().revision());
  std::vector<etcdserverpb::RangeResponse> other_pages;
  for (size_t index = 0; index < etcd_client_.endpoint_count(); ++index) {
    if (index == own_endpoint_index_) continue;
    auto page = read_page(index);
    if (!page.ok() || page->header().cluster_id() != own_page->header().cluster_id()) continue;
    if (HaveSameEntries(*page, *own_page)) {
      last_key_ = page->more() ? page->kvs().rbegin()->key() : "";
      break;
    }
    if (std::ranges::any_of(other_pages, std::bind_front(HaveSameEntries, std::cref(*page)))) {
      return MakeError(absl::StatusCode::kDataLoss,
                       "the database differs from that of two other members at revision {}",
                       request.revision());
    }
    other_pages.push_back(*std::move(page));
  }
  return absl::OkStatus();
}

}  // namespace capsule::store
