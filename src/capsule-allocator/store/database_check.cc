#include "store/database_check.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "store/page_vote.h"

namespace capsule::store {

absl::Status DatabaseCheck::CheckNextKeys() {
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
