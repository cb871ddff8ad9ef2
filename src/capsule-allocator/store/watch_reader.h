// Divides the responses of an etcd watch into revisions.
#pragma once

#include <functional>
#include <utility>

#include "store/store_client.h"

namespace capsule::store {

class WatchReader {
 public:
  // The watch fails if its member is below `min_revision`.
  WatchReader(std::function<void(absl::StatusOr<KeyRange>)> callback, int64_t min_revision)
      : callback_(std::move(callback)), min_revision_(min_revision) {}

  void HandleResponse(etcdserverpb::WatchResponse response) {
    if (!response.canceled() && response.header().revision() < min_revision_) {
      return Finish(absl::OutOfRangeError("the store has gone back behind the watch's revision"));
    }
    if (response.canceled()) {
      return Finish(response.compact_revision() != 0
                        ? absl::OutOfRangeError("etcd has compacted the watch's next revision")
                        : absl::UnavailableError(response.cancel_reason()));
    }
    for (etcdserverpb::WatchResponse::Event& event : *response.mutable_events()) {
      etcdserverpb::KeyValue& entry = *event.mutable_kv();
      if (entry.mod_revision() != puts_.revision) ReportPuts();
      puts_.revision = entry.mod_revision();
      puts_.entries.push_back({std::move(*entry.mutable_key()), std::move(*entry.mutable_value())});
    }
    if (!response.fragment()) ReportPuts();
  }

  void Finish(const absl::Status& status) {
    if (!callback_) return;
    std::exchange(callback_,
                  nullptr)(status.ok() ? absl::UnavailableError("etcd ended the watch") : status);
  }

 private:
  void ReportPuts() {
    if (callback_ && !puts_.entries.empty()) callback_(std::exchange(puts_, {}));
  }

  // Null after an error.
  std::function<void(absl::StatusOr<KeyRange>)> callback_;
  const int64_t min_revision_;
  KeyRange puts_;
};

}  // namespace capsule::store
