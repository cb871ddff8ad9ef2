#include "services/cache_origin_core.h"

namespace capsule::services {

OriginCore::OriginCore(OriginIo& io, Allocation allocation, const CacheLayout& layout,
                       Takeover takeover, uint64_t tag_prefix, const CacheOriginOptions& options)
    : io_(io),
      programs_(CachePrograms::Get(layout)),
      ownership_(io, std::move(allocation), std::move(takeover), tag_prefix),
      filler_(io, programs_, ownership_, tag_prefix, options.max_age),
      tag_prefix_(tag_prefix),
      sizer_(io, ownership_.allocation(), programs_.GetShape(), filler_, options.target_hit_ratio) {
}

void OriginCore::HandleForward(const Forward& forward) {
  bool is_valid = false;
  if (IsCacheWrite(forward)) {
    is_valid = HandleWrite(forward);
  } else {
    is_valid = IsCachePart(forward) ? transfers_.HandlePart(forward) : HandleRead(forward);
  }
  if (!is_valid && !sizer_.HandleForward(forward)) ++counters_.malformed_forwards;
}

std::optional<std::string_view> OriginCore::FindReadKey(const Forward& forward,
                                                        CacheKey::Bytes& buffer) const {
  // A digest costs more than the CPU cache miss.
  if (!forward.payload.empty()) return std::nullopt;
  CacheKey key;
  return programs_.ParseKey(forward, key, buffer);
}

// The low bits of an invalidation's tag are the index of its operation.
void OriginCore::HandleCompletion(const Completion& completion) {
  const uint64_t tag = completion.tag & CacheOrigin::kTagMask;
  absl::Status status;
  if (tag >= CacheFiller::kFirstTag) {
    filler_.HandleCompletion(completion);
  } else if (tag >= CacheOwnership::kFirstTag) {
    status = ownership_.HandleCompletion(completion);
  } else {
    HandleInvalidation(tag, completion);
  }
  ResumeWaitingOperations(status);
}

void OriginCore::CallStore(const StoreCall& call) {
  const std::optional<StoreResult> result = io_.CallStore(call);
  if (!result) return;
  if (call.kind == StoreCall::Kind::kFence) return FinishFence(*result);
  FinishStoreWrite(call.operation_index, *result);
}

void OriginCore::HandleStoreResult(const StoreCall& call, const StoreResult& result) {
  if (call.kind == StoreCall::Kind::kRead) return FinishPendingRead(call.key, result);
  if (call.kind == StoreCall::Kind::kFence) return FinishFence(result);
  FinishStoreWrite(call.operation_index, result);
  ResumeWaitingOperations(absl::OkStatus());
}

[[gnu::noinline]] void OriginCore::Maintain(TimePoint now) {
  if (now < ownership_.next_maintenance_time()) return;
  ownership_.Maintain(now);
  answers_.RemoveOldAnswers(now);
  transfers_.Maintain(now);
  RefuseOverdueMisses(now);
  if (sizer_.IsReportDue(now) && !ownership_.is_replaced()) sizer_.ReportDesiredSize(now);
  // A store that ends with its process fences only the origins of other processes.
  if (ownership_.has_earlier_writes() && !ownership_.is_replaced() &&
      fence_state_ == FenceState::kUnfenced && !io_.HasLocalPeerWithWrites()) {
    fence_state_ = FenceState::kPending;
    CallStore({.kind = StoreCall::Kind::kFence, .timing = {now, kOriginLeaseDuration}});
  }
}

void OriginCore::FinishFence(const StoreResult& result) {
  fence_state_ = result.status.ok() ? FenceState::kFenced : FenceState::kUnfenced;
  if (!result.status.ok()) return;
  // These may have read the store before an earlier write reached it.
  for (auto& [key, pending] : pending_reads_) {
    pending.read.skip_reason = &CacheOriginCounters::takeover_reads;
  }
  ownership_.ForgetEarlierWrites(counters_.fills > 0);
}

}  // namespace capsule::services
