#include "fleet/child_process.h"

#include <absl/strings/str_split.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <condition_variable>
#include <csignal>
#include <future>
#include <mutex>
#include <queue>
#include <thread>

#include "base/file.h"

namespace capsule {
namespace {

constexpr Duration kExitPollInterval = std::chrono::milliseconds(1);
constexpr int kSignalExitCodeBase = 128;
constexpr size_t kChildStackBytes = size_t{256} << 10;
constexpr size_t kMaxOutputBytes = size_t{64} << 20;
#ifdef __SANITIZE_THREAD__
// ThreadSanitizer treats every clone as a fork and resets its state in the child, which must thus
// not share the parent's memory. A failed exec then shows only as the child's exit code.
constexpr int kCloneFlags = CLONE_VFORK | SIGCHLD;
#else
constexpr int kCloneFlags = CLONE_VM | CLONE_VFORK | SIGCHLD;
#endif

// Everything the child needs between clone and exec, where it must not allocate.
struct SpawnRequest {
  std::string program;
  std::vector<char*> arguments;
  std::vector<char*> environment;
  std::string working_directory;
  int output_descriptor = -1;
  int network_namespace = -1;
  bool new_process_group = false;
  bool new_session = false;
  pid_t parent_pid = getpid();
  // Set when the program could not be started.
  int error_number = 0;
};

// Runs in the parent's address space with every signal blocked.
[[gnu::no_sanitize("address", "thread")]] int ExecuteInChild(void* argument) {
  auto& request = *static_cast<SpawnRequest*>(argument);
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    struct sigaction default_action{};
    sigaction(signal_number, &default_action, nullptr);
  }
  sigset_t no_signals;
  sigemptyset(&no_signals);
  const int output = request.output_descriptor;
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == request.parent_pid &&
      (!request.new_process_group || (request.new_session ? setsid() : setpgid(0, 0)) >= 0) &&
      (request.network_namespace < 0 || setns(request.network_namespace, CLONE_NEWNET) == 0) &&
      (request.working_directory.empty() || chdir(request.working_directory.c_str()) == 0) &&
      (output < 0 || (dup2(output, STDOUT_FILENO) >= 0 && dup2(output, STDERR_FILENO) >= 0)) &&
      sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0) {
    closefrom(STDERR_FILENO + 1);
    execve(request.program.c_str(), request.arguments.data(), request.environment.data());
  }
  request.error_number = errno;
  return EXIT_FAILURE;
}

// Returns the pid, or -1 with request.error_number set. It does not fork, which would write-protect
// all of this process's memory.
pid_t CloneChild(SpawnRequest& request) {
  std::vector<char> stack(kChildStackBytes);
  sigset_t all_signals;
  sigset_t blocked_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &blocked_signals);
  const pid_t pid = clone(ExecuteInChild, stack.data() + stack.size(), kCloneFlags, &request);
  if (pid < 0) request.error_number = errno;
  pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr);
  return pid;
}

// The parent-death signal fires when the creating thread ends, so one thread that never ends
// creates the children.
class SpawnThread {
 public:
  static SpawnThread& GetInstance() {
    static auto* const kInstance = new SpawnThread;
    return *kInstance;
  }

  pid_t Spawn(SpawnRequest& request) {
    std::packaged_task<pid_t()> task([&request] { return CloneChild(request); });
    std::future<pid_t> result = task.get_future();
    {
      const std::lock_guard lock(mutex_);
      tasks_.push(std::move(task));
    }
    task_added_.notify_one();
    return result.get();
  }

 private:
  SpawnThread() { std::thread(&SpawnThread::RunTasks, this).detach(); }

  [[noreturn]] void RunTasks() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
    std::unique_lock lock(mutex_);
    while (true) {
      task_added_.wait(lock, [this] { return !tasks_.empty(); });
      tasks_.front()();
      tasks_.pop();
    }
  }

  std::mutex mutex_;
  std::condition_variable task_added_;
  std::queue<std::packaged_task<pid_t()>> tasks_;
};

absl::StatusOr<std::string> FindProgram(const std::string& name) {
  if (name.find('/') != std::string::npos) return name;
  const char* variable = std::getenv("PATH");
  // An unprivileged user's PATH omits the directories of ip and nft.
  const std::string search_path = fmt::format("{}:/usr/sbin:/sbin", variable ? variable : "");
  for (const auto directory : absl::StrSplit(search_path, ':', absl::SkipEmpty())) {
    std::string candidate = std::string(directory) + "/" + name;
    if (access(candidate.c_str(), X_OK) == 0) return candidate;
  }
  return MakeError(absl::StatusCode::kNotFound, "program {} is not in PATH; install it", name);
}

}  // namespace

