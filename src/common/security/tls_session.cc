#include "security/tls_session.h"

#include <openssl/err.h>

#include <array>

#include "base/check.h"
#include "base/fork.h"
#include "base/status.h"

namespace capsule {
namespace {

absl::Status TakeTlsError() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return MakeError(absl::StatusCode::kUnavailable, "TLS failed: {}",
                   reason != nullptr ? reason : "closed by the peer");
}

SSL* CreateSession(SSL_CTX* context) {
  const ForkGuard fork_guard;
  return SSL_new(context);
}

void DestroySession(SSL* session) {
  const ForkGuard fork_guard;
  SSL_free(session);
}

}  // namespace

TlsSession::TlsSession(SSL_CTX* context, Role role)
    : session_(CreateSession(context), DestroySession) {
  CAPSULE_CHECK(session_ != nullptr, "SSL_new: {}", GetMessage(TakeTlsError()));
  SSL_set_bio(get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_clear_mode(get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  SSL_set_mode(get(), SSL_MODE_RELEASE_BUFFERS);
  (role == Role::kClient ? SSL_set_connect_state : SSL_set_accept_state)(get());
}

absl::Status TlsSession::Decrypt(std::string_view ciphertext,
                                 absl::FunctionRef<absl::Status(std::string_view)> consume) {
  const ForkGuard fork_guard;
  SSL* session = session_.get();
  BIO_write(SSL_get_rbio(session), ciphertext.data(), static_cast<int>(ciphertext.size()));
  // SSL_get_error() would report another user's entry in this thread's error queue.
  if (ERR_peek_error() != 0) ERR_clear_error();
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  int result = 0;
  while ((result = SSL_read(session, record.data(), record.size())) > 0) {
    CAPSULE_RETURN_IF_ERROR(consume({record.data(), static_cast<size_t>(result)}));
  }
  return SSL_get_error(session, result) == SSL_ERROR_WANT_READ ? absl::OkStatus() : TakeTlsError();
}

absl::Status TlsSession::Encrypt(std::string_view plaintext) {
  if (plaintext.empty()) return absl::OkStatus();
  const ForkGuard fork_guard;
  const int result =
      SSL_write(session_.get(), plaintext.data(), static_cast<int>(plaintext.size()));
  return result > 0 ? absl::OkStatus() : TakeTlsError();
}

void TlsSession::TakeCiphertext(std::string& output) {
  BIO* ciphertext = SSL_get_wbio(session_.get());
  output.resize(BIO_ctrl_pending(ciphertext));
  if (!output.empty()) BIO_read(ciphertext, output.data(), static_cast<int>(output.size()));
}

}  // namespace capsule
