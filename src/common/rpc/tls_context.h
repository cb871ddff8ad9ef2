// TLS settings for gRPC: version 1.2 or later, with HTTP/2 negotiated by ALPN.
#pragma once

#include <absl/status/statusor.h>

#include <asio/ssl/context.hpp>
#include <memory>
#include <string>

#include "security/secrets.h"

namespace capsule::rpc {

using TlsContext = std::shared_ptr<asio::ssl::context>;

// Verifies servers against the CA of `identity`, and presents its certificate unless that is empty.
absl::StatusOr<TlsContext> CreateClientTlsContext(const TlsIdentity& identity);

// Returns the public key of the CA that `context` trusts, or the lowest of several. Call it before
// another thread uses `context`.
std::string GetCaPublicKey(const TlsContext& context);

// Asks clients for no certificate.
absl::StatusOr<TlsContext> CreateServerTlsContext(const TlsIdentity& identity);

}  // namespace capsule::rpc
