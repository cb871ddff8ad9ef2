// Endpoint and Forward.
#include "native/bindings.h"

namespace capsule::python {
namespace {

using namespace pybind11::literals;

std::vector<OwnedForward> Poll(LockedEndpoint& self, double timeout) {
  std::vector<OwnedForward> forwards;
  WaitInSlices(timeout, [&](Duration slice) {
    auto lock = LockMutex(self.mutex);
    const auto poll = [&] { return self.endpoint->Poll(std::min(slice, kMaxLockedWait)); };
    for (const Forward& forward : RunWithoutGil(poll)) {
      forwards.push_back({forward.target,
                          {forward.arguments.begin(), forward.arguments.end()},
                          {forward.words.begin(), forward.words.end()},
                          std::string(forward.payload)});
    }
    if (!forwards.empty() || slice <= kMaxLockedWait) return !forwards.empty();
    const int descriptor = self.endpoint->GetFileDescriptor();
    lock.unlock();
    self.waiters.WaitForInput(descriptor, slice - kMaxLockedWait);
    return false;
  });
  return forwards;
}

void QueueReply(LockedEndpoint& self, const OwnedForward& forward, const py::iterable& results,
                std::string_view payload) {
  const std::vector<Word> words = ConvertWords(results);
  self.QueueReply(
      [&](Endpoint& endpoint) { return endpoint.Reply(forward.target, words, payload); });
}

void Flush(LockedEndpoint& self) {
  const auto lock = LockMutex(self.mutex);
  self.endpoint->Flush();
}

}  // namespace

LockedEndpoint::LockedEndpoint(const std::string& address)
    : endpoint(GetOrThrow(Endpoint::Open(ResolveAddress(address)))) {}

void LockedEndpoint::QueueReply(const std::function<bool(Endpoint&)>& reply) {
  const auto lock = LockMutex(mutex);
  if (reply(*endpoint)) return waiters.WakeThreads();
  throw StatusError{
      MakeInvalidArgument("a reply must have at most {} words and a payload of {} bytes",
                          kMaxResultWords, kMaxPayloadBytes)};
}

void BindEndpoint(py::module_& module) {
  using Self = LockedEndpoint;
  py::class_<OwnedForward>(module, "Forward", "A capsule that a program forwarded.")
      .def_property_readonly("allocation_id",
                             [](const OwnedForward& self) { return self.target.allocation_id; })
      .def_property_readonly("arguments",
                             [](const OwnedForward& self) { return MakeTuple(self.arguments); })
      .def_property_readonly("results",
                             [](const OwnedForward& self) { return MakeTuple(self.results); })
      .def_property_readonly("payload",
                             [](const OwnedForward& self) { return py::bytes(self.payload); });

  py::class_<Self>(module, "Endpoint", "Receives forwards and answers their clients.")
      .def(py::init<const std::string&>(), "address"_a = "127.0.0.1:0")
      .def_property_readonly(
          "address", [](const Self& self) { return self.endpoint->GetAddress().ToString(); })
      .def(
          "accept",
          [](Self& self, const Allocation& allocation) {
            self.mutex.ThrowIfInherited();
            if (allocation.IsInherited()) throw StatusError{MakeInheritedError("Allocation")};
            ThrowIfError(self.endpoint->Accept(allocation));
            self.allocations[py::int_(allocation.GetId())] =
                py::cast(allocation, py::return_value_policy::reference);
          },
          "allocation"_a, "Delivers the forwards of `allocation`. All others are dropped.")
      .def(
          "remove",
          [](Self& self, const Allocation& allocation) {
            self.mutex.ThrowIfInherited();
            self.endpoint->Remove(allocation.GetId());
            self.allocations.attr("pop")(allocation.GetId(), py::none());
          },
          "allocation"_a)
      .def("poll", Poll, "timeout"_a = 0.0,
           "Sends queued replies, then waits up to `timeout` seconds for forwards.")
      .def("reply", QueueReply, "forward"_a, "results"_a = py::tuple(), "payload"_a = py::bytes(),
           "Queues a reply for the next `poll` or `flush`.")
      .def("flush", Flush)
      .def("fileno", [](Self& self) {
        const auto lock = LockMutex(self.mutex);
        return self.endpoint->GetFileDescriptor();
      });
}

}  // namespace capsule::python
