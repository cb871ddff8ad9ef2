#include "services/simulated_switch.h"

#include <algorithm>

#include "base/origin_generation.h"
#include "capsule/services/sizing.h"
#include "client/allocation_tracker.h"
#include "memory/layout.h"

namespace capsule::services {
namespace {

constexpr uint32_t kLoopback = 0x7f000001;
constexpr int64_t kSliceWords = 64;

// Array i fills stage i from its first block.
proto::Layout MakeLayout(const std::vector<TableSpec>& tables) {
  proto::Layout layout;
  for (const TableSpec& spec : tables) {
    proto::Table& table = *layout.add_tables();
    table.set_policy(static_cast<proto::ResizePolicy>(spec.policy));
    table.set_row_count(spec.row_count);
    table.set_array_count(spec.array_count);
    for (uint32_t array = 0; array < spec.array_count; ++array) {
      const uint32_t stage = layout.arrays_size();
      proto::BlockMap& map = *layout.add_arrays();
      for (uint32_t row = 0; row < spec.row_count; row += kBlockWords) {
        map.add_blocks(stage * kBlocksPerStage + row / kBlockWords);
      }
    }
  }
  return layout;
}

}  // namespace

SimulatedSwitch::SimulatedSwitch(const std::vector<TableSpec>& tables,
                                 std::vector<Address> endpoints)
    : socket_(wire::UdpSocket::Bind({kLoopback, 0}).value()),
      info_{.id = 1,
            .tenant_id = 1,
            .spec = {.tables = tables},
            .revision = 1,
            .token = {7},
            .switch_address = socket_->local_address()},
      pipeline_(recorder_) {
  for (const Address& endpoint : endpoints) info_.spec.endpoints.push_back(endpoint.ToString());
  const auto tracker = client::AllocationTracker::Create(info_, nullptr);
  tracker->SetUpdateFunction(
      [this](AllocationId, const AllocationUpdate& update, const StatusCallback& callback) {
        std::unique_lock lock(mutex_);
        if (update.expected_metadata_version.value_or(info_.spec.metadata_version) !=
            info_.spec.metadata_version) {
          lock.unlock();
          return callback(absl::AbortedError("metadata_version differs"));
        }
        if (update.origin && update.origin->expected_generation != info_.spec.origin_generation) {
          lock.unlock();
          return callback(absl::AbortedError("origin_generation differs"));
        }
        if (update.origin) {
          info_.spec.origin_generation = update.origin->generation;
          info_.spec.origin_socket_id = update.origin->socket_id;
        }
        info_.spec.is_managed |= update.marks_managed;
        info_.spec.metadata = update.metadata.value_or(info_.spec.metadata);
        if (update.metadata || update.endpoints) ++info_.spec.metadata_version;
        ++info_.revision;
        allocation_.Update(info_);
        // A callback may request another update.
        lock.unlock();
        callback(absl::OkStatus());
      });
  // The handle already has every change.
  tracker->SetReadFunction([this, tracker = tracker.get()](AllocationId) {
    tracker->MarkConfirmed(Clock::now());
    ++record_read_count_;
  });
  allocation_ = Allocation(tracker);
  const proto::Layout layout = MakeLayout(tables);
  pipeline::Access access;
  access.token = info_.token;
  access.endpoints = std::move(endpoints);
  access.allowed_networks = {Network{}};
  pipeline_.Publish({.allocation_id = info_.id,
                     .tenant_id = info_.tenant_id,
                     .epoch = info_.epoch,
                     .access = std::make_shared<pipeline::Access>(std::move(access)),
                     .blocks = memory::MakeBlockTable(layout, memory::GetBlockMaps(layout)),
                     .row_counts = memory::GetRowCounts(layout)});
  thread_ = std::jthread([this](const std::stop_token& stop) {
    wire::ReceiveBuffer buffer;
    while (!stop.stop_requested()) {
      socket_->WaitUntilReadable(std::chrono::milliseconds(1));
      const std::span<const wire::Datagram> datagrams = socket_->Receive(buffer);
      const std::scoped_lock lock(mutex_);
      for (const auto& [peer, bytes, owner] : datagrams) {
        Enqueue(true, {peer, {bytes.begin(), bytes.end()}});
      }
      DeliverDatagrams();
    }
  });
}

void SimulatedSwitch::Enqueue(bool is_inbound, const pipeline::RecordedDatagram& datagram) {
  const auto draw = [&](double probability) {
    return std::bernoulli_distribution(probability)(random_);
  };
  if (draw(faults_.loss)) return;
  const int copy_count = draw(faults_.duplication) ? 2 : 1;
  for (int copy = 0; copy < copy_count; ++copy) {
    // Short delays are the most frequent.
    const std::chrono::microseconds delay(draw(faults_.delay) ? 20'000 >> (random_() % 10) : 0);
    queue_.emplace(Clock::now() + delay, QueuedDatagram{is_inbound, datagram});
  }
}

void SimulatedSwitch::DeliverDatagrams() {
  while (!queue_.empty() && queue_.begin()->first <= Clock::now()) {
    const QueuedDatagram queued = std::move(queue_.extract(queue_.begin()).mapped());
    const wire::Datagram datagram = {queued.datagram.destination, queued.datagram.bytes};
    if (!queued.is_inbound) {
      socket_->SendDatagram(datagram);
      continue;
    }
    pipeline_.SetTime(manual_time_.value_or(Clock::now()), wall_time_us_);
    pipeline_.Process({&datagram, 1});
    for (const pipeline::RecordedDatagram& output : recorder_.TakeDatagrams()) {
      Enqueue(false, output);
    }
  }
}

void SimulatedSwitch::SetFaults(const NetworkFaults& faults) {
  const std::scoped_lock lock(mutex_);
  faults_ = faults;
}

void SimulatedSwitch::SetEndpoints(std::vector<Address> endpoints) {
  const std::scoped_lock lock(mutex_);
  pipeline::Bounds bounds = *pipeline_.FindBounds(info_.id);
  auto access = std::make_shared<pipeline::Access>(*bounds.access);
  info_.spec.endpoints.clear();
  for (const Address& endpoint : endpoints) info_.spec.endpoints.push_back(endpoint.ToString());
  ++info_.spec.metadata_version;
  ++info_.revision;
  allocation_.Update(info_);
  access->endpoints = std::move(endpoints);
  bounds.access = std::move(access);
  pipeline_.Publish(bounds);
}

void SimulatedSwitch::AdvanceTime(std::chrono::microseconds duration) {
  const std::scoped_lock lock(mutex_);
  wall_time_us_ += duration.count();
  if (manual_time_) *manual_time_ += duration;
}

void SimulatedSwitch::LimitPacketRate(uint32_t rate_per_s) {
  const std::scoped_lock lock(mutex_);
  pipeline::Bounds bounds = *pipeline_.FindBounds(info_.id);
  auto access = std::make_shared<pipeline::Access>(*bounds.access);
  access->max_packets_per_s = rate_per_s;
  bounds.access = std::move(access);
  pipeline_.Publish(bounds);
  manual_time_ = Clock::now();
}

void SimulatedSwitch::StartResize(uint64_t word_count) {
  const std::scoped_lock lock(mutex_);
  std::vector<TableSpec>& tables = info_.spec.tables;
  const proto::Layout before = MakeLayout(tables);
  const std::vector<uint32_t> row_counts = GetRowCounts(tables, word_count).value();
  for (size_t index = 0; index < tables.size(); ++index)
    tables[index].row_count = row_counts[index];
  resize_ = std::make_unique<memory::ResizeJob>(*pipeline_.FindBounds(info_.id), before,
                                                MakeLayout(tables), ++info_.version);
  resize_->set_slice_words(kSliceWords);
}

bool SimulatedSwitch::StepResize() {
  const std::scoped_lock lock(mutex_);
  if (resize_ == nullptr) return false;
  if (resize_->RunSlice(pipeline_) == pipeline::Job::Progress::kUnfinished) return true;
  resize_->ZeroReleasedWords(pipeline_.memory());
  const proto::Evictions evictions = resize_->GetEvictions();
  evicted_hashes_.assign(evictions.key_hashes().begin(), evictions.key_hashes().end());
  resize_.reset();
  return false;
}

std::vector<Word> SimulatedSwitch::Resize(uint64_t word_count) {
  StartResize(word_count);
  while (StepResize()) std::this_thread::sleep_for(std::chrono::microseconds(20));
  return GetEvictedHashes();
}

std::vector<Word> SimulatedSwitch::GetEvictedHashes() {
  const std::scoped_lock lock(mutex_);
  return evicted_hashes_;
}

void SimulatedSwitch::ZeroBlocks() {
  for (const uint32_t block : memory::ListBlocks(MakeLayout(info_.spec.tables))) {
    std::ranges::fill(pipeline_.memory().GetBlock(block), 0);
  }
}

void SimulatedSwitch::ClearMemory() {
  const std::scoped_lock lock(mutex_);
  ZeroBlocks();
}

void SimulatedSwitch::LoseContents(bool sends_record) {
  const std::scoped_lock lock(mutex_);
  ZeroBlocks();
  pipeline::Bounds bounds = *pipeline_.FindBounds(info_.id);
  bounds.epoch = ++info_.epoch;
  pipeline_.Publish(bounds);
  ++info_.revision;
  if (sends_record) allocation_.Update(info_);
}

void SimulatedSwitch::SendRecord() {
  const std::scoped_lock lock(mutex_);
  allocation_.Update(info_);
}

void SimulatedSwitch::ForgetOrigin() {
  const std::scoped_lock lock(mutex_);
  info_.spec.origin_generation = kUnknownOriginGeneration;
  ++info_.revision;
  allocation_.Update(info_);
}

MemorySnapshot SimulatedSwitch::TakeSnapshot() {
  const std::scoped_lock lock(mutex_);
  const pipeline::Bounds& bounds = *pipeline_.FindBounds(info_.id);
  MemorySnapshot snapshot = {bounds.epoch, bounds.version, info_.spec.tables};
  for (uint32_t array = 0; array < bounds.blocks->array_count(); ++array) {
    const uint32_t table = bounds.blocks->GetTable(array);
    snapshot.tables[table].row_count = bounds.row_counts[table];
    std::vector<Word>& words = snapshot.arrays.emplace_back();
    for (uint32_t row = 0; row < bounds.row_counts[table]; ++row) {
      words.push_back(memory::GetWordsFromRow(pipeline_.memory(), *bounds.blocks, array, row)[0]);
    }
  }
  return snapshot;
}

}  // namespace capsule::services
