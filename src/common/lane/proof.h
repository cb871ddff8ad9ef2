// How the two ends of a lane prove themselves to each other without sending a secret.
//
// They start from a shared key: the allocation's token for an endpoint, and the request ID of its
// probe for a channel. Each derives the lane's key from that and the offer.
// Every later message has a signature that is good for one statement and one generation.
#pragma once

#include <optional>

#include "base/timing.h"
#include "lane/connection.h"

namespace capsule::lane {

enum class Statement : uint64_t {
  // Under the lane's key. The value is the generation of the request, which is 0 for a local lane.
  kOffer = 1,
  kClaim = 2,
  kGrant = 3,
  // Under the token. The value is the nonce of an AddressChallenge.
  kAddressWithLane = 4,
  kAddressWithoutLane = 5,
  // Under a key that only the switch has. The value is the time of an AddressChallenge.
  kNonce = 6,
  // Under the token. The value is the ID of the endpoint's latest lane for the allocation, or 0.
  kEndpointStart = 7,
  // Under a key that only the switch has, for the secret of a ticket.
  kTicket = 8,
};

uint64_t SignStatement(const Key& key, Statement statement, uint64_t value = 0);

Key MakeChannelKey(uint64_t probe_request_id);

// What the pipeline asks the switch to offer.
struct OfferRequest {
  // Without its secret.
  Ticket ticket;
  Key shared_key = {};
  TimePoint time{};
};

// Sets the signature of `offer`, and returns the lane's key.
Key SignOffer(Offer& offer, const Key& shared_key);

// An authentic offer, which only its tenant and its switch can have.
struct VerifiedOffer {
  Claim MakeClaim() const { return {ticket, SignStatement(key, Statement::kClaim)}; }

  // As the tenant reaches it.
  Address switch_address;
  uint32_t bound_ip = 0;
  uint64_t socket_name = 0;
  Ticket ticket{};
  Key key = {};
};

// `source` is that of the datagram, so an offer that another process has passed on is refused.
std::optional<VerifiedOffer> VerifyOffer(const Offer& offer, Address source, const Key& shared_key);

// An endpoint's answer to an AddressChallenge: the results of a FrameType::kAddressProof, or the
// arguments of a clock query with wire::kLaneRequestFlag.
struct AddressProof {
  using Words = std::array<Word, 5>;

  // Of the challenge.
  uint64_t lane_id;
  uint64_t time_ns;
  // wire::DeriveForwardSecret of the token that has signed.
  uint64_t forward_secret;
  // kAddressWithLane or kAddressWithoutLane.
  Statement statement;
  uint64_t signature;
};

AddressProof ProveAddress(const AddressChallenge& challenge, const wire::Token& token,
                          bool has_lane);
std::optional<AddressProof> ParseAddressProof(std::span<const Word> words);

}  // namespace capsule::lane
