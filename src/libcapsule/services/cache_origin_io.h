// All that the state machine of an origin does to the outside, and its clock.
#pragma once

#include <optional>
#include <string_view>

#include "base/polling_clock.h"
#include "capsule/client.h"
#include "capsule/services/cache_origin.h"
#include "client/program_callback.h"
#include "services/cache_overload_policy.h"
#include "services/cache_protocol.h"
#include "services/local_origin.h"

namespace capsule::services {

// The views are valid only during the function call that receives it.
struct StoreCall {
  enum class Kind : uint8_t { kRead, kWrite, kFence };

  Kind kind = Kind::kRead;
  // For a read: StoreResult::ttl is needed.
  bool needs_ttl = false;
  // These two tell the origin which read or write a result belongs to.
  CacheKey key{};
  uint32_t operation_index = 0;
  std::string_view key_text{};
  // For a write. An absent value deletes the key, and a ttl of 0 means none.
  std::optional<std::string_view> value{};
  std::chrono::milliseconds ttl{};
  // Of the client that waits longest.
  RequestTiming timing{};
};

struct StoreResult {
  static StoreResult MakeRefusal(absl::Status reason) {
    return {.status = std::move(reason), .is_refused = true};
  }

  // A fence is OK if the store has ruled out the writes of earlier origins.
  absl::Status status{};
  // The store was not called.
  bool is_refused = false;
  // For a read.
  std::optional<std::string_view> value{};
  std::chrono::milliseconds ttl{};
};

// The value of the result is valid until the next call of `store`.
StoreResult RunStoreCall(CacheStore& store, const StoreCall& call);

// Its capsules go to the origin's allocation. No method calls the origin.
class OriginIo : public CapsuleSink {
 public:
  virtual TimePoint GetTime() const = 0;
  // May be microseconds old, so it must decide no lease.
  virtual TimePoint GetCoarseTime() const { return GetTime(); }
  // As in Endpoint.
  virtual void Reply(const ReplyTarget& target, std::span<const Word> results,
                     std::string_view payload) = 0;
  // The store is slow, so queued replies must not wait for a further call of it.
  virtual void ExpediteReplies() {}
  // Returns the result if the call has ended. Otherwise OriginCore::HandleStoreResult gets it.
  virtual std::optional<StoreResult> CallStore(const StoreCall& call) = 0;
  // Whether this origin has accepted a write that has not ended.
  virtual void SetHasWrites(bool /*has_writes*/) {}
  // The same of any other origin of the allocation in this process.
  virtual bool HasLocalPeerWithWrites() const { return false; }
  // As in Allocation.
  virtual bool ConfirmRecord(TimePoint time) = 0;
  virtual void RequestUpdate(const AllocationUpdate& update, StatusCallback callback) = 0;

  void SendReply(const ReplyTarget& target, OriginCode code, std::string_view payload = {}) {
    const Word word = code;
    Reply(target, {&word, 1}, payload);
  }
  void SendError(const ReplyTarget& target, OriginCode code, const absl::Status& status) {
    SendReply(target, code, GetMessage(status).substr(0, kMaxErrorBytes));
  }

 protected:
  ~OriginIo() = default;
};

// The real clock, allocation and sockets. A subclass reaches the store.
class SocketOriginIo : public OriginIo {
 public:
  explicit SocketOriginIo(Allocation allocation)
      : allocation_(std::move(allocation)), local_origin_(allocation_.GetId()) {}

  // Each must outlive the origin's calls until it is replaced.
  void set_channel(Channel& channel) { channel_ = &channel; }
  void set_endpoint(Endpoint& endpoint) { endpoint_ = &endpoint; }

  bool Submit(const Program& program, const Request& request) final {
    return channel_->Submit(allocation_, program, request);
  }
  TimePoint GetTime() const final { return Clock::now(); }
  TimePoint GetCoarseTime() const final { return ReadCoarseClock(); }
  void Reply(const ReplyTarget& target, std::span<const Word> results,
             std::string_view payload) final {
    endpoint_->Reply(target, results, payload);
  }
  void SetHasWrites(bool has_writes) final { local_origin_.set_has_writes(has_writes); }
  bool HasLocalPeerWithWrites() const final { return local_origin_.HasPeerWithWrites(); }
  bool ConfirmRecord(TimePoint time) final { return allocation_.ConfirmRecord(time); }
  void RequestUpdate(const AllocationUpdate& update, StatusCallback callback) final {
    allocation_.RequestUpdate(update, client::LibraryCallback<absl::Status>{std::move(callback)});
  }

 protected:
  ~SocketOriginIo() = default;

  const Allocation& allocation() const { return allocation_; }
  Endpoint& endpoint() { return *endpoint_; }

 private:
  Channel* channel_ = nullptr;
  Endpoint* endpoint_ = nullptr;
  const Allocation allocation_;
  LocalOrigin local_origin_;
};

}  // namespace capsule::services
