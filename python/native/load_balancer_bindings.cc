// LoadBalancer.
#include "capsule/services/load_balancer.h"
#include "native/async_channel.h"
#include "native/bindings.h"

namespace capsule::python {
namespace {

using namespace pybind11::literals;
using services::LoadBalancer;
using services::RoutedPacket;

py::object MakePacket(const RoutedPacket& packet, std::string_view payload) {
  static RecordType type("RoutedPacket");
  return type.Make(packet.flow, packet.backend,
                   GetCachedName<services::GetPinStateName>(packet.state), py::bytes(payload));
}

RoutedPacket ParseForward(const OwnedForward& forward) {
  if (const auto packet = LoadBalancer::ParseForward(forward.GetView())) return *packet;
  throw StatusError{MakeInvalidArgument("the forward is not a packet of a load balancer")};
}

LoadBalancer OpenBalancer(const Allocation& allocation, std::optional<double> idle_timeout) {
  services::LoadBalancerOptions options;
  if (idle_timeout) options.idle_timeout = ConvertToMilliseconds(*idle_timeout, "idle_timeout");
  return GetOrThrow(RunWithoutGil([&] { return LoadBalancer::Open(allocation, options); }));
}

class PythonLoadBalancer {
 public:
  PythonLoadBalancer(const Allocation& allocation, std::optional<double> idle_timeout,
                     double timeout)
      : balancer_(OpenBalancer(allocation, idle_timeout)), channel_(timeout) {}

  void SetPool(const std::vector<uint32_t>& weights, const std::vector<uint32_t>& removed) const {
    ThrowIfError(RunWithoutGil([&] { return balancer_.SetPool({weights, removed}); }));
  }

  void SetBackend(const std::string& text, uint32_t weight) const {
    const Address address = ResolveAddress(text);
    ThrowIfError(RunWithoutGil([&] { return balancer_.SetBackend(address, weight); }));
  }

  void RemoveBackend(const std::string& text) const {
    const Address address = ResolveAddress(text);
    ThrowIfError(RunWithoutGil([&] { return balancer_.RemoveBackend(address); }));
  }

  uint32_t GetEpoch() const { return balancer_.GetAllocation().GetEpoch(); }

  py::dict ListBackends() const {
    py::dict weights;
    for (const services::Backend& backend : balancer_.ListBackends()) {
      weights[py::str(backend.address.ToString())] = backend.weight;
    }
    return weights;
  }

  py::list RouteMany(const std::vector<std::pair<uint64_t, std::string>>& packets) {
    std::vector<std::pair<RoutedPacket, std::string>> replies(packets.size());
    client::CapsuleJob job(
        balancer_.GetAllocation().GetId(), GetEpoch(), packets.size(),
        [&](Channel& channel, size_t index, uint64_t tag) {
          const auto& [flow, payload] = packets[index];
          return CheckAccepted(balancer_.SubmitPacket(channel, flow, payload, tag));
        },
        [&](const Completion& completion) -> absl::Status {
          CAPSULE_ASSIGN_OR_RETURN(const RoutedPacket packet, LoadBalancer::ParseReply(completion));
          replies[completion.tag] = {packet, std::string(packet.payload)};
          return absl::OkStatus();
        });
    channel_.RunJob(job);
    py::list list;
    for (const auto& [packet, payload] : replies) list.append(MakePacket(packet, payload));
    return list;
  }

  void StartRoute(AsyncChannel& async_channel, py::object future, uint32_t epoch, uint64_t flow,
                  const std::string& payload) {
    const auto submit = [this, flow, payload](Channel& channel, uint64_t tag) {
      return CheckAccepted(balancer_.SubmitPacket(channel, flow, payload, tag));
    };
    const auto parse = [](const Completion& completion) {
      const RoutedPacket packet = GetOrThrow(LoadBalancer::ParseReply(completion));
      return MakePacket(packet, packet.payload);
    };
    async_channel.StartCapsule(std::move(future), FindObject(*this), balancer_.GetAllocation(),
                               epoch, submit, parse);
  }

 private:
  const LoadBalancer balancer_;
  BlockingChannel channel_;
};

void Reply(LockedEndpoint& locked, const OwnedForward& forward, std::string_view payload) {
  locked.QueueReply([&](Endpoint& endpoint) {
    return LoadBalancer::Reply(endpoint, forward.target, ParseForward(forward), payload);
  });
}

}  // namespace

void BindLoadBalancer(py::module_& module) {
  using Self = PythonLoadBalancer;
  py::class_<Self>(module, "LoadBalancer", "Pins each flow to a weighted backend.")
      .def(py::init<const Allocation&, std::optional<double>, double>(), py::keep_alive<1, 2>(),
           "allocation"_a, py::kw_only(), "idle_timeout"_a = py::none(), "timeout"_a = 1.0)
      .def_static(
          "make_tables",
          [](uint64_t word_count) {
            return MakeTables(GetOrThrow(LoadBalancer::MakeTables(word_count)));
          },
          "word_count"_a)
      .def("set_pool", &Self::SetPool, "weights"_a, "removed_backends"_a = py::tuple(),
           "Takes one weight for each endpoint.")
      .def("set_backend", &Self::SetBackend, "address"_a, "weight"_a = 1,
           "Adds a backend or changes its weight. Weight 0 drains it.")
      .def("remove_backend", &Self::RemoveBackend, "address"_a,
           "Moves the flows of a backend to the others.")
      .def("list_backends", &Self::ListBackends, "Returns the weight of each address.")
      .def(
          "route",
          [](Self& self, uint64_t flow, const std::string& payload) {
            return py::object(self.RouteMany({{flow, payload}})[0]);
          },
          "flow"_a, "payload"_a = py::bytes(), "Returns the reply of the backend.")
      .def("_get_epoch", &Self::GetEpoch)
      .def("_start_route", &Self::StartRoute, "channel"_a, "future"_a, "epoch"_a, "flow"_a,
           "payload"_a)
      .def("route_many", &Self::RouteMany, "packets"_a, "Takes (flow, payload) pairs.")
      .def_static(
          "parse_forward",
          [](const OwnedForward& forward) {
            const RoutedPacket packet = ParseForward(forward);
            return MakePacket(packet, packet.payload);
          },
          "forward"_a, "For a backend: the packet that `forward` holds.")
      .def_static("reply", Reply, "endpoint"_a, "forward"_a, "payload"_a = py::bytes(),
                  "For a backend: queues the reply to `forward`.");
}

}  // namespace capsule::python
