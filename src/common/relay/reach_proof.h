// A tenant's proof that it can reach a switch without the agent.
//
// The agent sends a secret to the address that the tenant names, and gives the tenant only its
// hash, the challenge. The tenant presents the challenge on a TCP connection of its own, and the
// switch answers with the secret. Nothing that the agent tells a tenant without the secret depends
// on the server, so the server cannot pass the secret through the agent either.
#pragma once

#include <optional>

#include "base/file.h"
#include "base/timing.h"
#include "relay/format.h"

namespace capsule::relay {

Challenge ComputeChallenge(const ReachSecret& secret);

// The agent's side. Each address has its own secret, which changes every kReachSecretInterval.
class ReachSecretSource {
 public:
  ReachSecretSource();

  ReachSecret DeriveSecret(Word switch_address, TimePoint now) const;
  // Also accepts the secret of the previous interval.
  bool IsValid(const ReachSecret& secret, Word switch_address, TimePoint now) const;

 private:
  std::array<unsigned char, 16> key_;
};

// The tenant's side. Call it whenever `connection`, a result of ConnectLinkSocket, is readable.
// Without a secret, errno is EAGAIN if it may still arrive. It does not block.
std::optional<ReachSecret> FetchReachSecret(const FileDescriptor& connection, Challenge challenge);

}  // namespace capsule::relay
