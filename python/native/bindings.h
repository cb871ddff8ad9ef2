// The parts of the extension module. capsule/_native.pyi declares their signatures.
#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "capsule/client.h"
#include "capsule/endpoint.h"
#include "native/blocking.h"

namespace capsule::python {

void BindPrograms(py::module_& module);
void BindClient(py::module_& module);
// Requires BindClient.
void BindTenantCalls(py::module_& module);
void BindAsyncChannel(py::module_& module);
void BindChannel(py::module_& module);
void BindEndpoint(py::module_& module);
void BindCache(py::module_& module);
void BindCacheServer(py::module_& module);
void BindLoadBalancer(py::module_& module);
void BindHeavyHitters(py::module_& module);

using ClosableClient = Closable<Client>;

// A Forward that stays valid after the next Poll.
struct OwnedForward {
  Forward GetView() const {
    return {.target = target, .arguments = arguments, .words = results, .payload = payload};
  }

  ReplyTarget target;
  std::vector<Word> arguments;
  std::vector<Word> results;
  std::string payload;
};

struct LockedEndpoint {
  explicit LockedEndpoint(const std::string& address);

  // Calls reply(endpoint) with the lock held, and throws when it returns false.
  void QueueReply(const std::function<bool(Endpoint&)>& reply);

  OwnerMutex mutex;
  InputWaiters waiters;
  // The accepted handles by ID, which keep their clients alive.
  py::dict allocations;
  const std::unique_ptr<Endpoint> endpoint;
};

}  // namespace capsule::python
