// Allocation and Client.
#include "base/signal_mask.h"
#include "capsule/services/shards.h"
#include "capsule/services/sizing.h"
#include "client/allocation_lookup.h"
#include "client/handle_state.h"
#include "client/notice_queue.h"
#include "native/bindings.h"

namespace capsule::python {
namespace {

using namespace pybind11::literals;
using client::NoticeQueue;
using Strings = std::vector<std::string>;
// A handle gets its updates and notices from its client.
using KeepClientAlive = py::keep_alive<0, 1>;

py::object MakeInfo(const AllocationInfo& info) {
  static RecordType type("AllocationInfo");
  const bool has_switch = info.switch_address.port != 0;
  return type.Make(info.id, info.spec.name, info.tenant, GetStateName(info.state), info.epoch,
                   info.version, has_switch ? py::cast(info.switch_id) : py::none(),
                   has_switch ? py::cast(info.switch_address.ToString()) : py::none(),
                   MakeTables(info.spec.tables), info.spec.endpoints,
                   info.is_rate_unknown ? NAN : info.packets_per_s, py::bytes(info.spec.metadata),
                   info.spec.metadata_version, info.spec.shard_count, info.spec.shard_index,
                   info.spec.max_word_count, info.spec.desired_word_count);
}

py::object MakeNotice(const std::optional<Notice>& notice) {
  static RecordType type("Notice");
  if (!notice) return py::none();
  return type.Make(GetNoticeKindName(notice->kind), notice->allocation_id, notice->epoch,
                   notice->reason);
}

py::object RunChange(ClosableClient& self,
                     const std::function<absl::StatusOr<AllocationChange>(Client&)>& call) {
  static RecordType type("Change");
  const AllocationChange change = GetOrThrow(self.Run(call));
  return type.Make(MakeInfo(change.info), change.moved, change.move_pause_us,
                   change.evicted_row_count, change.evicted_key_hashes);
}

std::unique_ptr<ClosableClient> Connect(const std::string& profile, double timeout) {
  ClientOptions options = GetOrThrow(ClientOptions::FromProfile(profile));
  options.timeout = ConvertToMilliseconds(timeout, "timeout");
  return std::make_unique<ClosableClient>(
      GetOrThrow(RunWithoutGil([&] { return Client::Connect(std::move(options)); })));
}

// The client outlives this while other threads are in its calls, but its notices end now.
void Close(ClosableClient& self) {
  if (Client* client = self.FindOpenObject()) NoticeQueue::GetQueue(*client).Close();
  self.Close();
}

Allocation Create(ClosableClient& self, const py::iterable& tables, const std::string& name,
                  const Strings& endpoints, const std::vector<uint32_t>& allowed_racks,
                  const std::string& affinity_group, const std::string& anti_affinity_group,
                  uint32_t expected_packets_per_s, uint32_t ttl_s, const std::string& tenant,
                  double queue_timeout, const std::string& request_id, const std::string& metadata,
                  uint32_t shard_count, uint64_t max_word_count) {
  AllocationSpec spec{name,
                      ConvertTables(tables),
                      endpoints,
                      allowed_racks,
                      affinity_group,
                      anti_affinity_group,
                      expected_packets_per_s,
                      ttl_s,
                      metadata};
  spec.shard_count = shard_count;
  spec.max_word_count = max_word_count;
  const CallOptions options{tenant, request_id,
                            ConvertToMilliseconds(queue_timeout, "queue_timeout")};
  return GetOrThrow(
      self.Run([&](Client& client) { return client.CreateAllocation(spec, options); }));
}

std::string FetchRequestId(ClosableClient& self) {
  return GetOrThrow(self.Run([](Client& client) { return client.FetchRequestId(); }));
}

Allocation Open(ClosableClient& self, AllocationId id) {
  return GetOrThrow(self.Run([id](Client& client) { return client.OpenAllocation(id); }));
}

Allocation Find(ClosableClient& self, const std::string& reference, const std::string& tenant) {
  return GetOrThrow(self.Run([&](Client& client) -> absl::StatusOr<Allocation> {
    CAPSULE_ASSIGN_OR_RETURN(const AllocationInfo info,
                             client::FindAllocation(client, reference, {.tenant = tenant}));
    return client.OpenAllocation(info);
  }));
}

py::list OpenShards(const py::object& self, const Allocation& allocation) {
  const auto opened = GetOrThrow(self.cast<ClosableClient&>().Run(
      [&](Client& client) { return services::OpenShards(client, allocation); }));
  // Each element, not the list, must keep the client alive.
  const py::cpp_function adopt([](const py::object&, const Allocation& shard) { return shard; },
                               KeepClientAlive());
  py::list shards;
  for (const Allocation& shard : opened.GetShards()) shards.append(adopt(self, shard));
  return shards;
}

py::list List(ClosableClient& self, const std::string& tenant) {
  const auto call = [&](Client& client) { return client.ListAllocations({.tenant = tenant}); };
  py::list list;
  for (const AllocationInfo& info : GetOrThrow(self.Run(call))) list.append(MakeInfo(info));
  return list;
}

py::object Resize(ClosableClient& self, const Allocation& allocation,
                  const std::vector<uint32_t>& row_counts, double queue_timeout,
                  const std::string& request_id) {
  const CallOptions options{"", request_id, ConvertToMilliseconds(queue_timeout, "queue_timeout")};
  return RunChange(self, [&](Client& client) {
    return client.ResizeAllocation(allocation.GetId(), row_counts, options);
  });
}

py::object Move(ClosableClient& self, const Allocation& allocation,
                std::optional<SwitchId> switch_id) {
  return RunChange(
      self, [&](Client& client) { return client.MoveAllocation(allocation.GetId(), switch_id); });
}

py::object Update(ClosableClient& self, const Allocation& allocation,
                  const AllocationUpdate& update) {
  return RunChange(
      self, [&](Client& client) { return client.UpdateAllocation(allocation.GetId(), update); });
}

py::object SetEndpoints(ClosableClient& self, const Allocation& allocation,
                        const Strings& endpoints) {
  return Update(self, allocation, {.endpoints = endpoints});
}

py::object SetMetadata(ClosableClient& self, const Allocation& allocation,
                       const std::string& metadata, std::optional<uint64_t> expected_version) {
  return Update(self, allocation,
                {.metadata = metadata, .expected_metadata_version = expected_version});
}

py::object SetDesiredWordCount(ClosableClient& self, const Allocation& allocation,
                               uint64_t word_count) {
  return Update(self, allocation, {.desired_word_count = word_count});
}

py::object RotateToken(ClosableClient& self, const Allocation& allocation, double ttl) {
  return Update(self, allocation,
                {.rotate_token = true,
                 .previous_token_ttl = ConvertToMilliseconds(ttl, "previous_token_ttl")});
}

void Delete(ClosableClient& self, const Allocation& allocation) {
  ThrowIfError(
      self.Run([&](Client& client) { return client.DeleteAllocation(allocation.GetId()); }));
}

MemorySnapshot AccessMemory(ClosableClient& self, const Allocation& allocation, MemoryAccess access,
                            const std::string& request_id, std::optional<uint32_t> epoch) {
  access.epoch = epoch.value_or(allocation.GetEpoch());
  // A switch knows request IDs only within an epoch, and the leader may lack the epoch of a first
  // attempt that preceded an upgrade.
  if (!request_id.empty() && !epoch && access.epoch > 1 && (access.clear || !access.load.empty())) {
    throw StatusError{MakeInvalidArgument(
        "request_id needs epoch, that of the first attempt; the handle is in epoch {}",
        access.epoch)};
  }
  return GetOrThrow(self.Run([&](Client& client) {
    return client.AccessMemory(allocation.GetId(), access, {.request_id = request_id});
  }));
}

py::object TakeSnapshot(ClosableClient& self, const Allocation& allocation, bool clear,
                        const std::string& request_id, std::optional<uint32_t> epoch) {
  static RecordType type("Snapshot");
  const MemorySnapshot snapshot =
      AccessMemory(self, allocation, {.snapshot = true, .clear = clear}, request_id, epoch);
  py::list arrays;
  for (const std::vector<Word>& words : snapshot.arrays) arrays.append(MakeArray(words));
  return type.Make(snapshot.epoch, snapshot.version, MakeTables(snapshot.tables), arrays);
}

void LoadMemory(ClosableClient& self, const Allocation& allocation, const py::iterable& arrays,
                const std::string& request_id, std::optional<uint32_t> epoch) {
  // Another thread can adopt an epoch while `arrays` is converted.
  const Allocation handle = client::HandleState::DetachHandle(allocation);
  MemoryAccess access;
  for (const py::handle array : arrays) access.load.push_back(ConvertWords(array));
  AccessMemory(self, handle, std::move(access), request_id, epoch);
}

void ClearMemory(ClosableClient& self, const Allocation& allocation, const std::string& request_id,
                 std::optional<uint32_t> epoch) {
  AccessMemory(self, allocation, {.clear = true}, request_id, epoch);
}

py::object WaitForNotice(ClosableClient& self, double timeout) {
  std::optional<Notice> notice;
  WaitInSlices(timeout, [&](Duration slice) {
    notice = self.Run([slice](Client& client) {
      return client.WaitForNotice(std::chrono::ceil<std::chrono::milliseconds>(slice));
    });
    return notice.has_value();
  });
  return MakeNotice(notice);
}

// Readable while the client has a queued notice, and once it is closed.
struct NoticeDescriptor {
  std::shared_ptr<const FileDescriptor> descriptor;
};

NoticeDescriptor OpenNoticeDescriptor(ClosableClient& self) {
  return {GetOrThrow(
      self.Run([](Client& client) { return NoticeQueue::GetQueue(client).OpenDescriptor(); }))};
}

// The `with` statement of a ProgramSignalScope.
struct ProgramSignalContext {
  std::optional<ProgramSignalScope> scope;
};

void BindSignalMasks(py::module_& module) {
  module.def("_block_asynchronous_signals", BlockAsynchronousSignals);
  module.def("_get_inherited_signal_mask", GetInheritedSignalMask);
  module.def("_set_inherited_signal_mask", SetInheritedSignalMask);
  py::class_<ProgramSignalContext>(module, "_ProgramSignalScope")
      .def(py::init())
      .def("__enter__", [](ProgramSignalContext& self) { self.scope.emplace(); })
      .def("__exit__", [](ProgramSignalContext& self, const py::args&) { self.scope.reset(); });
}

void BindAllocation(py::module_& module) {
  py::class_<Allocation>(module, "Allocation", "A handle that follows resizes and moves.")
      .def_property_readonly("id", &Allocation::GetId)
      .def_property_readonly("info",
                             [](const Allocation& self) { return MakeInfo(self.GetInfo()); })
      .def_property_readonly("epoch", &Allocation::GetEpoch, "The adopted epoch.")
      .def_property_readonly(
          "notice", [](const Allocation& self) { return MakeNotice(self.GetNotice()); },
          "The deleted, lost or unreachable notice that applies now, or None.")
      .def("adopt_epoch", &Allocation::AdoptEpoch, "epoch"_a,
           "Continues after a loss with the empty contents of `Notice.epoch`.")
      .def("_detach", &client::HandleState::DetachHandle)
      .def("__repr__", [](const Allocation& self) {
        return fmt::format("<Allocation {} epoch {}>", FormatAllocationId(self.GetId()),
                           self.GetEpoch());
      });
  module.def("get_shard_index", py::overload_cast<uint64_t, uint32_t>(services::GetShardIndex),
             "key"_a, "shard_count"_a);
  module.def("get_shard_index",
             py::overload_cast<std::string_view, uint32_t>(services::GetShardIndex), "key"_a,
             "shard_count"_a);
  module.def(
      "get_row_counts",
      [](const Allocation& allocation, uint64_t word_count) {
        return GetOrThrow(services::GetRowCounts(allocation.GetInfo().spec.tables, word_count));
      },
      "allocation"_a, "word_count"_a,
      "The row counts that resize a service to `word_count` words.");
}

}  // namespace

void BindClient(py::module_& module) {
  BindSignalMasks(module);
  BindAllocation(module);
  py::class_<NoticeDescriptor>(module, "_NoticeDescriptor")
      .def("fileno", [](const NoticeDescriptor& self) { return self.descriptor->get(); });
  py::class_<ClosableClient>(module, "Client")
      .def(py::init(&Connect), "profile"_a, "timeout"_a)
      .def("close", Close)
      .def("create_allocation", Create, KeepClientAlive(), "tables"_a, py::kw_only(), "name"_a = "",
           "endpoints"_a = py::tuple(), "allowed_racks"_a = py::tuple(), "affinity_group"_a = "",
           "anti_affinity_group"_a = "", "expected_packets_per_s"_a = 0, "ttl_s"_a = 0,
           "tenant"_a = "", "queue_timeout"_a = 0.0, "request_id"_a = "",
           "metadata"_a = py::bytes(), "shard_count"_a = 0, "max_word_count"_a = 0,
           "Returns once a switch serves the zeroed memory.")
      .def("fetch_request_id", FetchRequestId, "A new ID with which a change can be repeated.")
      .def("open_allocation", Open, KeepClientAlive(), "allocation_id"_a)
      .def("find_allocation", Find, KeepClientAlive(), "reference"_a, "tenant"_a = "",
           "Opens an allocation by its name, or by its ID as the command line prints it.")
      .def("open_shards", OpenShards, "allocation"_a,
           "Opens every shard of the set of `allocation`, in index order.")
      .def("list_allocations", List, "tenant"_a = "")
      .def("resize_allocation", Resize, "allocation"_a, "row_counts"_a, py::kw_only(),
           "queue_timeout"_a = 0.0, "request_id"_a = "", "Takes one row count for each table.")
      .def("move_allocation", Move, "allocation"_a, "switch_id"_a = py::none())
      .def("set_endpoints", SetEndpoints, "allocation"_a, "endpoints"_a)
      .def("set_metadata", SetMetadata, "allocation"_a, "metadata"_a, py::kw_only(),
           "expected_version"_a = py::none(),
           "Fails with the code \"aborted\" unless `expected_version` is the `metadata_version`.")
      .def("set_desired_word_count", SetDesiredWordCount, "allocation"_a, "word_count"_a,
           "For an elastic allocation. The origin of a cache calls it by itself.")
      .def("rotate_token", RotateToken, "allocation"_a, "previous_token_ttl"_a = 5.0)
      .def("delete_allocation", Delete, "allocation"_a)
      .def("take_snapshot", TakeSnapshot, "allocation"_a, py::kw_only(), "clear"_a = false,
           "request_id"_a = "", "epoch"_a = py::none(),
           "With `clear`, also zeroes the memory in the same atomic step.")
      .def("load_memory", LoadMemory, "allocation"_a, "arrays"_a, py::kw_only(),
           "request_id"_a = "", "epoch"_a = py::none(),
           "Each entry has one word for each row, or none to keep the array.")
      .def("clear_memory", ClearMemory, "allocation"_a, py::kw_only(), "request_id"_a = "",
           "epoch"_a = py::none())
      .def("_open_notice_descriptor", OpenNoticeDescriptor)
      .def("wait_for_notice", WaitForNotice, "timeout"_a,
           "Takes the oldest queued notice, or returns None after `timeout` seconds.");
}

}  // namespace capsule::python
