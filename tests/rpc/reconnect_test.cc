// What clients that reconnect cost a server.
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "rpc/rpc_fixture.h"
#include "rpc/server.h"
#include "security/tls_session.h"

namespace capsule::rpc {
namespace {

using asio::ip::tcp;

TEST(ReconnectTest, ServerSkipsTheHandshakeOfAClientThatHasDisconnected) {
  const TlsIdentity identity = CreateServerIdentity();
  asio::io_context io_context;
  ServerOptions options;
  options.address = {GetServerIp(), 0};
  ASSERT_OK_AND_ASSIGN(options.tls_context, CreateServerTlsContext(identity));
  ASSERT_OK_AND_ASSIGN(const auto server, Server::Start(io_context, options));
  ASSERT_OK_AND_ASSIGN(const TlsContext client_context, CreateClientTlsContext(identity));
  TlsSession session(client_context->native_handle(), TlsSession::Role::kClient);
  ASSERT_OK(session.Decrypt({}, [](std::string_view) { return absl::OkStatus(); }));
  std::string client_hello;
  session.TakeCiphertext(client_hello);
  ASSERT_FALSE(client_hello.empty());

  tcp::socket socket(io_context);
  socket.connect({asio::ip::address_v4(GetServerIp()), server->GetAddress().port});
  // MSG_MORE puts the message and the FIN into one segment.
  socket.send(asio::buffer(client_hello), MSG_MORE);
  socket.shutdown(tcp::socket::shutdown_send);
  std::string response;
  asio::async_read(socket, asio::dynamic_buffer(response),
                   [&](const asio::error_code&, size_t) { io_context.stop(); });
  io_context.run();
  EXPECT_EQ(response.size(), 0);
}

TEST(ReconnectTest, ChannelBacksOffWhileItsConnectionsFail) {
  asio::io_context io_context;
  tcp::acceptor acceptor(io_context, {asio::ip::address_v4(GetServerIp()), 0});
  acceptor.non_blocking(true);
  ChannelOptions options;
  options.address = {GetServerIp(), acceptor.local_endpoint().port()};
  options.max_reconnect_delay = std::chrono::minutes(1);
  ASSERT_OK_AND_ASSIGN(options.tls_context, CreateClientTlsContext(CreateServerIdentity()));
  Channel channel(io_context, options);
  const TimePoint start_time = Clock::now();
  int dial_count = 0;
  ASSERT_TRUE(WaitUntil([&] {
    channel.Connect();
    io_context.restart();
    io_context.poll();
    asio::error_code error;
    if (acceptor.accept(error).is_open()) ++dial_count;
    return dial_count == 5;
  }));
  EXPECT_GE(Clock::now() - start_time, (1 + 2 + 4 + 8) * kFirstReconnectDelay / 2);
}

}  // namespace
}  // namespace capsule::rpc
