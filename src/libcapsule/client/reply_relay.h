// An endpoint's reply that travels by UDP through a switch, for a client behind a NAT.
#pragma once

#include <array>
#include <span>

#include "base/words.h"
#include "capsule/endpoint.h"
#include "client/route.h"
#include "wire/outbox.h"

namespace capsule::client {

inline wire::Target MakeEndpointTarget(AllocationId id, const RouteState& route, uint64_t secret) {
  return {id, route.tenant_id, route.latest_epoch,
          wire::MakeEndpointToken(route.GetToken(), secret)};
}

// Asks the switch of `target` to send a reply with `flags` to the client of `target`.
inline void AddRelayRequest(wire::Outbox& outbox, wire::Target credentials,
                            const ReplyTarget& target, uint8_t flags, std::span<const Word> results,
                            std::span<const std::byte> payload) {
  credentials.epoch = target.epoch;
  std::array<Word, wire::kRelayPrefixWords + kMaxResultWords> arguments = {
      wire::PackAddress(target.client), target.version};
  outbox.AddControlRequest(
      {target.switch_ip, target.switch_port},
      {.type = wire::RecordType::kRelay,
       .flags = static_cast<uint8_t>(flags | wire::kRelayFlag),
       .request_id = target.request_id},
      credentials, {arguments.data(), CopyWords(results, &arguments[wire::kRelayPrefixWords])},
      payload);
}

}  // namespace capsule::client
