// A UDP socket that stands in for a switch and answers capsules only as the test directs.
// It issues sender IDs and answers clock queries by itself, and offers no lanes.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "capsule/channel.h"
#include "lane/proof.h"
#include "support/test_helpers.h"
#include "wire/udp_socket.h"

namespace capsule {

inline constexpr Address kLoopback{0x7f000001, 0};

struct ReceivedRequest {
  Address client{};
  wire::SenderRecord sender{};
  wire::RequestHeader header{};
  wire::Target target{};
  std::vector<Word> arguments{};
  std::string payload{};
};

class ScriptedSwitch {
 public:
  Address address() const { return socket_->local_address(); }
  size_t program_record_count() const { return program_record_count_; }
  size_t datagram_count() const { return datagram_count_; }

  // An allocation in epoch 1 on this switch.
  AllocationInfo MakeInfo(AllocationId id = 7) const {
    return {
        .id = id, .tenant_id = 3, .revision = 1, .token = {1, 2, 3}, .switch_address = address()};
  }

  // Lets `channel` obtain a sender ID, with one capsule that counts as sent.
  void Connect(Channel& channel) {
    {
      const std::jthread responder([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          if (socket_->WaitUntilReadable(std::chrono::milliseconds(1))) Receive();
        }
      });
      const Allocation allocation(MakeInfo());
      EXPECT_TRUE(WaitUntil([&] {
        return channel.Call(allocation, Program(), {.expect_reply = false}).outcome ==
               Outcome::kSent;
      }));
    }
    Receive();
    program_record_count_ = datagram_count_ = 0;
  }

  // Returns the requests that have arrived, without waiting.
  std::vector<ReceivedRequest> Receive() {
    std::vector<ReceivedRequest> requests;
    do {
      for (const wire::Datagram& datagram : socket_->Receive(buffer_)) Parse(datagram, requests);
    } while (buffer_.IsFull());
    return requests;
  }

  // Polls `channel`, which must complete nothing meanwhile, until one request arrives.
  ReceivedRequest ReceiveOne(Channel& channel) {
    std::vector<ReceivedRequest> requests;
    EXPECT_TRUE(WaitUntil([&] {
      EXPECT_TRUE(channel.Poll().empty());
      requests = Receive();
      return !requests.empty();
    }));
    EXPECT_EQ(requests.size(), 1);
    return requests.empty() ? ReceivedRequest() : requests[0];
  }

  // `epoch` 0 stands for the epoch of the request.
  void Reply(const ReceivedRequest& request, ReplyStatus status,
             const std::vector<Word>& results = {}, uint32_t epoch = 0, uint8_t flags = 0) {
    wire::SendBuffer reply(request.client, 1);
    reply.AppendReply({.flags = flags,
                       .status = status,
                       .request_id = request.header.request_id,
                       .epoch = epoch == 0 ? request.target.epoch : epoch,
                       .version = 5},
                      results);
    socket_->Send(reply);
  }

  void Redirect(const ReceivedRequest& request, const ScriptedSwitch& destination) {
    Reply(request, ReplyStatus::kMoved, {wire::PackAddress(destination.address())});
  }

  // Forwards `request` with the secrets of two tokens.
  void Forward(const ReceivedRequest& request, Address endpoint, const wire::Token& token,
               const wire::Token& previous_token) {
    wire::SendBuffer forward(endpoint, 1);
    forward.AppendForward(
        {.client_port = request.client.port,
         .request_id = request.header.request_id,
         .epoch = request.target.epoch,
         .allocation_id = request.target.allocation_id,
         .client_ip = request.client.ip,
         .secrets = {wire::DeriveForwardSecret(token), wire::DeriveForwardSecret(previous_token)},
         .stream_id = 1,
         .number = forward_number++,
         .execution_time_ns = kClockNs},
        request.arguments, std::vector<Word>{99}, std::as_bytes(std::span(request.payload)));
    socket_->Send(forward);
  }

  void Send(const wire::SendBuffer& buffer) { socket_->Send(buffer); }

  void SendBytes(Address destination, std::string_view bytes) {
    socket_->SendDatagram({destination, std::as_bytes(std::span(bytes))});
  }

  bool reports_retransmissions = false;
  // Otherwise Receive returns the capsules that lack a sender ID.
  bool issues_sender_ids = true;
  uint64_t forward_number = 1;
  uint64_t next_sender_id = 1;
  // Of the last request for a lane.
  uint64_t lane_secret = 0;
  std::optional<lane::AddressProof> address_proof;

 private:
  // The clock is constant. With a real one, a late answer to a clock query would make a forward
  // appear older than an endpoint that was opened just before it.
  static constexpr uint64_t kClockNs = 1'000'000'000;

  void Parse(const wire::Datagram& datagram, std::vector<ReceivedRequest>& requests) {
    const auto probe = wire::RecordReader(datagram.bytes).ReadRequest();
    if (probe && (probe->header->flags & wire::kLaneRequestFlag) != 0) {
      lane_secret = probe->header->request_id;
      address_proof = lane::ParseAddressProof(probe->arguments);
      return;
    }
    ++datagram_count_;
    for (wire::RecordReader reader(datagram.bytes); !reader.IsComplete();) {
      if (reader.ReadProgram() != nullptr) {
        ++program_record_count_;
        continue;
      }
      const auto request = reader.ReadRequest();
      ASSERT_TRUE(request) << "malformed datagram";
      const ReceivedRequest received{
          datagram.peer,
          reader.sender(),
          *request->header,
          *request->target,
          std::vector(request->arguments.begin(), request->arguments.end()),
          {reinterpret_cast<const char*>(request->payload.data()), request->payload.size()}};
      if (received.header.IsCapsule() && received.sender.sender_id == 0 && issues_sender_ids) {
        return Reply(received, ReplyStatus::kUnknownSender, {next_sender_id});
      }
      if (received.header.type == wire::RecordType::kClockQuery) {
        Reply(received, ReplyStatus::kOk, {received.arguments.at(0), kClockNs});
      } else if (reports_retransmissions || (received.header.flags & wire::kResentFlag) == 0) {
        requests.push_back(received);
      }
    }
  }

  std::unique_ptr<wire::UdpSocket> socket_ = wire::UdpSocket::Bind(kLoopback).value();
  wire::ReceiveBuffer buffer_;
  size_t program_record_count_ = 0;
  size_t datagram_count_ = 0;
};

// Waits for the only pending capsule of `channel`.
inline Completion AwaitCompletion(Channel& channel) {
  const auto completions = channel.Poll(std::chrono::seconds(15));
  EXPECT_EQ(completions.size(), 1);
  return completions.empty() ? Completion() : completions[0];
}

}  // namespace capsule
