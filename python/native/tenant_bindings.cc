// The tenant calls of Client.
#include "native/bindings.h"

namespace capsule::python {
namespace {

using namespace pybind11::literals;
using Strings = std::vector<std::string>;

py::object MakeTenant(const TenantInfo& tenant) {
  static RecordType type("Tenant");
  static RecordType usage_type("TenantUsage");
  py::object usage = py::none();
  if (tenant.usage) {
    usage = usage_type.Make(tenant.usage->capsule_count, tenant.usage->word_hours,
                            tenant.usage->word_count, tenant.usage->gap_count);
  }
  return type.Make(tenant.name, tenant.id, tenant.quota_words, tenant.max_packets_per_s,
                   tenant.allowed_networks, tenant.suspended, usage);
}

py::object MakeCredential(const TenantCredential& result) {
  static RecordType type("TenantCredential");
  return type.Make(MakeTenant(result.tenant), result.credential);
}

py::object CreateTenant(ClosableClient& self, const std::string& name,
                        std::optional<uint64_t> quota_words,
                        std::optional<uint32_t> max_packets_per_s,
                        const Strings& allowed_networks) {
  const TenantLimits limits{quota_words, max_packets_per_s, allowed_networks};
  return MakeCredential(
      GetOrThrow(self.Run([&](Client& client) { return client.CreateTenant(name, limits); })));
}

py::object UpdateTenant(ClosableClient& self, const std::string& name,
                        std::optional<uint64_t> quota_words,
                        std::optional<uint32_t> max_packets_per_s, const Strings& allowed_networks,
                        bool rotate_credential, std::optional<bool> suspended) {
  const TenantUpdate update{
      {quota_words, max_packets_per_s, allowed_networks}, rotate_credential, suspended};
  return MakeCredential(
      GetOrThrow(self.Run([&](Client& client) { return client.UpdateTenant(name, update); })));
}

void DeleteTenant(ClosableClient& self, const std::string& name) {
  ThrowIfError(self.Run([&](Client& client) { return client.DeleteTenant(name); }));
}

py::object GetTenant(ClosableClient& self, const std::string& name) {
  return MakeTenant(GetOrThrow(self.Run([&](Client& client) { return client.GetTenant(name); })));
}

py::list ListTenants(ClosableClient& self) {
  const auto call = [](Client& client) { return client.ListTenants(); };
  py::list list;
  for (const TenantInfo& tenant : GetOrThrow(self.Run(call))) list.append(MakeTenant(tenant));
  return list;
}

}  // namespace

void BindTenantCalls(py::module_& module) {
  py::reinterpret_borrow<py::class_<ClosableClient>>(module.attr("Client"))
      .def("create_tenant", CreateTenant, "name"_a, py::kw_only(), "quota_words"_a = py::none(),
           "max_packets_per_s"_a = py::none(), "allowed_networks"_a = py::tuple())
      .def("update_tenant", UpdateTenant, "name"_a, py::kw_only(), "quota_words"_a = py::none(),
           "max_packets_per_s"_a = py::none(), "allowed_networks"_a = py::tuple(),
           "rotate_credential"_a = false, "suspended"_a = py::none(),
           "Changes only what the arguments name.")
      .def("delete_tenant", DeleteTenant, "name"_a)
      .def("get_tenant", GetTenant, "name"_a)
      .def("list_tenants", ListTenants);
}

}  // namespace capsule::python
