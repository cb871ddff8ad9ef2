#include "switch/starvation_monitor.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <thread>
#include <vector>

#include "base/file.h"
#include "base/file_size_limit.h"
#include "base/release.h"
#include "base/scheduling.h"
#include "base/status.h"
#include "capsule/node.pb.h"
#include "fleet/exit_report.h"
#include "net/datagram_socket.h"
#include "switch/progress_check.h"
#include "switch_limits/limits.h"

namespace capsule::control {
namespace {

// The switch's PID, in the environment of a restarted monitor. Its standard input is the record.
constexpr const char* kSwitchPidVariable = "CAPSULE_MONITORED_PID";

void* MapRecord(int descriptor) {
  return mmap(nullptr, sizeof(LivenessRecord), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
}

FileDescriptor OpenForReading(const std::filesystem::path& path) {
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

// A real-time process runs before all others, whatever the share of its session or cgroup. `pid` 0
// is this process. Refused unless RLIMIT_RTPRIO allows it, as under the systemd unit.
void RequestRealTimePolicy(pid_t pid) {
  const sched_param parameters = {.sched_priority = sched_get_priority_min(SCHED_FIFO)};
  sched_setscheduler(pid, SCHED_FIFO, &parameters);
}

// Reads the scheduling state of the switch from /proc.
class StarvationCheck {
 public:
  explicit StarvationCheck(pid_t pid)
      : status_file_(OpenForReading(fmt::format("/proc/{}/status", pid))) {
    std::error_code error;
    for (const auto& task :
         std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), error)) {
      FileDescriptor file = OpenForReading(task.path() / "stat");
      const std::string_view text = ReadText(file);
      if (text.find("(liveness)") != std::string_view::npos ||
          text.find("(packet)") != std::string_view::npos ||
          task.path().filename() == std::to_string(pid)) {
        threads_.push_back({std::move(file)});
      }
    }
  }

  // Whether the liveness thread waits for a core, or is blocked while a thread that can hold its
  // locks does. Requires that `poll_time` is not recent.
  bool IsStarved(TimePoint poll_time) {
    bool is_starved = false;
    for (Thread& thread : threads_) {
      const auto [state, cpu_time] = ReadState(thread.stat_file);
      // Any other thread has ended or is stopped.
      if (state != 'R' && state != 'S' && state != 'D') return false;
      thread.check.EndWait();
      is_starved |= thread.check.CheckProgress(poll_time, {state == 'R', cpu_time});
    }
    return is_starved && !IsAboutToStop();
  }

  // Takes the page faults of IsStarved in advance.
  void WarmUp() {
    for (const Thread& thread : threads_) ReadState(thread.stat_file);
    IsAboutToStop();
  }

 private:
  struct Thread {
    FileDescriptor stat_file;
    ProgressCheck check{kMaxTurnCpuTime};
  };

  // Valid until the next call. Empty if the thread has ended.
  std::string_view ReadText(const FileDescriptor& file) {
    const ssize_t size = pread(file.get(), buffer_.data(), buffer_.size(), 0);
    return {buffer_.data(), size < 0 ? 0 : static_cast<size_t>(size)};
  }

  // Returns the state as in ps, and the CPU time.
  std::pair<char, Duration> ReadState(const FileDescriptor& stat_file) {
    constexpr size_t kUserTimeIndex = 11;
    const std::string_view text = ReadText(stat_file);
    const std::string tail(text.substr(text.rfind(')') + 1));
    const std::vector<absl::string_view> fields =
        absl::StrSplit(tail, absl::MaxSplits(' ', kUserTimeIndex + 3), absl::SkipEmpty());
    int64_t user_ticks = 0;
    int64_t system_ticks = 0;
    if (fields.size() < kUserTimeIndex + 2 ||
        !absl::SimpleAtoi(fields[kUserTimeIndex], &user_ticks) ||
        !absl::SimpleAtoi(fields[kUserTimeIndex + 1], &system_ticks)) {
      return {'X', {}};
    }
    const Duration tick = Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
    return {fields[0][0], (user_ticks + system_ticks) * tick};
  }

  // A signal takes effect only when one of the switch's threads gets a core.
  bool IsAboutToStop() {
    constexpr std::string_view kLabel = "ShdPnd:\t";
    constexpr size_t kMaskDigitCount = 16;
    const std::string_view text = ReadText(status_file_);
    const size_t index = text.find(kLabel);
    uint64_t mask = 0;
    return index != std::string_view::npos &&
           absl::SimpleHexAtoi(std::string(text.substr(index + kLabel.size(), kMaskDigitCount)),
                               &mask) &&
           mask != 0;
  }

  FileDescriptor status_file_;
  std::vector<Thread> threads_;
  std::array<char, 4096> buffer_{};
};

// Sends to every allocator that the fleet file names or that has probed the switch.
class ReportSender {
 public:
  ReportSender(const net::DatagramSocket& socket, const LivenessRecord& record, const Fleet& fleet,
               const SwitchConfig& config)
      : socket_(socket),
        record_(record),
        config_(config),
        allocator_addresses_(ListAllocatorAddresses(fleet)) {}

