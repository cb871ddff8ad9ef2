// The client connections of a front end, which the origin cannot list or time out.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>

#include "base/timing.h"
#include "capsule/address.h"

namespace capsule::memcached {

// Thread-safe.
class ClientTable {
 public:
  // Returns since when the client has been idle, which its session maintains. TimePoint::max()
  // means that it is not. Valid until Remove, which must precede the closing of `descriptor`.
  std::atomic<TimePoint>& Add(int descriptor);
  void Remove(int descriptor);

  // Shuts down the connections that have been idle since before `time`, and returns their number.
  uint32_t CloseIdleClients(TimePoint time);
  // The lines of `stats conns` for the listening socket and the clients.
  std::string FormatStats(Address listen_address) const;

 private:
  struct Client {
    Address address;
    std::atomic<TimePoint> idle_since;
  };

  mutable std::mutex mutex_;
  // By descriptor.
  std::map<int, Client> clients_;
};

}  // namespace capsule::memcached
