#include "switch/simulated_fleet.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "memory/sliced_job.h"
#include "wire/reader.h"

namespace capsule::control {

SimulatedSwitch::SimulatedSwitch(SwitchId switch_id, const TimePoint& now, int64_t slice_words,
                                 uint64_t restart_count)
    : now_(now),
      slice_words_(slice_words),
      // A single capsule runs in a group on an odd switch, and alone on an even one.
      pipeline_(recorder_, {.min_group_size = 2 - switch_id % 2}),
      core_(
          switch_id, 1000 * (restart_count + 1) + switch_id, pipeline_.memory(),
          std::string(kMacKeyBytes, static_cast<char>(switch_id + 16 * restart_count)),
          [&now] { return now; }, [this] { return wall_offset_us_; }) {
  peer_.set_switch_id(switch_id);
  peer_.set_incarnation(1000 * (restart_count + 1) + switch_id);
  peer_.set_node_address(node_address().ToString());
  peer_.set_data_address(data_address().ToString());
}

proto::Configure SimulatedSwitch::MakeConfigure(std::span<const proto::Placement> placements) {
  proto::Configure configure;
  configure.set_incarnation(peer_.incarnation());
  configure.set_term(1);
  configure.set_sequence(++sequence_);
  configure.set_complete(true);
  configure.mutable_placements()->Add(placements.begin(), placements.end());
  return configure;
}

void SimulatedSwitch::Configure(const proto::Configure& configure) {
  is_led_by_test_ = configure.membership().quorum() == 0;
  if (is_led_by_test_) GrantLease();
  proto::NodeMessage message;
  *message.mutable_configure() = configure;
  Deliver(kAllocatorAddress, std::move(message));
}

void SimulatedSwitch::Deliver(Address sender, proto::NodeMessage message) {
  if (IsHandover(message)) {
    if (packet_thread_hangs_) return;
    pipeline_.SetTime(now_, 0);
    pipeline_.Process({{{sender, std::as_bytes(std::span(message.replica_message()))}}});
    return;
  }
  if (!core_.liveness().HandleMessage(now_, sender, message)) {
    core_.HandleMessage(now_, sender, std::move(message));
  }
  Poll();
}

void SimulatedSwitch::GrantLease() {
  proto::NodeMessage message;
  message.mutable_lease_grant()->set_is_from_leader(true);
  *message.mutable_lease_grant()->mutable_request() =
      LeaseHolder(peer_.switch_id(), peer_.incarnation()).MakeRequest(now_);
  core_.liveness().HandleMessage(now_, kAllocatorAddress, message);
}

void SimulatedSwitch::Poll() {
  if (is_led_by_test_) GrantLease();
  Effects effects = core_.Poll(now_);
  Liveness::Output liveness = core_.liveness().Poll(now_, !packet_thread_hangs_);
  std::ranges::move(liveness.messages, std::back_inserter(effects.messages));
  lease_deadline_ = core_.liveness().GetLeaseDeadline();
  next_poll_time_ = std::min(effects.next_poll_time, liveness.next_poll_time);
  CAPSULE_CHECK(next_poll_time_ > now_, "switch {} would spin", peer_.switch_id());
  for (std::unique_ptr<pipeline::Job>& job : effects.jobs) {
    dynamic_cast<memory::SlicedJob&>(*job).set_slice_words(slice_words_);
    jobs_.push_back(std::move(job));
  }
  for (OutgoingMessage& outgoing : effects.messages) {
    if (outgoing.recipient != kAllocatorAddress) {
      peer_messages_.push_back(std::move(outgoing));
    } else if (outgoing.message.has_report()) {
      report_ = outgoing.message.report();
    } else {
      allocator_messages_.push_back(std::move(outgoing.message));
    }
  }
}

bool SimulatedSwitch::RunSlice() {
  if (jobs_.empty() || packet_thread_hangs_) return false;
  std::unique_ptr<pipeline::Job> job = std::move(jobs_.front());
  jobs_.pop_front();
  pipeline_.SetTime(now_, 0);
  if (job->RunSlice(pipeline_) == pipeline::Job::Progress::kFinished) {
    if (const std::optional<wire::Datagram> datagram = job->GetDatagram()) {
      OutgoingMessage& outgoing = peer_messages_.emplace_back();
      outgoing.recipient = {datagram->peer.ip, node_address().port};
      outgoing.message.set_replica_message(datagram->bytes.data(), datagram->bytes.size());
    }
    job->TakeUsedTimes([this](uint32_t id) { return std::exchange(used_times_[id], {}); });
    core_.HandleFinishedJob(now_, std::move(job));
    Poll();
  } else {
    jobs_.push_back(std::move(job));
  }
  return true;
}

TestReply SimulatedSwitch::Execute(const wire::Target& target, const Program& program,
                                   std::span<const Word> arguments) {
  wire::SendBuffer request({}, 1);
  ++datagram_sequence_;
  used_times_[target.tenant_id] += capsule_cost_;
  request.numbering() = {sender_id_, datagram_sequence_,
                         /*first_unacknowledged=*/datagram_sequence_};
  request.AppendCapsule(target, 1, program, arguments);
  pipeline_.SetTime(now_, 0);
  pipeline_.set_holds_lease(now_ < lease_deadline_);
  pipeline_.Process({{{Address{0x0a000201, 3}, request.bytes()}}});
  for (const pipeline::RecordedDatagram& datagram : recorder_.TakeDatagrams()) {
    if (const auto reply = wire::RecordReader(datagram.bytes).ReadReply()) {
      return {reply->header->status,
              reply->header->version,
              {reply->results.begin(), reply->results.end()}};
    }
  }
  return {};
}

std::optional<proto::PlacementStatus> SimulatedSwitch::FindStatus(
    AllocationId allocation_id) const {
  const auto found =
      std::ranges::find(report_.statuses(), allocation_id, &proto::PlacementStatus::allocation_id);
  if (found == report_.statuses().end()) return std::nullopt;
  return *found;
}

std::vector<proto::NodeMessage> SimulatedSwitch::TakeAllocatorMessages() {
  return std::exchange(allocator_messages_, {});
}

std::vector<OutgoingMessage> SimulatedSwitch::TakePeerMessages() {
  return std::exchange(peer_messages_, {});
}

size_t SimulatedSwitch::CountStrayWords(std::span<const proto::Layout> layouts) {
  std::vector<uint32_t> used_word_counts(kBlocksPerSwitch);
  for (const proto::Layout& layout : layouts) {
    auto array = layout.arrays().begin();
    for (const proto::Table& table : layout.tables()) {
      for (uint32_t column = 0; column < table.array_count(); ++column, ++array) {
        for (uint32_t row = 0; row < table.row_count(); ++row) {
          ++used_word_counts[array->blocks(row / kBlockWords)];
        }
      }
    }
  }
  size_t stray_count = 0;
  for (uint32_t block = 0; block < kBlocksPerSwitch; ++block) {
    const pipeline::BlockWords words =
        pipeline_.memory().GetBlock(block).subspan(used_word_counts[block]);
    stray_count += words.size() - std::count(words.begin(), words.end(), 0);
  }
  return stray_count;
}

SimulatedFleet::SimulatedFleet(uint32_t switch_count, int64_t slice_words) {
  for (SwitchId switch_id = 1; switch_id <= switch_count; ++switch_id) {
    switches_.push_back(std::make_unique<SimulatedSwitch>(switch_id, now_, slice_words));
  }
}

void SimulatedFleet::RunUntilIdle() {
  while (true) {
    for (const auto& node : switches_) {
      while (node->RunSlice()) {
      }
    }
    CollectPackets();
    if (packets_.empty()) return;
    for (const Packet& packet : std::exchange(packets_, {})) Deliver(packet);
  }
}

void SimulatedFleet::RunFor(Duration duration) {
  const TimePoint end = now_ + duration;
  RunUntilIdle();
  while (now_ < end) {
    TimePoint next_time = end;
    for (const auto& node : switches_) next_time = std::min(next_time, node->next_poll_time_);
    AdvanceClock(next_time - now_);
    RunUntilIdle();
  }
}

void SimulatedFleet::RunRandomStep(std::mt19937_64& random) {
  CollectPackets();
  const uint32_t percentile = random() % 100;
  if (percentile < 60) {
    switches_[random() % switches_.size()]->RunSlice();
  } else if (percentile < 85 && !packets_.empty()) {
    const auto position = packets_.begin() + random() % packets_.size();
    const bool is_lost = percentile < 63;
    const bool is_duplicated = percentile >= 80;
    if (!is_lost) Deliver(*position);
    delayed_packets_[random() % delayed_packets_.size()] = *position;
    if (!is_duplicated) packets_.erase(position);
  } else if (percentile >= 85 && percentile < 90) {
    Deliver(delayed_packets_[random() % delayed_packets_.size()]);
  } else {
    AdvanceClock(std::chrono::microseconds(random() % 4000));
  }
}

void SimulatedFleet::CollectPackets() {
  for (const auto& node : switches_) {
    for (OutgoingMessage& outgoing : node->TakePeerMessages()) {
      if (filter_ && !filter_(outgoing)) continue;
      packets_.push_back({node->node_address(), std::move(outgoing)});
    }
  }
}

void SimulatedFleet::Deliver(const Packet& packet) {
  for (const auto& node : switches_) {
    if (node->node_address() == packet.outgoing.recipient) {
      node->Deliver(packet.sender, packet.outgoing.message);
    }
  }
}

void SimulatedFleet::AdvanceClock(Duration duration) {
  now_ += duration;
  for (const auto& node : switches_) {
    if (node->next_poll_time_ <= now_) node->Poll();
  }
}

}  // namespace capsule::control
