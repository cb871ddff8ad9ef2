#include "ledger/context.h"

#include "base/check.h"
#include "base/status.h"

namespace capsule::allocator {

uint64_t Context::StartRead(std::string key, bool is_prefix, bool allows_stale) {
  effects.store_reads.push_back({++last_call_id, std::move(key), is_prefix, allows_stale});
  return last_call_id;
}

uint64_t Context::StartWrite(StoreWrite write) {
  write.call_id = ++last_call_id;
  effects.store_writes.push_back(std::move(write));
  return last_call_id;
}

void Context::Send(std::string_view node_address, proto::NodeMessage message,
                   uint32_t route_number) {
  const absl::StatusOr<Address> address = Address::Parse(node_address);
  CAPSULE_CHECK(address.ok(), "a registered switch has the invalid address '{}'", node_address);
  effects.node_messages.push_back({*address, std::move(message), route_number});
}

void Context::Respond(RequestHandle handle, proto::LedgerResponse response) {
  CAPSULE_CHECK(unanswered_handles.erase(handle) == 1, "request {} was answered twice", handle);
  effects.responses.push_back({handle, std::move(response)});
}

std::string Context::GenerateToken() const {
  std::string token;
  while (token.size() < kTokenBytes) {
    const uint64_t word = options.generate_random();
    token.append(reinterpret_cast<const char*>(&word), sizeof(word));
  }
  return token;
}

int64_t Context::GetSteadyTimeUs() const {
  const std::optional<int64_t> time_us = options.steady_clock->FindTimeUs(now);
  return time_us ? *time_us : options.estimate_steady_time_ms() * 1000;
}

void Context::AppendEvent(std::string_view kind, std::string description) {
  proto::FleetEvent& event = effects.events.emplace_back();
  event.set_unix_time_ms(options.get_unix_time_ms());
  event.set_kind(std::string(kind));
  event.set_description(std::move(description));
}

proto::LedgerResponse MakeResponse(const absl::Status& status) {
  proto::LedgerResponse response;
  response.set_status_code(status.raw_code());
  response.set_status_message(GetMessage(status));
  return response;
}

}  // namespace capsule::allocator
