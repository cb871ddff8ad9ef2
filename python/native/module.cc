#include "native/bindings.h"

PYBIND11_MODULE(_native, module) {
  // If `ssl` was imported first, OpenSSL has an exit handler. It runs after this one, and the
  // client of a daemon thread may still be in a call.
  std::atexit(capsule::StopGuardedThreads);
  namespace python = capsule::python;
  module.attr("__version__") = CAPSULE_VERSION;
  python::RegisterErrorTranslator();
  python::BindPrograms(module);
  python::BindClient(module);
  python::BindTenantCalls(module);
  python::BindAsyncChannel(module);
  python::BindChannel(module);
  python::BindEndpoint(module);
  python::BindCache(module);
  python::BindLoadBalancer(module);
  python::BindHeavyHitters(module);
}
