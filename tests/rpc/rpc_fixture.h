// Certificates and messages for the tests of both ends of a gRPC connection.
#pragma once

#include <grpcpp/grpcpp.h>

#include "capsule/control.grpc.pb.h"
#include "rpc/channel.h"
#include "security/certificates.h"
#include "support/test_helpers.h"

namespace capsule::rpc {

inline constexpr char kServerName[] = "server.test";
inline constexpr Duration kCallTimeout = std::chrono::seconds(15);

// The test servers answer with the request's tenant name as the credential.
inline constexpr Method<proto::PutTenantRequest, proto::TenantCredential> kEchoMethod{
    "/capsule.proto.Control/PutTenant"};
inline constexpr Method<proto::ListAllocationsRequest, proto::AllocationList> kWatchMethod{
    "/capsule.proto.Control/WatchAllocations"};

// Reserved, so that no other process takes the port of a stopped server.
inline uint32_t GetServerIp() { return GetReservedIp(0); }

// For `server_name` and GetServerIp(), under a new CA.
inline TlsIdentity CreateServerIdentity(const std::string& server_name = kServerName) {
  CertificateAuthority authority{{}, GeneratePrivateKey().value()};
  authority.certificate = CreateCaCertificate("test CA", authority.private_key).value();
  const std::string key = GeneratePrivateKey().value();
  return {authority.certificate,
          IssueCertificate(authority, {server_name, {server_name}, {GetServerIp()}}, key).value(),
          key};
}

inline proto::PutTenantRequest MakeEchoRequest(std::string text) {
  proto::PutTenantRequest request;
  request.mutable_tenant()->set_name(std::move(text));
  return request;
}

// Its period is not a power of two, so a misplaced frame changes it.
inline std::string MakeText(size_t byte_count) {
  std::string text(byte_count, ' ');
  for (size_t index = 0; index < byte_count; ++index) text[index] = "abcdefg"[index % 7];
  return text;
}

// `count` allocations, each with the ID `id`.
inline proto::AllocationList MakeList(uint64_t id, int count) {
  proto::AllocationList list;
  for (int index = 0; index < count; ++index) list.add_allocations()->set_id(id);
  return list;
}

}  // namespace capsule::rpc
