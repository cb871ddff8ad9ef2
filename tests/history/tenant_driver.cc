#include "history/tenant_driver.h"

#include <algorithm>
#include <condition_variable>
#include <future>

#include "base/status.h"
#include "capsule/limits.h"
#include "capsule/services/cache.h"
#include "capsule/services/shards.h"

namespace capsule::history {
namespace {

constexpr size_t kMaxAllocationCount = 6;
constexpr size_t kRepeatableChangeCount = 4;
constexpr Micros kRetryLimit = 30'000 * kMillisecond;
constexpr Micros kRetryInterval = 20 * kMillisecond;

std::vector<uint32_t> GetRowCounts(const std::vector<TableSpec>& tables) {
  std::vector<uint32_t> row_counts(tables.size());
  std::ranges::transform(tables, row_counts.begin(), &TableSpec::row_count);
  return row_counts;
}

uint64_t CountWords(const std::vector<TableSpec>& tables, const std::vector<uint32_t>& row_counts) {
  uint64_t word_count = 0;
  for (size_t index = 0; index < tables.size(); ++index) {
    word_count += uint64_t{row_counts[index]} * tables[index].array_count;
  }
  return word_count;
}

AllocationSpec MakeRegisterSpec(uint32_t row_count, uint32_t fill_row_count) {
  return {.tables = {{.row_count = row_count, .array_count = kRegisterArrayCount},
                     {.row_count = fill_row_count, .array_count = kFillArrayCount}}};
}

std::vector<WordRun> EncodeRuns(const std::vector<std::vector<Word>>& arrays) {
  std::vector<WordRun> runs;
  for (uint32_t array = 0; array < arrays.size(); ++array) {
    const std::vector<Word>& words = arrays[array];
    for (uint32_t row = 0; row < words.size(); ++row) {
      if (words[row] == 0) continue;
      if (row > 0 && words[row - 1] != 0 && words[row - 1] + 1 == words[row]) {
        ++runs.back().row_count;
      } else {
        runs.push_back({array, row, 1, words[row]});
      }
    }
  }
  return runs;
}

}  // namespace

TenantDriver::TenantDriver(Recording& recording, const TenantCredential& tenant)
    : recording_(recording), tenant_id_(tenant.tenant.id), random_(recording.MakeRandom()) {
  ClientOptions options = recording.operator_options();
  options.credential = tenant.credential;
  options.timeout = std::chrono::seconds(2);
  // The origin of a cache uses this client's handle.
  options.on_notice = [this](const Notice& notice) {
    if (notice.kind != NoticeKind::kLost) return;
    const std::scoped_lock lock(cache_mutex_);
    for (const Allocation& cache : caches_) {
      if (cache.GetId() == notice.allocation_id) cache.AdoptEpoch(notice.epoch);
    }
  };
  client_ = ConnectClient(options);
}

Call TenantDriver::Invoke(Call call, const Attempt& attempt) {
  if (!call.is_repeat) call.request_id = GenerateRequestId();
  call.result = {};
  call.tenant = tenant_id_;
  call.invoked = recording_.GetTime();
  const CallOptions options = {
      .request_id = call.request_id,
      .queue_timeout = std::chrono::milliseconds(call.queue_timeout / kMillisecond)};
  std::string cancellation_status;
  std::jthread cancellation = StartCancellation(call, cancellation_status);
  const bool is_read = call.kind == CallKind::kSnapshot || call.kind == CallKind::kForeign;
  absl::Status status = attempt(options, call);
  while (IsUnavailable(status) && !is_read) {
    if (recording_.GetTime() > call.invoked + kRetryLimit) {
      recording_.AddProblem(
          fmt::format("no definite answer to request {}: {}", call.request_id, GetMessage(status)));
      break;
    }
    recording_.SleepUntil(recording_.GetTime() + kRetryInterval);
    status = attempt(options, call);
  }
  call.completed = recording_.GetTime();
  call.status = absl::StatusCodeToString(status.code());
  call.message = GetMessage(status);
  cancellation = {};
  call.cancellation_status = cancellation_status;
  recording_.Append(&History::calls, call);
  return call;
}

std::jthread TenantDriver::StartCancellation(const Call& call, std::string& cancellation_status) {
  if (call.queue_timeout == 0 || call.is_repeat || DrawIndex(random_, 3) != 0) return {};
  // Half of the cancellations race with the request itself.
  const Micros max_delay = DrawIndex(random_, 2) == 0 ? 2 * kMillisecond : call.queue_timeout;
  const std::chrono::microseconds delay(DrawIndex(random_, max_delay));
  return std::jthread([this, delay, request_id = call.request_id,
                       &cancellation_status](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, stop, delay, [] { return false; });
    if (stop.stop_requested()) return;
    cancellation_status = absl::StatusCodeToString(client_->CancelRequest(request_id).code());
  });
}

