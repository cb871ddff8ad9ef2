#include "store/hash_confirmer.h"

#include <algorithm>
#include <utility>

#include "store/etcd_process.h"
#include "store/peer_client.h"

namespace capsule::store {
namespace {

// For one member. A read that is dropped beyond this asks again.
constexpr size_t kMaxWaitingRequestCount = 1024;

}  // namespace

HashConfirmer::HashConfirmer(TlsFiles tls,
                             std::function<std::vector<Address>()> list_joining_members)
    : tls_(std::move(tls)), list_joining_members_(std::move(list_joining_members)) {}

HashConfirmer::~HashConfirmer() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  wake_condition_.notify_all();
  thread_.join();
}

void HashConfirmer::ConfirmRevision(uint64_t member_id, int64_t revision,
                                    std::function<void()> on_confirmed) {
  if (list_joining_members_().empty()) return;
  const std::lock_guard lock(mutex_);
  std::vector<Request>& requests = requests_[member_id];
  if (requests.size() == kMaxWaitingRequestCount) return;
  requests.push_back({member_id, revision, std::move(on_confirmed)});
  wake_condition_.notify_all();
}

void HashConfirmer::RunLoop() {
  std::unique_lock lock(mutex_);
  while (true) {
    wake_condition_.wait(lock, [this] { return is_stopping_ || !requests_.empty(); });
    if (is_stopping_) return;
    std::map<uint64_t, std::vector<Request>> batches = std::exchange(requests_, {});
    lock.unlock();
    for (auto& [member_id, requests] : batches) {
      std::ranges::sort(requests, {}, &Request::revision);
      for (const Address address : list_joining_members_()) CompareMembers(address, requests);
    }
    lock.lock();
  }
}

void HashConfirmer::CompareMembers(Address joining_address,
                                   const std::vector<Request>& requests) const {
  const std::string joining_url = FormatUrl(joining_address);
  const auto list = FetchMembers(joining_url, tls_);
  if (!list.ok()) return;
  const auto& members = list->members();
  const auto joining = std::ranges::find_if(members, [&](const etcdserverpb::Member& member) {
    return member.peer_urls(0) == joining_url;
  });
  const auto answering =
      std::ranges::find(members, requests.back().member_id, &etcdserverpb::Member::id);
  // A learner may have an unverified copy of the other's database.
  if (joining == members.end() || answering == members.end() || joining == answering ||
      joining->is_learner()) {
    return;
  }
  const auto joining_hash = FetchDatabaseHash(joining_url, tls_, requests.back().revision);
  if (!joining_hash.ok()) return;
  const auto hash = FetchDatabaseHash(answering->peer_urls(0), tls_, requests.back().revision);
  if (!hash.ok() || *hash != *joining_hash) return;
  for (const Request& request : requests) {
    if (request.revision > hash->compacted_revision) request.on_confirmed();
  }
}

}  // namespace capsule::store
