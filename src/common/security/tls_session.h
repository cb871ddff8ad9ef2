// One TLS connection that works on memory buffers. Its owner moves the ciphertext.
//
// asio::ssl::stream moves one 16 KiB record in each turn of the event loop, which starves a
// connection when the loop is busy (journal/message-bus.md).
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>
#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <string_view>

namespace capsule {

// After an error the session must not be used again.
class TlsSession {
 public:
  enum class Role { kClient, kServer };

  TlsSession(SSL_CTX* context, Role role);

  SSL* get() const { return session_.get(); }
  bool IsEstablished() const { return SSL_is_init_finished(get()) == 1; }

  // Advances the handshake, and passes each decrypted record to `consume` until that returns an
  // error. A client starts its handshake with an empty `ciphertext`. `consume` runs under a
  // ForkGuard.
  absl::Status Decrypt(std::string_view ciphertext,
                       absl::FunctionRef<absl::Status(std::string_view)> consume);
  // Requires IsEstablished().
  absl::Status Encrypt(std::string_view plaintext);
  // Replaces `output` with the bytes for the peer that the two methods above have produced.
  void TakeCiphertext(std::string& output);

 private:
  std::unique_ptr<SSL, void (*)(SSL*)> session_;
};

}  // namespace capsule
