// A child must not inherit a lock of OpenSSL, so a fork must not overlap a call into it.
#include <openssl/ssl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>

#include "security/tls_session.h"
#include "support/test_helpers.h"

namespace capsule {
namespace {

std::atomic<bool> has_entered_openssl = false;
std::atomic<bool> is_in_openssl = false;

TEST(TlsForkTest, ForkWaitsForAHandshakeStep) {
  const std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context(SSL_CTX_new(TLS_method()),
                                                             SSL_CTX_free);
  TlsSession session(context.get(), TlsSession::Role::kClient);
  SSL_set_info_callback(session.get(), [](const SSL*, int event, int) {
    if (event != SSL_CB_HANDSHAKE_START) return;
    has_entered_openssl = is_in_openssl = true;
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    is_in_openssl = false;
  });
  const std::jthread handshake(
      [&] { EXPECT_OK(session.Decrypt({}, [](std::string_view) { return absl::OkStatus(); })); });
  ASSERT_TRUE(WaitUntil([] { return has_entered_openssl.load(); }));
  const pid_t child = fork();
  // A signal skips the exit checks of the sanitizers, which would report the missing thread.
  if (child == 0) kill(getpid(), is_in_openssl ? SIGTERM : SIGKILL);
  int status = 0;
  waitpid(child, &status, 0);
  EXPECT_EQ(WTERMSIG(status), SIGKILL);
}

}  // namespace
}  // namespace capsule