  // Takes the page faults of SendRequest in advance. Only this process gets the datagram.
  void WarmUp(const proto::ProbeRequest& request) const {
    socket_.Send(socket_.address(), SerializeRequest(request));
  }

  void SendRequest(const proto::ProbeRequest& request) const {
    const std::string payload = SerializeRequest(request);
    for (const Address address : allocator_addresses_) socket_.Send(address, payload);
    for (const uint64_t packed : record_.prober_addresses) {
      const Address address = LivenessRecord::UnpackAddress(packed);
      if (packed != 0 && std::ranges::count(allocator_addresses_, address) == 0)
        socket_.Send(address, payload);
    }
  }

 private:
  std::string SerializeRequest(const proto::ProbeRequest& request) const {
    proto::NodeMessage message;
    message.set_sender(config_.node_address.ToString());
    message.set_protocol_version(kProtocolVersion);
    *message.mutable_probe_request() = request;
    message.mutable_probe_request()->set_switch_id(config_.id);
    return message.SerializeAsString();
  }

  const net::DatagramSocket& socket_;
  const LivenessRecord& record_;
  const SwitchConfig& config_;
  const std::vector<Address> allocator_addresses_;
};

// Returns false once the switch has ended: this process gets another parent after its last thread.
bool WaitForNextCheck(pid_t switch_pid, Duration interval) {
  std::this_thread::sleep_for(interval);
  return getppid() == switch_pid;
}

// Returns when the switch has ended.
void ReportStarvation(pid_t switch_pid, LivenessRecord& record, const ReportSender& sender) {
  // The threads have their names after that.
  while (record.incarnation == 0 || record.poll_time.load() == TimePoint()) {
    if (!WaitForNextCheck(switch_pid, kSwitchStartCheckInterval)) return;
  }
  StarvationCheck check(switch_pid);
  proto::ProbeRequest request;
  proto::StarvationReport& report = *request.mutable_starvation();
  report.set_incarnation(record.incarnation);
  // On a starved core, each millisecond of this process's CPU time can cost it a second.
  check.WarmUp();
  sender.WarmUp(request);
  while (WaitForNextCheck(switch_pid, kStarvationCheckInterval)) {
    const TimePoint poll_time = record.poll_time;
    const TimePoint check_time = Clock::now();
    if (check_time - poll_time < kLeaseRequestInterval ||
        record.failed_check_count > kMaxFailedProgressChecks || !check.IsStarved(poll_time)) {
      continue;
    }
    report.set_number(++record.report_count);
    report.set_check_time_ns(check_time.time_since_epoch().count());
    sender.SendRequest(request);
  }
}

void ReportEndedIncarnation(uint64_t incarnation, const ReportSender& sender) {
  // A reader of the switch's output waits until every writer has closed it.
  close(STDOUT_FILENO);
  close(STDERR_FILENO);
  proto::ProbeRequest request;
  request.set_ended_incarnation(incarnation);
  for (const TimePoint deadline = Clock::now() + kEndReportDuration; Clock::now() < deadline;) {
    sender.SendRequest(request);
    std::this_thread::sleep_for(kHeartbeatInterval);
  }
}

[[noreturn]] void RunMonitor(pid_t switch_pid, LivenessRecord& record, const Fleet& fleet,
                             const SwitchConfig& config, const std::string& datagram_key) {
  closefrom(STDERR_FILENO + 1);
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, SIG_DFL);
  prctl(PR_SET_NAME, kStarvationMonitorName);
  // A monitor that was stopped together with its switch must resume when the switch ends.
  if (prctl(PR_SET_PDEATHSIG, SIGCONT) != 0) _exit(EXIT_FAILURE);
  setsid();
  // Refused unless RLIMIT_NICE allows it.
  setpriority(PRIO_PROCESS, 0, PRIO_MIN);
  SetTimeSlice(kStarvationMonitorTimeSlice);
  RequestRealTimePolicy(0);
  const auto socket = net::DatagramSocket::Bind({config.node_address.ip, 0}, datagram_key);
  // The switch cannot bind its own address either, and says why.
  if (!socket.ok()) _exit(EXIT_FAILURE);
  const ReportSender sender(*socket, record, fleet, config);
  ReportStarvation(switch_pid, record, sender);
  if (record.incarnation != 0) ReportEndedIncarnation(record.incarnation, sender);
  _exit(EXIT_SUCCESS);
}

}  // namespace

