#include "rpc/tls_context.h"

#include <array>
#include <utility>

#include "base/fork.h"
#include "base/status.h"

namespace capsule::rpc {
namespace {

constexpr std::array<uint8_t, 3> kAlpnProtocols = {2, 'h', '2'};

// OpenSSL's exit handler would free its state under the threads of a client that is still open.
// Only the first initialization can decline that handler, so this runs before `main`.
[[gnu::constructor(101)]] void DisableOpenSslCleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

void DestroyTlsContext(asio::ssl::context* context) {
  const ForkGuard fork_guard;
  delete context;
}

int SelectProtocol(SSL*, const uint8_t** selected, uint8_t* selected_length, const uint8_t* offered,
                   unsigned offered_length, void*) {
  const int result =
      SSL_select_next_proto(const_cast<uint8_t**>(selected), selected_length, kAlpnProtocols.data(),
                            kAlpnProtocols.size(), offered, offered_length);
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

absl::StatusOr<TlsContext> CreateTlsContext(const TlsIdentity& identity) {
  const ForkGuard fork_guard;
  // Asio would use a null handle if OpenSSL also lacked the memory for an error code.
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> handle(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (handle == nullptr) return absl::ResourceExhaustedError("OpenSSL cannot create a TLS context");
  try {
    TlsContext context(new asio::ssl::context(handle.release()), DestroyTlsContext);
    context->add_certificate_authority(asio::buffer(identity.ca_certificate));
    if (!identity.certificate.empty()) {
      context->use_certificate_chain(asio::buffer(identity.certificate));
      context->use_private_key(asio::buffer(identity.private_key), asio::ssl::context::pem);
    }
    SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
    // HTTP/2 forbids renegotiation, compression, and the TLS 1.2 ciphers without forward secrecy or
    // AEAD.
    SSL_CTX_set_options(context->native_handle(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_COMPRESSION);
    SSL_CTX_set_cipher_list(context->native_handle(), "ECDHE+AESGCM:ECDHE+CHACHA20");
    return context;
  } catch (const std::system_error& error) {
    return MakeInvalidArgument("a TLS certificate or key is unusable: {}", error.what());
  }
}

}  // namespace

absl::StatusOr<TlsContext> CreateClientTlsContext(const TlsIdentity& identity) {
  CAPSULE_ASSIGN_OR_RETURN(TlsContext context, CreateTlsContext(identity));
  SSL_CTX_set_verify(context->native_handle(), SSL_VERIFY_PEER, nullptr);
  // Each handshake takes a key share of the first group. On a host whose default is P-384, that
  // costs each end 3 ms. See journal/front-end-threads.md.
  SSL_CTX_set1_groups_list(context->native_handle(), "X25519:P-256:P-384:P-521");
  SSL_CTX_set_alpn_protos(context->native_handle(), kAlpnProtocols.data(), kAlpnProtocols.size());
  return context;
}

std::string GetCaPublicKey(const TlsContext& context) {
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context->native_handle()));
  std::string min_key;
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    const X509* certificate = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index));
    if (certificate == nullptr) continue;
    const ASN1_BIT_STRING* bits = X509_get0_pubkey_bitstr(certificate);
    std::string key(reinterpret_cast<const char*>(ASN1_STRING_get0_data(bits)),
                    static_cast<size_t>(ASN1_STRING_length(bits)));
    if (min_key.empty() || key < min_key) min_key = std::move(key);
  }
  return min_key;
}

absl::StatusOr<TlsContext> CreateServerTlsContext(const TlsIdentity& identity) {
  CAPSULE_ASSIGN_OR_RETURN(TlsContext context, CreateTlsContext(identity));
  SSL_CTX_set_alpn_select_cb(context->native_handle(), &SelectProtocol, nullptr);
  // Otherwise each handshake verifies the server's own certificate, and sends the CA's with it.
  SSL_CTX_set_mode(context->native_handle(), SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(context->native_handle(), 0);
  return context;
}

}  // namespace capsule::rpc
