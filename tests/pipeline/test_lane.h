// Both sides of a lane in private memory, for a TestSwitch.
#pragma once

#include "pipeline/test_switch.h"

namespace capsule::pipeline {

// A frame of any type from the switch.
struct ReceivedFrame {
  lane::FrameType type;
  uint8_t flags;
  wire::ReplyHeader reply{};
  lane::EndpointFrame fields{};
  lane::RingPosition first_unread{};
  std::vector<Word> arguments{};
  std::vector<Word> results{};
  std::vector<std::byte> payload{};
};

// Consumes every frame of `reader`.
inline std::vector<ReceivedFrame> ReceiveFrames(lane::RingReader& reader) {
  std::vector<ReceivedFrame> frames;
  while (reader.HasFrame()) {
    const lane::FrameHeader header = reader.LoadHeader();
    ReceivedFrame frame{header.type(), header.flags()};
    if (const auto reply = lane::ParseReply(header, reader.frame())) {
      frame.reply = *reply->header;
      frame.results = ToVector(reply->results);
      frame.payload = ToVector(reply->payload);
    } else if (const auto position = lane::ParseClose(header, reader.frame())) {
      frame.first_unread = *position;
    } else {
      const auto view = lane::ParseEndpointFrame(header.type(), header, reader.frame());
      CAPSULE_CHECK(view, "the switch wrote the malformed header {:x}", header.word());
      frame.fields = *view->frame;
      frame.arguments = ToVector(view->arguments);
      frame.results = ToVector(view->results);
      frame.payload = ToVector(view->payload);
    }
    frames.push_back(std::move(frame));
    reader.Consume(header);
  }
  reader.Release();
  return frames;
}

class TestLane {
 public:
  TestLane(Pipeline& pipeline, const Bounds& bounds, lane::Role role = lane::Role::kChannel)
      : TestLane(pipeline, bounds, role, role == lane::Role::kChannel ? kClient : kEndpoint) {}
  TestLane(Pipeline& pipeline, const Bounds& bounds, lane::Role role, Address peer,
           bool is_relayed = false)
      : TestLane(pipeline, {{wire::PackAddress(peer), bounds.allocation_id, bounds.tenant_id, role,
                             is_relayed},
                            bounds.access->token,
                            pipeline.now()}) {}
  TestLane(Pipeline& pipeline, const lane::OfferRequest& offer)
      : pipeline_(pipeline), lane_(offer.ticket, AddressLease(offer, /*nonce_key=*/{1}), *memory_) {
    memory_->to_tenant_control.is_attached = 1;
    pipeline_.lanes().Add(lane_, pipeline_.now());
  }
  ~TestLane() {
    LaneTable& lanes = pipeline_.lanes();
    lanes.Close(lane_);
    lanes.ClearWrittenLanes();
    std::erase(lanes.closing_lanes(), &lane_);
    lanes.Remove(lane_);
  }

  // The program is inline. Request IDs count from 0.
  void WriteCapsule(const wire::Target& target, const Program& program,
                    const std::vector<Word>& arguments = {}, uint8_t flags = 0,
                    std::span<const std::byte> payload = {}) {
    CAPSULE_CHECK(writer_.HasRoom(), "the ring is full after {} frames", writer_.write_count());
    lane::WriteCapsule(writer_, flags, writer_.write_count(), target, lane::kInlineProgram,
                       arguments, payload, program.bytes());
  }
  void WriteReply(const lane::EndpointFrame& fields, const std::vector<Word>& results,
                  std::span<const std::byte> payload = {}) {
    CAPSULE_CHECK(writer_.HasRoom(), "the ring is full after {} frames", writer_.write_count());
    lane::WriteEndpointReply(writer_, lane::FrameType::kEndpointReply, 0, fields, results, payload);
  }

  // Lets the switch handle frames until one is not consumed, and returns the last result.
  FrameResult Serve(bool keeps_lease = true, uint32_t max_count = UINT32_MAX) {
    FrameResult result = FrameResult::kConsumed;
    for (; max_count > 0 && result == FrameResult::kConsumed; --max_count) {
      const lane::FrameHeader header = lane_.reader.LoadHeader();
      if (!lane_.reader.IsFrame(header)) break;
      result = pipeline_.SubmitFrame(lane_, header);
    }
    pipeline_.Drain();
    lane_.reader.Release();
    pipeline_.lanes().Commit(keeps_lease);
    pipeline_.lanes().ClearWrittenLanes();
    return result;
  }
  std::vector<ReceivedFrame> Receive() { return ReceiveFrames(reader_); }
  ReceivedFrame ReceiveOnlyFrame() {
    const std::vector<ReceivedFrame> frames = Receive();
    CAPSULE_CHECK(frames.size() == 1, "{} frames", frames.size());
    return frames.front();
  }
  ReceivedFrame RunCapsule(const wire::Target& target, const Program& program,
                           const std::vector<Word>& arguments = {}, uint8_t flags = 0) {
    WriteCapsule(target, program, arguments, flags);
    Serve();
    return ReceiveOnlyFrame();
  }

  lane::LaneMemory& memory() { return *memory_; }
  lane::RingWriter& writer() { return writer_; }
  SwitchLane& switch_lane() { return lane_; }

 private:
  Pipeline& pipeline_;
  const std::unique_ptr<lane::LaneMemory> memory_ = std::make_unique<lane::LaneMemory>();
  lane::RingWriter writer_{{memory_->to_switch.data(), &memory_->to_switch_control}};
  lane::RingReader reader_{{memory_->to_tenant.data(), &memory_->to_tenant_control}};
  SwitchLane lane_;
};

}  // namespace capsule::pipeline
