#include "net/tls_context.h"

#include <openssl/x509v3.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "base/status.h"
#include "security/crypto.h"

namespace capsule::net {
namespace {

constexpr std::string_view kProtocol = "capsule-node-psk-1";

struct PresharedKey {
  // Public.
  std::string name;
  std::string key;
};

int GetPresharedKeyIndex() {
  static const int kIndex = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr, [](void*, void* key, CRYPTO_EX_DATA*, int, auto, void*) {
        delete static_cast<PresharedKey*>(key);
      });
  return kIndex;
}

// Returns null once the certificate has expired, so that the key is valid for no longer than it.
const PresharedKey* FindPresharedKey(const SSL* session) {
  if (X509_cmp_current_time(X509_get0_notAfter(SSL_get_certificate(session))) <= 0) return nullptr;
  return static_cast<PresharedKey*>(
      SSL_CTX_get_ex_data(SSL_get_SSL_CTX(session), GetPresharedKeyIndex()));
}

// This and AcceptKey return the size of the key, or 0 for a handshake with certificates.
unsigned OfferKey(SSL* session, const char* /*hint*/, char* name, unsigned max_name_bytes,
                  unsigned char* key, unsigned max_key_bytes) {
  const PresharedKey* own = FindPresharedKey(session);
  if (own == nullptr || own->name.size() >= max_name_bytes || own->key.size() > max_key_bytes)
    return 0;
  std::copy_n(own->name.c_str(), own->name.size() + 1, name);
  std::ranges::copy(own->key, key);
  return own->key.size();
}

unsigned AcceptKey(SSL* session, const char* name, unsigned char* key, unsigned max_key_bytes) {
  const PresharedKey* own = FindPresharedKey(session);
  if (own == nullptr || own->name != name || own->key.size() > max_key_bytes) return 0;
  // OpenSSL requires this of a server that verifies its peers, and refuses it on the client.
  SSL_set_session_id_context(session, reinterpret_cast<const unsigned char*>(kProtocol.data()),
                             kProtocol.size());
  std::ranges::copy(own->key, key);
  return own->key.size();
}

void EnablePresharedKey(SSL_CTX* context, const TlsIdentity& identity) {
  const std::string secret =
      ComputeMac(std::string(kMacKeyBytes, '\0'),
                 identity.private_key + identity.certificate + identity.ca_certificate);
  SSL_CTX_set_ex_data(
      context, GetPresharedKeyIndex(),
      new PresharedKey{EncodeHex(ComputeMac(secret, "name")), ComputeMac(secret, kProtocol)});
  SSL_CTX_set_psk_client_callback(context, OfferKey);
  SSL_CTX_set_psk_server_callback(context, AcceptKey);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // These callbacks work only with SHA-256.
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
}

NodeRole GetCertificateRole(X509* certificate) {
  const bool matches = X509_check_host(certificate, kAllocatorServerName, 0, 0, nullptr) == 1;
  return matches ? NodeRole::kAllocator : NodeRole::kSwitch;
}

}  // namespace

absl::StatusOr<asio::ssl::context> CreateTlsContext(const TlsIdentity& identity) {
  try {
    asio::ssl::context context(asio::ssl::context::tlsv13);
    context.add_certificate_authority(asio::buffer(identity.ca_certificate));
    context.use_certificate(asio::buffer(identity.certificate), asio::ssl::context::pem);
    context.use_private_key(asio::buffer(identity.private_key), asio::ssl::context::pem);
    context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
    // Both ends are nodes, so one group suffices. See journal/message-bus.md for the cost of P-384.
    SSL_CTX_set1_groups_list(context.native_handle(), "X25519");
    SSL_CTX_set_num_tickets(context.native_handle(), 0);
    // The peer has the CA certificate, and parsing another copy slows its handshake.
    SSL_CTX_set_mode(context.native_handle(), SSL_MODE_NO_AUTO_CHAIN);
    EnablePresharedKey(context.native_handle(), identity);
    return context;
  } catch (const std::system_error& error) {
    return MakeInvalidArgument("the node's TLS certificate or key is unusable: {}", error.what());
  }
}

NodeRole GetOwnRole(const SSL* session) { return GetCertificateRole(SSL_get_certificate(session)); }

NodeRole GetPeerRole(const SSL* session) {
  // No ticket is issued, so only the pre-shared key counts as a reused session.
  return SSL_session_reused(session) == 1 ? GetOwnRole(session)
                                          : GetCertificateRole(SSL_get0_peer_certificate(session));
}

}  // namespace capsule::net
