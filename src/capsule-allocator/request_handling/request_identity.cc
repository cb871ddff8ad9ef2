// The functions of request_log.h that identify a request and encode its result.
#include <absl/strings/str_cat.h>

#include "allocator_limits/limits.h"
#include "base/status.h"
#include "hashing/string_fingerprint.h"
#include "ledger/validation.h"
#include "request_handling/request_log.h"
#include "requests/request_id.h"

namespace capsule::allocator {
namespace {

uint64_t DigestRequestBody(const proto::LedgerRequest& request,
                           const google::protobuf::MessageLite& body) {
  std::string bytes = absl::StrCat(request.body_case(), "/");
  body.AppendToString(&bytes);
  return requests::ComputeDigest(bytes);
}

// A repeat that makes its tables again has other keys. Returns whether `spec` had any.
bool RemoveFingerprintKeys(proto::AllocationSpec& spec) {
  bool has_keys = false;
  for (proto::Table& table : *spec.mutable_tables()) {
    has_keys |= services::TakeFingerprintKey(*table.mutable_name()).has_value();
  }
  return has_keys;
}

template <typename Body>
absl::StatusOr<RequestIdentity> IdentifyBody(const proto::LedgerRequest& request,
                                             const Body& original) {
  CAPSULE_RETURN_IF_ERROR(ValidateRequestId(original.request_id()));
  Body body = original;
  // A retry may ask for only the rest of its queue timeout.
  if constexpr (requires { body.clear_queue_timeout_ms(); }) body.clear_queue_timeout_ms();
  RequestIdentity identity{MakeRequestKey(request, body.request_id())};
  body.clear_request_id();
  identity.digest = DigestRequestBody(request, body);
  if constexpr (std::is_same_v<Body, proto::CreateAllocationRequest>) {
    if (RemoveFingerprintKeys(*body.mutable_spec())) {
      identity.keyless_digest = DigestRequestBody(request, body);
    }
  }
  identity.time_ms = request.request_time_ms();
  identity.timeout_ms = request.timeout_ms();
  if constexpr (requires { body.allocation_id(); }) identity.allocation_id = body.allocation_id();
  return identity;
}

}  // namespace

std::string MakeRequestKey(const proto::LedgerRequest& request, const std::string& request_id) {
  const std::string caller = request.is_operator() ? "" : std::to_string(request.tenant().id());
  // The stored keys of earlier releases have a number between the two.
  return absl::StrCat(caller, "/0/", request_id);
}

absl::StatusOr<RequestIdentity> IdentifyRequest(const proto::LedgerRequest& request) {
  switch (request.body_case()) {
    case proto::LedgerRequest::kCreate:
      return IdentifyBody(request, request.create());
    case proto::LedgerRequest::kResize:
      return IdentifyBody(request, request.resize());
    case proto::LedgerRequest::kMove:
      return IdentifyBody(request, request.move());
    case proto::LedgerRequest::kUpdate:
      return IdentifyBody(request, request.update());
    case proto::LedgerRequest::kRemove:
      return IdentifyBody(request, request.remove());
    case proto::LedgerRequest::kChangeSwitch:
      return IdentifyBody(request, request.change_switch());
    case proto::LedgerRequest::kRecover:
      return IdentifyBody(request, request.recover());
    default:
      return MakeInvalidArgument("the request has no body that this allocator knows");
  }
}

proto::RequestResult EncodeResult(const RequestIdentity& identity,
                                  const proto::LedgerResponse& response) {
  proto::RequestResult result;
  result.set_request_key(identity.key);
  result.set_request_digest(identity.digest);
  result.set_keyless_digest(identity.keyless_digest);
  result.set_request_time_ms(identity.time_ms);
  if (response.change().evictions().key_hashes_size() <= kMaxStoredEvictedKeys) {
    response.SerializeToString(result.mutable_response());
  } else {
    proto::LedgerResponse shortened = response;
    shortened.mutable_change()->mutable_evictions()->clear_key_hashes();
    shortened.SerializeToString(result.mutable_response());
  }
  return result;
}

proto::LedgerResponse DecodeResult(const proto::RequestResult& result) {
  proto::LedgerResponse response;
  if (response.ParseFromString(result.response())) return response;
  return MakeResponse(absl::DataLossError("the stored result of the request is damaged"));
}

RequestIdentity IdentifyOperation(const proto::AllocationRecord& record) {
  const proto::Operation& operation = record.operation();
  RequestIdentity identity{operation.request_key(), operation.request_digest(), record.id(),
                           operation.request_time_ms()};
  identity.keyless_digest = operation.keyless_digest();
  if (IsCreate(operation)) identity.allocation_id = 0;
  return identity;
}

proto::Operation MakeOperation(const RequestIdentity& identity) {
  proto::Operation operation;
  operation.set_request_key(identity.key);
  operation.set_request_digest(identity.digest);
  operation.set_keyless_digest(identity.keyless_digest);
  operation.set_request_time_ms(identity.time_ms);
  return operation;
}

}  // namespace capsule::allocator