absl::Status TenantDriver::CopyResult(const absl::StatusOr<AllocationChange>& change, Call& call) {
  if (!change.ok()) return change.status();
  last_change_ = *change;
  call.result = recording_.MakeRecord(change->info);
  return absl::OkStatus();
}

void TenantDriver::InvokeChange(Owned& owned, Call call, const Attempt& attempt) {
  call.allocation = owned.handle.GetId();
  call = Invoke(call, attempt);
  if (call.IsOk()) owned.row_counts = call.result.row_counts;
  owned.changes.emplace_back(call, attempt);
  if (owned.changes.size() > kRepeatableChangeCount) owned.changes.erase(owned.changes.begin());
}

TenantDriver::Owned* TenantDriver::Create(AllocationSpec spec, Role role) {
  spec.name = fmt::format("allocation-{}", recording_.TakeUniqueValue());
  if (spec.shard_count > 0 && recording_.workload().spreads_shards_over_racks)
    spec.anti_affinity_group = spec.name;
  spec.allowed_racks = recording_.workload().allowed_racks;
  const Attempt attempt = [this, spec](const CallOptions& options, Call& call) {
    CAPSULE_ASSIGN_OR_RETURN(const Allocation handle, client_->CreateAllocation(spec, options));
    call.word_count = CountWords(spec.tables, call.row_counts);
    return CopyResult(AllocationChange{.allocation = handle, .info = handle.GetInfo()}, call);
  };
  const std::vector<uint32_t> row_counts = GetRowCounts(spec.tables);
  const Call call =
      Invoke({.kind = CallKind::kCreate,
              .name = spec.name,
              .row_counts = row_counts,
              .word_count = CountWords(spec.tables, row_counts) * std::max(spec.shard_count, 1U),
              .queue_timeout = queue_timeout_},
             attempt);
  if (!call.IsOk()) return nullptr;
  return &allocations_.emplace_back(
      Owned{last_change_.allocation, role, call.row_counts, {{call, attempt}}});
}

void TenantDriver::AddOtherShards(const Owned& first) {
  const Micros deadline = recording_.GetTime() + kRetryLimit;
  auto shards = services::OpenShards(*client_, first.handle);
  while (IsUnavailable(shards.status()) && recording_.GetTime() < deadline) {
    recording_.SleepUntil(recording_.GetTime() + kRetryInterval);
    shards = services::OpenShards(*client_, first.handle);
  }
  if (!shards.ok()) return recording_.AddProblem("no shards: " + GetMessage(shards.status()));
  for (const Allocation& shard : shards->GetShards().subspan(1)) {
    const AllocationInfo info = shard.GetInfo();
    RecordCallOfShard(first.changes.front().first, info);
    recording_.AddAllocation({info});
    allocations_.push_back({shard, first.role, first.row_counts, first.changes});
  }
}

void TenantDriver::RecordCallOfShard(Call call, const AllocationInfo& shard) {
  call.request_id += fmt::format("/{}", shard.spec.shard_index);
  call.result = recording_.MakeRecord(shard);
  if (call.kind == CallKind::kCreate) {
    call.completed = call.result.time;
  } else {
    call.allocation = shard.id;
  }
  recording_.Append(&History::calls, call);
}

bool TenantDriver::CreateBystander(uint32_t fill_row_count, bool has_traffic) {
  const Owned* owned = Create(MakeRegisterSpec(kMinRowCount, fill_row_count), Role::kBystander);
  if (owned && has_traffic) {
    recording_.AddAllocation({last_change_.info});
    Load(*owned);
  }
  return owned != nullptr;
}

