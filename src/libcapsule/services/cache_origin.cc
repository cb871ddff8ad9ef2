#include "capsule/services/cache_origin.h"

#include "base/hot_memory.h"
#include "services/cache_origin_core.h"
#include "services/cache_origin_options.h"

namespace capsule::services {

// Calls the store on the caller's thread.
class alignas(64) CacheOrigin::Impl final : public SocketOriginIo, public HotObject {
 public:
  Impl(const Allocation& allocation, const CacheLayout& layout, Takeover takeover,
       CacheStore& store, uint64_t tag_prefix, const CacheOriginOptions& options)
      : SocketOriginIo(allocation),
        store_(store),
        core_(*this, allocation, layout, std::move(takeover), tag_prefix, options) {}

  OriginCore& core() { return core_; }

  void PrefetchFields() const {
    capsule::Prefetch(this);
    core_.PrefetchFields();
  }
  void PrefetchKey(const Forward& forward) const {
    CacheKey::Bytes buffer;
    if (const auto key = core_.FindReadKey(forward, buffer)) store_.Prefetch(*key);
  }

  void ExpediteReplies() override { endpoint().Flush(); }

  // Reads wait in the caller's event loop, but writes among the completions of its channel.
  std::optional<StoreResult> CallStore(const StoreCall& call) override {
    if (call.kind != StoreCall::Kind::kWrite) return RunStoreCall(store_, call);
    const TimePoint start_time = Clock::now();
    if (!overload_policy_.AdmitRequest(call.timing, start_time)) {
      return StoreResult::MakeRefusal(OverloadPolicy::MakeOverdueError());
    }
    StoreResult result = RunStoreCall(store_, call);
    overload_policy_.RecordService(Clock::now() - start_time);
    return result;
  }

 private:
  CacheStore& store_;
  OriginCore core_;
  OverloadPolicy overload_policy_;
};

absl::StatusOr<std::unique_ptr<CacheOrigin>> CacheOrigin::Open(const Allocation& allocation,
                                                               CacheStore& store,
                                                               uint64_t tag_prefix,
                                                               const CacheOriginOptions& options,
                                                               Address endpoint_address) {
  CAPSULE_ASSIGN_OR_RETURN(const CacheLayout layout,
                           ValidateOriginArguments(allocation, tag_prefix, options));
  CAPSULE_ASSIGN_OR_RETURN(Takeover takeover, TakeOverCache(allocation, endpoint_address));
  return std::unique_ptr<CacheOrigin>(new CacheOrigin(
      std::make_unique<Impl>(allocation, layout, std::move(takeover), store, tag_prefix, options)));
}

CacheOrigin::CacheOrigin(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
CacheOrigin::~CacheOrigin() = default;

void CacheOrigin::HandleForward(const Forward& forward, Endpoint& endpoint, Channel& channel) {
  impl_->set_endpoint(endpoint);
  impl_->set_channel(channel);
  impl_->core().HandleForward(forward);
}

void CacheOrigin::Prefetch() const { impl_->PrefetchFields(); }

void CacheOrigin::PrefetchForward(const Forward& forward) const { impl_->PrefetchKey(forward); }

void CacheOrigin::HandleCompletion(const Completion& completion, Endpoint& endpoint,
                                   Channel& channel) {
  impl_->set_endpoint(endpoint);
  impl_->set_channel(channel);
  impl_->core().HandleCompletion(completion);
}

// With a store that returns at once, neither this nor Close has a client to answer.
void CacheOrigin::Maintain(Channel& channel) {
  impl_->set_channel(channel);
  impl_->core().Maintain(Clock::now());
}

void CacheOrigin::Close(Channel& channel) {
  impl_->set_channel(channel);
  impl_->core().Close();
}

const CacheOriginCounters& CacheOrigin::GetCounters() const { return impl_->core().counters(); }

}  // namespace capsule::services
