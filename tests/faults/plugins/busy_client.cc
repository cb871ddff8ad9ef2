// A shared object that leaves clients in calls. A program loads it, and so the library, with
// dlopen.
#include "capsule/client.h"

namespace capsule {
namespace {

constexpr int kClientCount = 16;

void UpdateRepeatedly(Client* client, AllocationId id) {
  client->UpdateAllocationAsync(id, {}, {}, [client, id](const auto& change) {
    if (change.ok()) UpdateRepeatedly(client, id);
  });
}

}  // namespace

extern "C" [[gnu::visibility("default")]] void StartClients(const char* profile, AllocationId id) {
  for (int index = 0; index < kClientCount; ++index) {
    const ClientOptions options = ClientOptions::FromProfile(profile).value();
    UpdateRepeatedly(Client::Connect(options).value().release(), id);
  }
}

}  // namespace capsule