void TenantDriver::CreateCache(services::CacheServer& server) {
  const Owned* owned = Create({.tables = services::Cache::MakeTables(383, {8, 16}).value(),
                               .endpoints = {server.GetAddress().ToString()}},
                              Role::kCache);
  if (!owned || !server.Serve(owned->handle, std::make_shared<services::MemoryStore>()).ok()) {
    return recording_.AddProblem("cannot create a cache");
  }
  recording_.AddAllocation({last_change_.info, true});
  const std::scoped_lock lock(cache_mutex_);
  caches_.push_back(owned->handle);
}

uint32_t TenantDriver::DrawRowCount() {
  return kMinRowCount + DrawIndex(random_, recording_.workload().max_row_count - kMinRowCount);
}

void TenantDriver::Resize(Owned& owned) {
  // A cache gets so few rows that keys share them.
  const std::vector<uint32_t> row_counts =
      owned.role == Role::kCache ? std::vector{kBlockWords, 1 + DrawIndex(random_, 40)}
                                 : std::vector{DrawRowCount(), DrawRowCount()};
  InvokeChange(owned,
               {.kind = CallKind::kResize,
                .row_counts = row_counts,
                .word_count = CountWords(owned.handle.GetInfo().spec.tables, row_counts),
                .queue_timeout = queue_timeout_},
               [this](const CallOptions& options, Call& call) {
                 return CopyResult(
                     client_->ResizeAllocation(call.allocation, call.row_counts, options), call);
               });
}

void TenantDriver::Load(const Owned& owned) {
  const AllocationInfo info = owned.handle.GetInfo();
  if (info.state == AllocationState::kLost) return;
  const uint64_t value = recording_.TakeUniqueValue();
  MemoryAccess access = {.epoch = info.epoch};
  access.load.resize(kRegisterArrayCount + kFillArrayCount);
  for (uint32_t array = kRegisterArrayCount; array < access.load.size(); ++array) {
    for (uint32_t row = 0; row < owned.row_counts.back(); ++row) {
      access.load[array].push_back(MakeWord(value, array, row));
    }
  }
  Invoke({.kind = CallKind::kLoad, .allocation = info.id, .epoch = info.epoch, .value = value},
         [&](const CallOptions& options, Call&) {
           return client_->AccessMemory(info.id, access, options).status();
         });
}

bool TenantDriver::TakeSnapshot(const Owned& owned) {
  const AllocationInfo info = owned.handle.GetInfo();
  if (info.state == AllocationState::kLost) return false;
  const Attempt attempt = [&](const CallOptions& options, Call& call) {
    CAPSULE_ASSIGN_OR_RETURN(
        const MemorySnapshot snapshot,
        client_->AccessMemory(info.id, {.epoch = info.epoch, .snapshot = true}, options));
    call.result.epoch = snapshot.epoch;
    call.result.version = snapshot.version;
    call.result.row_counts = GetRowCounts(snapshot.tables);
    call.runs = EncodeRuns(snapshot.arrays);
    return absl::OkStatus();
  };
  return Invoke({.kind = CallKind::kSnapshot, .allocation = info.id, .epoch = info.epoch}, attempt)
      .IsOk();
}

void TenantDriver::Delete(size_t index) {
  const auto get_set_id = [](const Owned& owned) {
    return owned.handle.GetId() - owned.handle.GetInfo().spec.shard_index;
  };
  const AllocationId id = get_set_id(allocations_[index]);
  // Only the asynchronous call returns the epoch in which the allocation was deleted.
  const Call deletion = Invoke(
      {.kind = CallKind::kDelete, .allocation = id}, [&](const CallOptions& options, Call& call) {
        const auto promise = std::make_shared<std::promise<absl::StatusOr<AllocationChange>>>();
        client_->DeleteAllocationAsync(id, options,
                                       [promise](absl::StatusOr<AllocationChange> change) {
                                         promise->set_value(std::move(change));
                                       });
        return CopyResult(promise->get_future().get(), call);
      });
  // Without most voters a delete is refused, and the allocation remains.
  if (deletion.status == "FAILED_PRECONDITION") return;
  std::erase_if(allocations_, [&](const Owned& owned) {
    if (get_set_id(owned) != id) return false;
    if (owned.handle.GetId() != id) RecordCallOfShard(deletion, owned.handle.GetInfo());
    recording_.RemoveAllocation(owned.handle.GetId());
    return true;
  });
}

