#include "capsule/poller.h"

#include "base/status.h"
#include "client/channel_impl.h"
#include "client/endpoint_impl.h"
#include "client/input_prefetch.h"
#include "client/member_scanner.h"

namespace capsule {

absl::StatusOr<std::unique_ptr<Poller>> Poller::Open() {
  CAPSULE_ASSIGN_OR_RETURN(auto scanner, client::MemberScanner::Open());
  return std::unique_ptr<Poller>(new Poller(std::move(scanner)));
}

Poller::Poller(std::unique_ptr<client::MemberScanner> scanner) : scanner_(std::move(scanner)) {}

Poller::~Poller() {
  if (scanner_->owner().IsInherited()) LeakObject(std::move(scanner_));
}

absl::Status Poller::Add(Channel& channel, uint64_t tag) {
  if (scanner_->owner().IsInherited()) return MakeInheritedError("Poller");
  if (channel.impl_->IsInherited()) return MakeInheritedError("Channel");
  return scanner_->Add(*channel.impl_, tag);
}

absl::Status Poller::Add(Endpoint& endpoint, uint64_t tag) {
  if (scanner_->owner().IsInherited()) return MakeInheritedError("Poller");
  if (endpoint.impl_->owner().IsInherited()) return MakeInheritedError("Endpoint");
  return scanner_->Add(*endpoint.impl_, tag);
}

void Poller::Remove(Channel& channel) {
  scanner_->owner().AbortIfInherited("Poller");
  scanner_->Remove(*channel.impl_);
}

void Poller::Remove(Endpoint& endpoint) {
  scanner_->owner().AbortIfInherited("Poller");
  scanner_->Remove(*endpoint.impl_);
}

std::span<const uint64_t> Poller::Wait(std::chrono::nanoseconds timeout) {
  scanner_->owner().AbortIfInherited("Poller");
  using Kind = client::PollerMember::Kind;
  const std::span<const uint64_t> tags = scanner_->Wait(timeout);
  client::PrefetchInput<Endpoint::Impl>(scanner_->GetReadyMembers(Kind::kEndpoint));
  client::PrefetchInput<Channel::Impl>(scanner_->GetReadyMembers(Kind::kChannel));
  return tags;
}

void Poller::Wake() const {
  scanner_->owner().AbortIfInherited("Poller");
  scanner_->Wake();
}

}  // namespace capsule
