// Confirms reads with an etcd member that votes but answers no client yet.
//
// A member serves clients once it has committed a record about itself. If the Raft leader dies with
// that proposal, etcd repeats it after 5 s, and until then a read finds no second member. The peer
// API works meanwhile, and gives a hash of the whole database. If that equals the hash of the
// member that has answered, both would have given the same result.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "capsule/address.h"
#include "security/secrets.h"

namespace capsule::store {

// Thread-safe.
class HashConfirmer {
 public:
  // `list_joining_members` returns the peer addresses of the members that serve no clients. A hash
  // delays the writes of its member, so none is taken while the list is empty.
  HashConfirmer(TlsFiles tls, std::function<std::vector<Address>()> list_joining_members);
  ~HashConfirmer();

  // Calls `on_confirmed`, on another thread, if a voter has the same records up to `revision` as
  // the member `member_id`. Otherwise it drops it.
  void ConfirmRevision(uint64_t member_id, int64_t revision, std::function<void()> on_confirmed);

 private:
  struct Request {
    uint64_t member_id = 0;
    int64_t revision = 0;
    std::function<void()> on_confirmed;
  };

  void RunLoop();
  // The requests are for one member, in ascending order of their revisions.
  void CompareMembers(Address joining_address, const std::vector<Request>& requests) const;

  const TlsFiles tls_;
  const std::function<std::vector<Address>()> list_joining_members_;
  std::mutex mutex_;
  std::condition_variable wake_condition_;
  // Guarded by mutex_. By member ID.
  std::map<uint64_t, std::vector<Request>> requests_;
  bool is_stopping_ = false;
  std::thread thread_{[this] { RunLoop(); }};
};

}  // namespace capsule::store