absl::StatusOr<std::unique_ptr<ChildProcess>> ChildProcess::Start(const ProcessOptions& options) {
  SpawnRequest request;
  CAPSULE_ASSIGN_OR_RETURN(request.program, FindProgram(options.arguments.at(0)));
  for (const std::string& argument : options.arguments) {
    request.arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  request.arguments.push_back(nullptr);
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string& prefix = options.excluded_environment_prefix;
    if (prefix.empty() || !std::string_view(*entry).starts_with(prefix)) {
      request.environment.push_back(*entry);
    }
  }
  for (const std::string& entry : options.environment) {
    const std::string prefix = entry.substr(0, entry.find('=') + 1);
    std::erase_if(request.environment,
                  [&](std::string_view old) { return old.starts_with(prefix); });
    request.environment.push_back(const_cast<char*>(entry.c_str()));
  }
  request.environment.push_back(nullptr);

  FileDescriptor log;
  if (!options.log_path.empty()) {
    log = FileDescriptor(
        open(options.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    if (!log.is_open()) return MakeErrnoError("cannot open {}", options.log_path.string());
  }
  request.output_descriptor = log.get();
  request.working_directory = options.working_directory;
  if (!options.working_directory.empty())
    request.program = std::filesystem::absolute(request.program);
  request.network_namespace = options.network_namespace;
  request.new_process_group = options.new_process_group;
  request.new_session = options.new_session;
  // Orphaned members of the group become children of this process, so that Kill() can await them.
  if (options.new_process_group) prctl(PR_SET_CHILD_SUBREAPER, 1);

  const pid_t pid =
      options.is_bound_to_thread ? CloneChild(request) : SpawnThread::GetInstance().Spawn(request);
  if (request.error_number != 0) {
    if (pid > 0) waitpid(pid, nullptr, 0);
    return absl::ErrnoToStatus(request.error_number, "cannot start " + request.program);
  }
  return std::unique_ptr<ChildProcess>(new ChildProcess(pid, options.new_process_group));
}

ChildProcess::~ChildProcess() { Kill(); }

void ChildProcess::SendSignal(int signal_number) {
  if (!exit_code_) kill(leads_process_group_ ? -pid_ : pid_, signal_number);
}

std::optional<int> ChildProcess::WaitForExit(Duration timeout) {
  const TimePoint start = Clock::now();
  while (!exit_code_) {
    // WNOWAIT keeps the pid reserved until the rest of the group has been signalled.
    siginfo_t info{};
    if (waitid(P_PID, pid_, &info, WEXITED | WNOHANG | WNOWAIT) != 0 || info.si_pid != 0) {
      if (info.si_pid != 0) SendSignal(SIGKILL);
      while (TEMP_FAILURE_RETRY(waitpid(leads_process_group_ ? -pid_ : pid_, nullptr, 0)) > 0) {
      }
      exit_code_ = info.si_status + (info.si_code == CLD_EXITED ? 0 : kSignalExitCodeBase);
    } else if (Clock::now() - start >= timeout) {
      break;
    } else {
      std::this_thread::sleep_for(kExitPollInterval);
    }
  }
  return exit_code_;
}

void ChildProcess::Kill() {
  SendSignal(SIGKILL);
  WaitForExit(Duration::max());
}

absl::StatusOr<CommandResult> RunCommand(ProcessOptions options, Duration timeout) {
  const FileDescriptor output(memfd_create("command-output", MFD_CLOEXEC));
  if (!output.is_open()) return MakeErrnoError("cannot create a file for a command's output");
  options.log_path = fmt::format("/proc/self/fd/{}", output.get());
  CAPSULE_ASSIGN_OR_RETURN(const auto process, ChildProcess::Start(options));
  const std::optional<int> exit_code = process->WaitForExit(timeout);
  const std::string& program = options.arguments[0];
  CAPSULE_ASSIGN_OR_RETURN(std::string text,
                           ReadToEnd(output.get(), "the output of " + program, kMaxOutputBytes));
  if (!exit_code) {
    return MakeError(absl::StatusCode::kDeadlineExceeded, "{} timed out after printing: {}",
                     program, text);
  }
  return CommandResult{*exit_code, std::move(text)};
}

}  // namespace capsule
