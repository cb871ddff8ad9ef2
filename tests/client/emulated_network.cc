#include "client/emulated_network.h"

namespace capsule {

std::unique_ptr<wire::UdpSocket> EmulatedNetwork::BindSocket() {
  return wire::UdpSocket::Bind({pipeline::kClient.ip, 0}).value();
}

EmulatedNetwork::EmulatedNetwork(const NetworkConditions& initial_conditions, Address endpoint)
    : conditions(initial_conditions), endpoint_(endpoint) {
  pipeline::Access access = *bounds_.access;
  access.endpoints = {endpoint};
  bounds_.access = std::make_shared<pipeline::Access>(access);
  for (Switch& each : switches_) each.pipeline.pipeline().SetTime(Clock::now(), 0);
  switches_[0].pipeline.pipeline().Publish(bounds_);
  AllocationInfo info{.id = bounds_.allocation_id, .tenant_id = bounds_.tenant_id};
  info.epoch = bounds_.epoch;
  info.token = access.token;
  info.switch_address = switches_[0].socket->local_address();
  allocation_ = Allocation(info);
}

void EmulatedNetwork::MoveAllocation() {
  pipeline::TestSwitch& source = switches_[std::exchange(home_index_, 1 - home_index_)].pipeline;
  for (uint32_t row = 0; row < kRowCount; ++row) GetWord(row) = source.GetWord(bounds_, 0, row);
  pipeline::Bounds moved = bounds_;
  moved.state = pipeline::ServingState::kMoved;
  moved.moved_to = switches_[home_index_].socket->local_address();
  source.pipeline().Publish(moved);
  switches_[home_index_].pipeline.pipeline().Publish(bounds_);
}

void EmulatedNetwork::EvictSenders() {
  pipeline::Pipeline& pipeline = switches_[home_index_].pipeline.pipeline();
  pipeline.SetTime(Clock::now(), 0);
  for (uint32_t count = 0; count < 32 * kMaxSenderCount; ++count) {
    pipeline.OpenSender(bounds_.tenant_id);
  }
}

void EmulatedNetwork::RunTurn() {
  const TimePoint now = Clock::now();
  for (Switch& receiver : switches_) {
    do {
      for (const wire::Datagram& datagram : receiver.socket->Receive(buffer_)) {
        ReceiveAtSwitch(receiver, datagram, now);
      }
    } while (buffer_.IsFull());
  }
  for (const auto& [client, alias] : aliases_) {
    for (const wire::Datagram& datagram : alias->Receive(buffer_)) {
      // An offer of a ring has no records. The network stands for one between hosts.
      if (wire::RecordReader(datagram.bytes).IsComplete()) continue;
      ++direct_reply_count_;
      if (conditions.has_nat) continue;
      Transmit({nullptr, alias.get(), client, pipeline::ToVector(datagram.bytes)}, now);
    }
  }
  while (!datagrams_.empty() && datagrams_.begin()->first <= Clock::now()) {
    const DelayedDatagram datagram = std::move(datagrams_.extract(datagrams_.begin()).mapped());
    if (datagram.receiver != nullptr) {
      Execute(datagram);
    } else {
      datagram.socket->SendDatagram({datagram.peer, datagram.bytes});
    }
  }
}

void EmulatedNetwork::ReceiveAtSwitch(Switch& receiver, const wire::Datagram& datagram,
                                      TimePoint now) {
  Address source = datagram.peer;
  TimePoint departure_time = now;
  if (source != endpoint_) {
    std::unique_ptr<wire::UdpSocket>& alias = aliases_[source];
    if (alias == nullptr) alias = BindSocket();
    source = alias->local_address();
    clients_by_alias_[source] = datagram.peer;
    if (conditions.bytes_per_s > 0) {
      if (link_free_time_ > now + conditions.max_queueing_delay) return;
      const std::chrono::duration<double> duration(datagram.bytes.size() / conditions.bytes_per_s);
      departure_time = link_free_time_ =
          std::max(link_free_time_, now) + std::chrono::round<Duration>(duration);
    }
  }
  Transmit({&receiver, nullptr, source, pipeline::ToVector(datagram.bytes)}, departure_time);
}

void EmulatedNetwork::Transmit(const DelayedDatagram& datagram, TimePoint departure_time) {
  max_datagram_bytes_ = std::max(max_datagram_bytes_, datagram.bytes.size());
  const auto draw_fraction = [this] { return std::uniform_real_distribution()(random_); };
  for (int count = draw_fraction() < conditions.duplication ? 2 : 1; count > 0; --count) {
    if (draw_fraction() < conditions.loss) continue;
    Duration delay = conditions.one_way_delay;
    if (draw_fraction() < conditions.reordering) {
      delay += std::chrono::round<Duration>(conditions.reorder_delay * draw_fraction());
    }
    datagrams_.emplace(departure_time + delay, datagram);
  }
}

void EmulatedNetwork::Execute(const DelayedDatagram& datagram) {
  const TimePoint now = Clock::now();
  pipeline::TestSwitch& receiver = datagram.receiver->pipeline;
  receiver.pipeline().SetTime(now, 0);
  receiver.SubmitUnchanged(datagram.bytes, datagram.peer);
  for (auto& [destination, bytes] : receiver.TakeDatagrams()) {
    const Address peer = destination == endpoint_ ? endpoint_ : clients_by_alias_.at(destination);
    Transmit({nullptr, datagram.receiver->socket.get(), peer, std::move(bytes)}, now);
  }
}

}  // namespace capsule
