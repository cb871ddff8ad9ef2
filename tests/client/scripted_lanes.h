// The switch's side of a lane, which reads and answers frames only as the test directs.
#pragma once

#include <sys/socket.h>

#include <functional>

#include "client/scripted_switch.h"
#include "lane/connection.h"
#include "lane/doorbell.h"
#include "lane/frames.h"
#include "lane/mapping.h"
#include "lane/proof.h"
#include "wire/id_generator.h"

namespace capsule {

struct LaneRequest {
  uint64_t request_id;
  uint8_t flags;
  wire::Target target;
  std::vector<Word> arguments;
  std::string payload;
  std::vector<std::byte> program;
};

struct LaneEndpointReply {
  lane::EndpointFrame fields;
  uint8_t flags;
  std::vector<Word> results;
};

class ScriptedLane {
 public:
  static constexpr uint64_t kLaneId = 77;

  // Offers the lane from `node`. `run_tenant` polls the tenant's socket. Returns whether the tenant
  // has attached within `timeout`.
  bool Connect(ScriptedSwitch& node, Address tenant, lane::Role role, const lane::Key& shared_key,
               const std::function<void()>& run_tenant,
               Duration timeout = std::chrono::seconds(15)) {
    lane::Offer offer{
        .bound_address = wire::PackAddress(node.MakeInfo().switch_address),
        .socket_name = wire::IdGenerator().GenerateId(),
        .ticket = {.allocation_id = node.MakeInfo().id, .role = role, .secret = {kLaneId}}};
    const lane::Key key = SignOffer(offer, shared_key);
    const FileDescriptor listener = lane::Listen(offer.socket_name);
    node.SendBytes(tenant, {reinterpret_cast<const char*>(&offer), sizeof(offer)});
    const auto accept_connection = [&] {
      run_tenant();
      connection_ = FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
      return connection_.is_open();
    };
    if (!WaitUntil(accept_connection, timeout)) return false;
    EXPECT_TRUE(lane::SendGrant(connection_, {SignStatement(key, lane::Statement::kGrant)}, file_,
                                doorbell_));
    return WaitUntil([&] {
      run_tenant();
      return mapping_.memory().to_tenant_control.is_attached != 0;
    });
  }

  // Consumes the capsules that have arrived. They count as handled.
  std::vector<LaneRequest> ReadCapsules(size_t max_count = SIZE_MAX) {
    std::vector<LaneRequest> requests;
    while (requests.size() < max_count && reader_.HasFrame()) {
      const lane::FrameHeader header = reader_.LoadHeader();
      const lane::CapsuleView view =
          lane::ParseCapsule(header, reader_.frame(), mapping_.memory().programs.data()).value();
      const auto* program = reinterpret_cast<const std::byte*>(view.program);
      const size_t program_size =
          reinterpret_cast<const isa::ProgramHeader*>(program)->GetProgramBytes();
      requests.push_back({view.frame->request_id,
                          header.flags(),
                          view.frame->target,
                          {view.arguments.begin(), view.arguments.end()},
                          {reinterpret_cast<const char*>(view.payload.data()), view.payload.size()},
                          {program, program + program_size}});
      Consume(header);
    }
    return requests;
  }

  std::vector<LaneEndpointReply> ReadEndpointReplies() {
    std::vector<LaneEndpointReply> replies;
    while (reader_.HasFrame()) {
      const lane::FrameHeader header = reader_.LoadHeader();
      const lane::EndpointView view =
          lane::ParseEndpointFrame(lane::FrameType::kEndpointReply, header, reader_.frame())
              .value();
      replies.push_back({*view.frame, header.flags(), {view.results.begin(), view.results.end()}});
      Consume(header);
    }
    return replies;
  }

  void Reply(const LaneRequest& request, ReplyStatus status, const std::vector<Word>& results = {},
             uint8_t flags = 0) {
    ASSERT_TRUE(writer_.HasRoom());
    writer_.GetFrameAs<lane::ReplyFrame>().reply = {
        .flags = flags,
        .result_count = static_cast<uint8_t>(results.size()),
        .status = status,
        .request_id = request.request_id,
        .epoch = request.target.epoch,
        .version = 5};
    const Word* end = CopyWords(results, writer_.GetFrame() + lane::kFrameWords<lane::ReplyFrame>);
    writer_.Publish(lane::FrameHeader(lane::FrameType::kReply), end - writer_.GetFrame());
    WakeTenant();
  }

  // For kForward, without arguments, and kReturnedReply.
  void WriteToEndpoint(lane::FrameType type, uint8_t flags, const lane::EndpointFrame& fields,
                       const std::vector<Word>& results) {
    ASSERT_TRUE(writer_.HasRoom());
    lane::WriteEndpointReply(writer_, type, flags, fields, results, {});
    WakeTenant();
  }

  bool HasRoom(uint32_t frame_count = 1) { return writer_.HasRoom(frame_count); }

  void MarkLinkOverdue() const { mapping_.memory().to_switch_control.is_link_overdue = 1; }
  void StartClosing() const { mapping_.memory().to_switch_control.is_closing = 1; }
  // The frames that have not been consumed stay unread.
  void Close() {
    StartClosing();
    lane::WriteClose(writer_, reader_.GetPosition());
    Crash();
  }
  void Crash() { connection_ = FileDescriptor(); }

  bool IsDisconnected() const {
    pollfd request{connection_.get(), POLLRDHUP, 0};
    return poll(&request, 1, 0) == 1;
  }

 private:
  void Consume(lane::FrameHeader header) {
    reader_.Consume(header);
    mapping_.memory().to_switch_control.released_count = reader_.read_count();
  }
  void WakeTenant() {
    lane::FenceRings();
    if (writer_.TakeDoorbellRequest()) lane::WakeTenant(doorbell_);
  }

  const FileDescriptor file_ = lane::CreateLaneFile();
  const FileDescriptor doorbell_ = lane::CreateDoorbell();
  const lane::Mapping mapping_{file_, /*offset_index=*/0};
  lane::RingReader reader_{mapping_.to_switch()};
  lane::RingWriter writer_{mapping_.to_tenant()};
  FileDescriptor connection_;
};

// Sends capsules that expect no reply until `channel` asks for a lane, and returns the secret.
inline uint64_t AwaitLaneRequest(ScriptedSwitch& node, Channel& channel,
                                 const Allocation& allocation) {
  node.Connect(channel);
  node.lane_secret = 0;
  EXPECT_TRUE(WaitUntil([&] {
    channel.Call(allocation, Program(), {.expect_reply = false});
    node.Receive();
    return node.lane_secret != 0;
  }));
  return node.lane_secret;
}

inline bool ConnectChannel(ScriptedLane& lane, ScriptedSwitch& node, Channel& channel,
                           const Allocation& allocation) {
  return lane.Connect(node, {kLoopback.ip, channel.GetLocalAddress().port}, lane::Role::kChannel,
                      lane::MakeChannelKey(AwaitLaneRequest(node, channel, allocation)),
                      [&] { channel.Poll(); });
}

}  // namespace capsule
