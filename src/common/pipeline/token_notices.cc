// The methods of Pipeline for endpoints that have missed a token rotation.
//
// A token notice is an empty forward of wire::kNoStreamId. As from any forward, an endpoint with
// the replaced token learns the current secret from it, which clients put into their bypasses.
#include <algorithm>

#include "pipeline/pipeline.h"

namespace capsule::pipeline {

void Pipeline::AnnounceToken(AllocationEntry& entry, const ReplacedToken& replaced) {
  const PublishedBounds& bounds = entry.bounds;
  // A token has no expiry until its rotation is complete, which may then revoke it.
  if (replaced.expiry == TimePoint::max() || now_ >= replaced.expiry || !holds_lease_ ||
      bounds.state == ServingState::kMoved) {
    return;
  }
  entry.next_token_notice_time = now_ + kTokenNoticeInterval;
  for (const Address address : bounds.endpoints) {
    // The endpoints of a UDP balancer are plain servers, which must get no secret.
    if (address == Address{} ||
        !(entry.has_endpoint_request || lanes_.FindEndpointLane(bounds.allocation_id, address))) {
      continue;
    }
    outbox_->AddRecord<wire::ForwardHeader>(wire::PackAddress(address), 0, {}, bounds.tenant_id)
        .header = {.epoch = bounds.epoch,
                   .allocation_id = bounds.allocation_id,
                   .secrets = {bounds.forward_secret, replaced.forward_secret},
                   .stream_id = wire::kNoStreamId};
  }
}

void Pipeline::AnnounceRotation(AllocationEntry& entry, const Access* earlier_access) {
  if (earlier_access == nullptr || !entry.bounds.has_replaced_tokens) return;
  const ReplacedToken& newest = entry.bounds.access->replaced_tokens.front();
  const bool was_announced =
      std::ranges::any_of(earlier_access->replaced_tokens, [&](const ReplacedToken& replaced) {
        return replaced.token == newest.token && replaced.expiry != TimePoint::max();
      });
  if (was_announced) return;
  AnnounceToken(entry, newest);
  // An endpoint that has missed earlier rotations too answers with a report.
  entry.next_token_notice_time = {};
  Flush();
}

void Pipeline::RepeatTokenNotice(const wire::RequestView& request, AllocationEntry& entry) {
  entry.has_endpoint_request |=
      request.header->IsFromEndpoint() || (request.header->hints & wire::kEndpointHint) != 0;
  if (now_ < entry.next_token_notice_time) return;
  const wire::Target& target = *request.target;
  const std::vector<ReplacedToken>& tokens = entry.bounds.access->replaced_tokens;
  const auto replaced = std::ranges::find_if(tokens, [&](const ReplacedToken& candidate) {
    return request.header->IsFromEndpoint() ? candidate.forward_secret == target.GetEndpointSecret()
                                            : candidate.token == target.token;
  });
  if (replaced != tokens.end()) AnnounceToken(entry, *replaced);
}

bool Pipeline::RecordTokenReport(const wire::RequestView& request, AllocationEntry& entry) {
  if (request.header->type != wire::RecordType::kClockQuery) return false;
  const std::vector<ReplacedToken>& tokens = entry.bounds.access->replaced_tokens;
  const auto replaced =
      std::ranges::find(tokens, request.target->GetEndpointSecret(), &ReplacedToken::id);
  if (replaced == tokens.end()) return false;
  entry.bounds.RecordEndpointSecret(replaced->forward_secret);
  return true;
}

}  // namespace capsule::pipeline
