#include "history/host_agent.h"

#include <condition_variable>
#include <csignal>
#include <mutex>

#include "base/check.h"
#include "fleet/child_process.h"
#include "launcher/node_process.h"

namespace capsule::history {
namespace {

// Long enough for the lanes to return to the agent.
constexpr std::chrono::milliseconds kHealthyDuration{1300};
constexpr std::chrono::milliseconds kFaultDuration{200};

void RunHostAgent(const std::stop_token& stop, const ProcessOptions& command, bool has_faults) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  const auto wait = [&](Duration duration) {
    std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  };
  std::unique_ptr<ChildProcess> agent;
  for (bool kills = true; !stop.stop_requested(); kills = !kills) {
    if (agent == nullptr) agent = ChildProcess::Start(command).value();
    wait(kHealthyDuration);
    CAPSULE_CHECK(!agent->WaitForExit(Duration::zero()), "the agent has ended: see {}",
                  command.log_path.string());
    if (!has_faults) continue;
    agent->SendSignal(kills ? SIGKILL : SIGSTOP);
    wait(kFaultDuration);
    kills ? agent.reset() : agent->SendSignal(SIGCONT);
  }
}

}  // namespace

std::jthread StartHostAgent(const std::filesystem::path& log_path, bool has_faults) {
  const ProcessOptions command{
      .arguments = {GetProgramDirectory() / "capsule-agent", "--switch-network=0.0.0.0/0"},
      .log_path = log_path,
      .environment = {}};
  return std::jthread(RunHostAgent, command, has_faults);
}

}  // namespace capsule::history
