#include "capsule/services/load_balancer.h"

#include "base/status.h"
#include "c_api/operation_table.h"

// NOLINTNEXTLINE(readability-identifier-naming)
struct capsule_load_balancer {
  std::shared_ptr<const capsule::services::LoadBalancer> service;
};

namespace capsule::c_api {
namespace {

using services::LoadBalancer;
using services::PinState;
using services::RoutedPacket;

static_assert(CAPSULE_PIN_NEW == static_cast<int>(PinState::kNew) &&
              CAPSULE_PIN_UNPINNED == static_cast<int>(PinState::kUnpinned));

absl::Status ParseRoutedPacket(const Completion& completion, OperationResult& result) {
  CAPSULE_ASSIGN_OR_RETURN(const RoutedPacket packet, LoadBalancer::ParseReply(completion));
  result.SetWords(packet.backend, static_cast<Word>(packet.state));
  result.payload = packet.payload;
  return absl::OkStatus();
}

}  // namespace

extern "C" {

capsule_error* capsule_load_balancer_open(const capsule_allocation* allocation,
                                          uint32_t idle_timeout_ms,
                                          capsule_load_balancer** balancer) {
  services::LoadBalancerOptions options;
  if (idle_timeout_ms != 0) options.idle_timeout = std::chrono::milliseconds(idle_timeout_ms);
  return StoreHandle(MakeShared(LoadBalancer::Open(allocation->allocation, options)), balancer);
}

void capsule_load_balancer_destroy(capsule_load_balancer* balancer) { delete balancer; }

capsule_error* capsule_load_balancer_set_backend(const capsule_load_balancer* balancer,
                                                 const char* address, uint32_t weight) {
  const absl::StatusOr<Address> backend = Address::Resolve(ToString(address));
  return ToError(backend.ok() ? balancer->service->SetBackend(*backend, weight) : backend.status());
}

capsule_error* capsule_load_balancer_remove_backend(const capsule_load_balancer* balancer,
                                                    const char* address) {
  const absl::StatusOr<Address> backend = Address::Resolve(ToString(address));
  return ToError(backend.ok() ? balancer->service->RemoveBackend(*backend) : backend.status());
}

capsule_error* capsule_load_balancer_submit_packet(const capsule_load_balancer* balancer,
                                                   capsule_channel* channel, uint64_t flow,
                                                   const char* payload, size_t payload_size,
                                                   uint64_t tag) {
  return channel->table.Start(
      tag, balancer->service, ParseRoutedPacket, [&](Channel& target, uint64_t capsule_tag) {
        return ToSubmitStatus(
            balancer->service->SubmitPacket(target, flow, {payload, payload_size}, capsule_tag));
      });
}

bool capsule_load_balancer_parse_forward(const capsule_forward* forward, capsule_packet* packet) {
  const std::optional<RoutedPacket> routed =
      LoadBalancer::ParseForward({.arguments = {forward->arguments, forward->argument_count},
                                  .words = {forward->words, forward->word_count}});
  if (routed) *packet = {routed->flow, routed->backend, static_cast<int32_t>(routed->state)};
  return routed.has_value();
}

capsule_error* capsule_load_balancer_reply(capsule_endpoint* endpoint,
                                           const capsule_reply_target* target,
                                           const capsule_packet* packet, const char* payload,
                                           size_t payload_size) {
  const RoutedPacket routed{packet->flow, packet->backend,
                            static_cast<PinState>(packet->pin_state)};
  return ToReplyError(LoadBalancer::Reply(*endpoint->endpoint, ToReplyTarget(*target), routed,
                                          {payload, payload_size}),
                      0, payload_size);
}
}

}  // namespace capsule::c_api