void TenantDriver::AccessForeignAllocation() {
  const auto allocations = recording_.GetAllocations();
  const AllocationInfo& info =
      std::next(allocations.begin(), DrawIndex(random_, allocations.size()))->second.info;
  if (info.tenant == allocations_.front().handle.GetInfo().tenant) return;
  const uint32_t choice = DrawIndex(random_, 3);
  Invoke({.kind = CallKind::kForeign, .allocation = info.id},
         [&](const CallOptions& options, Call&) {
           if (choice == 0) return client_->GetAllocation(info.id).status();
           if (choice == 1) return client_->DeleteAllocation(info.id, options);
           return client_->AccessMemory(info.id, {.epoch = info.epoch, .snapshot = true}).status();
         });
}

void TenantDriver::MakeRandomCall() {
  const size_t index = DrawIndex(random_, kMaxAllocationCount);
  if (index >= allocations_.size()) {
    AllocationSpec spec = MakeRegisterSpec(DrawRowCount(), DrawRowCount());
    spec.shard_count = recording_.workload().shard_count;
    const Owned* created = Create(spec, Role::kRegisters);
    if (!created) return;
    recording_.AddAllocation({last_change_.info});
    TakeSnapshot(*created);
    Load(*created);
    return AddOtherShards(Owned(*created));
  }
  Owned& owned = allocations_[index];
  const uint32_t choice = DrawIndex(random_, 20 + recording_.workload().move_weight);
  const bool has_registers = owned.role != Role::kCache;
  if (choice < 4) {
    if (has_registers) TakeSnapshot(owned);
  } else if (choice < 5) {
    AccessForeignAllocation();
  } else if (owned.role == Role::kBystander) {
    return;
  } else if (choice < 11) {
    Resize(owned);
  } else if (choice < 14) {
    if (has_registers) Load(owned);
  } else if (choice < 16) {
    auto [call, attempt] = owned.changes[DrawIndex(random_, owned.changes.size())];
    call.is_repeat = true;
    Invoke(call, attempt);
  } else if (choice < 18) {
    if (has_registers) Delete(index);
  } else if (choice < 20) {
    InvokeChange(owned, {.kind = CallKind::kRotate, .value = HashToken(owned.handle.GetInfo())},
                 [this](const CallOptions& options, Call& call) {
                   const AllocationUpdate update = {.rotate_token = true, .previous_token_ttl = {}};
                   return CopyResult(client_->UpdateAllocation(call.allocation, update, options),
                                     call);
                 });
  } else {
    const std::vector<SwitchId>& switch_ids = recording_.workload().switch_ids;
    std::optional<SwitchId> destination;
    if (choice % 2 == 0) destination = switch_ids[DrawIndex(random_, switch_ids.size())];
    InvokeChange(owned, {.kind = CallKind::kMove, .value = destination.value_or(0)},
                 [this, destination](const CallOptions& options, Call& call) {
                   return CopyResult(client_->MoveAllocation(call.allocation, destination, options),
                                     call);
                 });
  }
}

void TenantDriver::Run(const std::stop_token& stop) {
  const Workload& workload = recording_.workload();
  const Micros mean_interval = 1000 * kMillisecond * workload.tenant_count / workload.calls_per_s;
  queue_timeout_ = workload.queue_timeout.count() * kMillisecond;
  while (!stop.stop_requested()) {
    const Micros next_time = recording_.GetTime() + DrawIndex(random_, 2 * mean_interval + 1);
    MakeRandomCall();
    recording_.SleepUntil(next_time);
    if (workload.call_phase_time == 0) continue;
    const int64_t phase = recording_.GetTime() / workload.call_phase_time;
    if (phase % 2 == 1) recording_.SleepUntil((phase + 1) * workload.call_phase_time);
  }
}

void TenantDriver::TakeFinalSnapshots() {
  const Micros deadline = recording_.GetTime() + kRetryLimit;
  for (const Owned& owned : allocations_) {
    while (owned.role != Role::kCache && !TakeSnapshot(owned)) {
      if (recording_.GetTime() > deadline) {
        return recording_.AddProblem("no final snapshot of " +
                                     FormatEvent(recording_.MakeRecord(owned.handle.GetInfo())));
      }
      recording_.SleepUntil(recording_.GetTime() + kRetryInterval);
    }
  }
}

void TenantDriver::DeleteAllocations() {
  for (size_t count = allocations_.size(); count > 0;
       count = std::min(count - 1, allocations_.size()))
    Delete(count - 1);
}

}  // namespace capsule::history