absl::StatusOr<std::unique_ptr<StarvationMonitor>> StarvationMonitor::Start(
    const Fleet& fleet, const SwitchConfig& config, const std::string& datagram_key) {
  CAPSULE_ASSIGN_OR_RETURN(FileDescriptor file,
                           CreateMemoryFile("liveness-record", sizeof(LivenessRecord)));
  void* memory = MapRecord(file.get());
  if (memory == MAP_FAILED) return MakeErrnoError("cannot map the starvation monitor's memory");
  std::unique_ptr<StarvationMonitor> monitor(
      new StarvationMonitor(std::move(file), *new (memory) LivenessRecord));
  const pid_t switch_pid = getpid();
  monitor->pid_ = fork();
  if (monitor->pid_ < 0) return MakeErrnoError("cannot start the starvation monitor");
  if (monitor->pid_ > 0) return monitor;
  RunMonitor(switch_pid, monitor->record_, fleet, config, datagram_key);
}

void StarvationMonitor::RunIfRestarted(const Fleet& fleet, const SwitchConfig& config,
                                       const std::string& datagram_key) {
  const char* pid_text = secure_getenv(kSwitchPidVariable);
  if (pid_text == nullptr) return;
  pid_t switch_pid = 0;
  void* memory = MapRecord(STDIN_FILENO);
  if (memory == MAP_FAILED || !absl::SimpleAtoi(pid_text, &switch_pid)) _exit(EXIT_FAILURE);
  RunMonitor(switch_pid, *static_cast<LivenessRecord*>(memory), fleet, config, datagram_key);
}

void StarvationMonitor::RestartIfEnded(char** argv) {
  if (pid_ > 0 && waitpid(pid_, nullptr, WNOHANG) == 0) return;
  spdlog::warn("the starvation monitor has ended; restarting it");
  std::string variable = fmt::format("{}={}", kSwitchPidVariable, getpid());
  std::vector<char*> environment = {variable.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (posix_spawn_file_actions_adddup2(&actions, record_file_.get(), STDIN_FILENO) != 0 ||
      posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1) != 0 ||
      posix_spawn(&pid_, "/proc/self/exe", &actions, nullptr, argv, environment.data()) != 0) {
    pid_ = -1;
  } else {
    // Loading the program must not wait for this process's share of a core either.
    RequestRealTimePolicy(pid_);
  }
  posix_spawn_file_actions_destroy(&actions);
}

StarvationMonitor::~StarvationMonitor() {
  // The monitor of a switch that has started stays to report its end.
  if (record_.incarnation == 0 && pid_ > 0 && kill(pid_, SIGKILL) == 0)
    TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
  munmap(&record_, sizeof(record_));
}

}  // namespace capsule::control
