// A pipeline without sockets, with helpers to build its bounds and to read what it sends.
#pragma once

#include <deque>
#include <memory>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "base/status.h"
#include "pipeline/datagram_recorder.h"
#include "pipeline/pipeline.h"

namespace capsule::pipeline {

inline constexpr Address kClient = {0x7f000001, 4000};
inline constexpr Address kEndpoint = {0x7f000002, 5000};

inline Program AssembleOrAbort(std::string_view source) {
  absl::StatusOr<Program> program = Program::Assemble(source);
  CAPSULE_CHECK(program.ok(), "{} in\n{}", GetMessage(program.status()), source);
  return *program;
}

// Allows 127.0.0.0/8 and registers kEndpoint.
inline Access MakeAccess(AllocationId allocation_id) {
  Access access;
  access.token.fill(static_cast<uint8_t>(0xa0 + allocation_id));
  access.endpoints = {kEndpoint};
  access.allowed_networks = {{0x7f000000, 0xff000000}};
  return access;
}

// One table. Array a has consecutive blocks of stage a, from `first_block_index`.
inline Bounds MakeBounds(AllocationId allocation_id, uint32_t array_count, uint32_t row_count,
                         uint32_t first_block_index = 0) {
  std::vector<std::vector<BlockNumber>> block_maps(array_count);
  for (uint32_t array = 0; array < array_count; ++array) {
    for (uint32_t index = 0; index * kBlockWords < row_count; ++index) {
      block_maps[array].push_back(array * kBlocksPerStage + first_block_index + index);
    }
  }
  return {.allocation_id = allocation_id,
          .tenant_id = static_cast<uint32_t>(100 + allocation_id),
          .epoch = 7,
          .version = 1,
          .access = std::make_shared<Access>(MakeAccess(allocation_id)),
          .blocks = std::make_shared<BlockTable>(std::vector{array_count}, block_maps),
          .row_counts = {row_count}};
}

inline wire::Target GetTarget(const Bounds& bounds) {
  return {bounds.allocation_id, bounds.tenant_id, bounds.epoch, bounds.access->token};
}

template <typename Element>
std::vector<Element> ToVector(std::span<const Element> elements) {
  return {elements.begin(), elements.end()};
}

struct Reply {
  Address destination;
  wire::ReplyHeader header;
  std::vector<Word> results;
  std::vector<TraceStep> trace;
};

struct Forward {
  Address destination;
  wire::ForwardHeader header;
  std::vector<Word> arguments;
  std::vector<Word> results;
  std::vector<std::byte> payload;
};

struct Output {
  std::vector<Reply> replies;
  std::vector<Forward> forwards;
  std::vector<RecordedDatagram> datagrams;

  // Parses `datagram`, which must be well formed.
  void Add(RecordedDatagram datagram) {
    wire::RecordReader reader(datagram.bytes);
    while (!reader.IsComplete()) {
      if (const auto reply = reader.ReadReply()) {
        replies.push_back({datagram.destination, *reply->header, ToVector(reply->results),
                           ToVector(reply->GetTrace())});
        continue;
      }
      const auto forward = reader.ReadForward();
      CAPSULE_CHECK(forward, "the switch sent a malformed datagram");
      forwards.push_back({datagram.destination, *forward->header, ToVector(forward->arguments),
                          ToVector(forward->results), ToVector(forward->payload)});
    }
    datagrams.push_back(std::move(datagram));
  }
};

// With the first, every capsule runs in a group. With the second, a single one runs alone.
inline const std::array kMinGroupSizes = {1U, PipelineOptions().min_group_size};

class TestSwitch {
 public:
  explicit TestSwitch(const PipelineOptions& options = {}) : pipeline_(recorder_, options) {}

  Pipeline& pipeline() { return pipeline_; }

  // Gives a datagram that has the sender ID 0 the next sequence number of a known sender, or
  // with `is_repeated` the previous one.
  void SubmitDatagram(std::span<const std::byte> bytes, Address client = kClient,
                      bool is_repeated = false) {
    std::vector<std::byte> copy = ToVector(bytes);
    const wire::SenderRecord& sender = wire::RecordReader(copy).sender();
    if (sender.sender_id == 0 && sender.sequence != 0) {
      if (!is_repeated) ++sequence_;
      const_cast<wire::SenderRecord&>(sender) = {.sender_id = sender_id_, .sequence = sequence_};
    }
    SubmitUnchanged(copy, client);
  }

  void SubmitUnchanged(std::span<const std::byte> bytes, Address client = kClient) {
    pipeline_.Submit({client, requests_.emplace_back(bytes.begin(), bytes.end())});
  }

  void SubmitBuffer(const wire::SendBuffer& buffer, Address client = kClient) {
    for (size_t index = 0; index < buffer.datagram_count(); ++index) {
      SubmitUnchanged(buffer.GetDatagram(index), client);
    }
  }

  // Request IDs count from 0.
  void SubmitCapsule(const wire::Target& target, const Program& program,
                     const std::vector<Word>& arguments = {}, uint8_t flags = 0) {
    buffer_.Clear();
    buffer_.AppendCapsule(target, next_request_id_++, program, arguments, {}, flags);
    SubmitDatagram(buffer_.bytes());
  }

  void SubmitProbe(const wire::Target& target) {
    buffer_.Clear();
    buffer_.AppendProbe(target, next_request_id_++);
    SubmitDatagram(buffer_.bytes());
  }

  // Completes every capsule and returns what was sent since the last call.
  std::vector<RecordedDatagram> TakeDatagrams() {
    pipeline_.Drain();
    pipeline_.Flush();
    requests_.clear();
    return recorder_.TakeDatagrams();
  }

  // As TakeDatagrams, parsed.
  Output TakeOutput() {
    std::vector<RecordedDatagram> datagrams = TakeDatagrams();
    Output output;
    for (RecordedDatagram& datagram : datagrams) {
      if (wire::IsFragment(datagram.bytes)) {
        datagram.bytes = ToVector(reassembler_.AddFragment({{}, datagram.bytes}));
      }
      if (!datagram.bytes.empty()) output.Add(std::move(datagram));
    }
    return output;
  }

  Reply TakeOnlyReply() {
    Output output = TakeOutput();
    CAPSULE_CHECK(output.replies.size() == 1, "{} replies", output.replies.size());
    return output.replies.front();
  }

  Reply RunCapsule(const wire::Target& target, const Program& program,
                   const std::vector<Word>& arguments = {}, uint8_t flags = 0) {
    SubmitCapsule(target, program, arguments, flags);
    return TakeOnlyReply();
  }

  Word& GetWord(const Bounds& bounds, uint32_t array, uint32_t row) {
    return pipeline_.memory().GetBlock(bounds.blocks->GetRowBlocks(row)[array])[row % kBlockWords];
  }

  // Over the whole switch.
  size_t CountNonzeroWords() const {
    size_t count = 0;
    for (uint32_t block = 0; block < kBlocksPerSwitch; ++block) {
      for (const Word word : pipeline_.memory().GetBlock(block)) count += word != 0 ? 1 : 0;
    }
    return count;
  }

 private:
  DatagramRecorder recorder_;
  Pipeline pipeline_;
  const uint64_t sender_id_ = pipeline_.OpenSender(/*tenant_id=*/0);
  wire::Reassembler reassembler_;
  uint64_t sequence_ = 0;
  wire::SendBuffer buffer_{{}, 1};
  // The datagrams of the capsules in flight.
  std::deque<std::vector<std::byte>> requests_;
  uint64_t next_request_id_ = 0;
};

}  // namespace capsule::pipeline
