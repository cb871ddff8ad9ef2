// One load generator for Capsule and its peers, so that keys, checks and timing are the same for
// all of them. README.md describes the jobs; run.py drives this program.
//
//   peer-load client key=value...     sends one job and prints one JSON object
//   peer-load origin [narrow=1]       creates a Capsule cache and serves its misses
//   peer-load capsule-backends        creates a Capsule balancer and echoes its packets
//   peer-load udp-backends port=N     echoes plain UDP on four ports
//   peer-load resize allocation=ID    doubles and halves a table 40 times a second
#include "process.h"

int main(int count, char** arguments) {
  using namespace capsule::peers;
  const std::string command = count > 1 ? arguments[1] : "";
  const Options options(count, arguments);
  if (command == "client") return RunClient(options);
  if (command == "origin") return RunOrigin(options);
  if (command == "capsule-backends") return RunCapsuleBackends();
  if (command == "udp-backends") return RunUdpBackends(options);
  if (command == "resize") return RunResizes(options);
  Abort("unknown command; see the top of main.cc");
}
