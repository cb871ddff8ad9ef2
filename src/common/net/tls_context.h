// The TLS settings of the message bus, and the role that a handshake proves.
#pragma once

#include <absl/status/statusor.h>

#include <asio/ssl/context.hpp>

#include "security/secrets.h"

namespace capsule::net {

// TLS 1.3 for both ends. A peer must present a certificate from the identity's CA, unless it holds
// the same identity, as two switches usually do. It then proves that with a pre-shared key derived
// from the private key, which costs a fraction of a certificate check. See journal/message-bus.md.
absl::StatusOr<asio::ssl::context> CreateTlsContext(const TlsIdentity& identity);

NodeRole GetOwnRole(const SSL* session);
// Requires a completed handshake.
NodeRole GetPeerRole(const SSL* session);

}  // namespace capsule::net
