#include <absl/synchronization/mutex.h>

#include "native/bindings.h"

PYBIND11_MODULE(_native, module) {
  namespace python = capsule::python;
  module.attr("__version__") = CAPSULE_VERSION;
  // Debian's Abseil enables this check, which takes a global lock for every mutex in gRPC.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  python::RegisterErrorTranslator();
  python::BindPrograms(module);
  python::BindClient(module);
  python::BindChannel(module);
  python::BindEndpoint(module);
  python::BindCache(module);
  python::BindLoadBalancer(module);
  python::BindHeavyHitters(module);
}
