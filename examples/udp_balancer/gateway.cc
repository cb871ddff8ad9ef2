#include "gateway.h"

#include <array>

namespace udp_balancer {

using capsule::services::LoadBalancer;

Gateway::Gateway(asio::io_context& context, capsule::Address address, LoadBalancer balancer,
                 std::unique_ptr<capsule::Channel> channel)
    : balancer_(std::move(balancer)),
      channel_(std::move(channel)),
      socket_(context, ToAsio(address)),
      timer_(context),
      request_watcher_(context, socket_.native_handle(), [this] { SubmitRequests(); }),
      reply_watcher_(context, channel_->GetFileDescriptor(), [this] { SendReplies(); }) {
  socket_.non_blocking(true);
}

capsule::Address Gateway::GetAddress() const {
  return {socket_.local_endpoint().address().to_v4().to_uint(), socket_.local_endpoint().port()};
}

void Gateway::SubmitRequests() {
  constexpr int kMaxBatchSize = 64;
  std::array<char, kMaxPayloadBytes + 1> buffer;
  for (int count = 0; count < kMaxBatchSize; ++count) {
    asio::ip::udp::endpoint client;
    asio::error_code error;
    const size_t size = socket_.receive_from(asio::buffer(buffer), client, 0, error);
    if (error) break;
    if (size > kMaxPayloadBytes) continue;
    const uint64_t flow = uint64_t{client.address().to_v4().to_uint()} << 16 | client.port();
    // A full channel drops the datagram, as a congested router would.
    if (!balancer_.SubmitPacket(*channel_, flow, {buffer.data(), size}, flow)) break;
  }
  SendReplies();
}

void Gateway::SendReplies() {
  for (const capsule::Completion& completion : channel_->Poll()) {
    const auto reply = LoadBalancer::ParseReply(completion);
    if (!reply.ok()) continue;
    const capsule::Address client = {static_cast<uint32_t>(completion.tag >> 16),
                                     static_cast<uint16_t>(completion.tag)};
    asio::error_code ignored;
    socket_.send_to(asio::buffer(reply->payload), ToAsio(client), 0, ignored);
  }
  timer_.expires_at(channel_->GetNextDeadline().value_or(asio::steady_timer::time_point::max()));
  timer_.async_wait([this](asio::error_code error) {
    if (!error) SendReplies();
  });
}

}  // namespace udp_balancer
