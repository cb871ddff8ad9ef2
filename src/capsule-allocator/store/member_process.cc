#include "store/member_process.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <future>
#include <vector>

namespace capsule::store {
namespace {

namespace fs = std::filesystem;

// The temporary files in which etcd receives a database.
std::vector<fs::path> ListIncomingCopies(const fs::path& snapshot_directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(snapshot_directory, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().filename().string().starts_with("tmp")) paths.push_back(entry->path());
  }
  return paths;
}

// Each rename of the calling thread and of its descendants then waits for an answer on the returned
// descriptor, and fails once that is closed.
absl::StatusOr<FileDescriptor> InterceptRenames() {
  // Go renames with one of these two, depending on the architecture.
  std::array<sock_filter, 5> instructions = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_renameat, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_renameat2, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
  }};
  const sock_fprog program = {instructions.size(), instructions.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  FileDescriptor listener(static_cast<int>(
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
              SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program)));
  if (!listener.is_open()) return MakeErrnoError("cannot install a seccomp filter");
  return listener;
}

// Waits for a rename, and continues it if `is_admitted` returns true. Either ioctl fails with
// ENOENT if a signal has interrupted the rename, which the kernel then repeats.
absl::Status AnswerRename(const FileDescriptor& listener, absl::FunctionRef<bool()> is_admitted) {
  seccomp_notif request = {};
  if (ioctl(listener.get(), SECCOMP_IOCTL_NOTIF_RECV, &request) != 0) {
    return MakeErrnoError("cannot receive a seccomp notification");
  }
  seccomp_notif_resp response = {};
  response.id = request.id;
  if (is_admitted()) {
    response.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
  } else {
    response.error = -EPERM;
  }
  if (ioctl(listener.get(), SECCOMP_IOCTL_NOTIF_SEND, &response) == 0) return absl::OkStatus();
  return MakeErrnoError("cannot answer a seccomp notification");
}

// Leaves the filter on the calling thread.
absl::Status InterceptOwnRename() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // Is joined after `listener` has been closed, which ends an unanswered rename.
  std::jthread renamer;
  CAPSULE_ASSIGN_OR_RETURN(const FileDescriptor listener, InterceptRenames());
  renamer = std::jthread([] { renameat(AT_FDCWD, "", AT_FDCWD, ""); });
  return AnswerRename(listener, [] { return true; });
}

}  // namespace

MemberProcess::MemberProcess(const fs::path& member_directory, bool accepts_copies)
    : snapshot_directory_(member_directory / "member" / "snap"),
      stop_event_(eventfd(0, EFD_CLOEXEC)),
      accepts_copies_(accepts_copies) {}

absl::Status MemberProcess::CheckKernel() {
  absl::Status status = std::async(std::launch::async, InterceptOwnRename).get();
  if (status.ok()) return status;
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "{}, so the etcd member could vote with a damaged copy of the database. Run the "
                   "allocator on Linux 5.5 or later, outside gVisor and other seccomp supervisors; "
                   "or use one allocator, or [external_etcd]",
                   GetMessage(status));
}

absl::StatusOr<std::unique_ptr<MemberProcess>> MemberProcess::Start(
    ProcessOptions command, const fs::path& member_directory, CopyPolicy policy) {
  std::unique_ptr<MemberProcess> member(
      new MemberProcess(member_directory, policy == CopyPolicy::kAccept));
  if (!member->stop_event_.is_open()) return MakeErrnoError("cannot create an eventfd");
  // What a killed member has left.
  for (std::error_code error;
       const fs::path& path : ListIncomingCopies(member->snapshot_directory_))
    fs::remove(path, error);

  command.is_bound_to_thread = true;
  std::promise<absl::StatusOr<std::unique_ptr<ChildProcess>>> promise;
  auto process = promise.get_future();
  member->thread_ =
      std::thread([self = member.get(), &command, policy, promise = std::move(promise)]() mutable {
        const absl::StatusOr<FileDescriptor> listener =
            policy == CopyPolicy::kNoPeers ? FileDescriptor() : InterceptRenames();
        if (!listener.ok()) return promise.set_value(listener.status());
        promise.set_value(ChildProcess::Start(command));
        self->AnswerRenames(*listener);
      });
  CAPSULE_ASSIGN_OR_RETURN(member->process_, process.get());
  return member;
}

MemberProcess::~MemberProcess() {
  process_.reset();
  eventfd_write(stop_event_.get(), 1);
  if (thread_.joinable()) thread_.join();
}

void MemberProcess::AnswerRenames(const FileDescriptor& listener) {
  std::array<pollfd, 2> descriptors = {
      {{stop_event_.get(), POLLIN, 0}, {listener.get(), POLLIN, 0}}};
  while (descriptors[0].revents == 0) {
    if (poll(descriptors.data(), descriptors.size(), -1) <= 0) continue;
    if (descriptors[1].revents == 0) continue;
    AnswerRename(listener, [this] { return AdmitRename(); }).IgnoreError();
  }
}

// Any rename counts as that of a copy while one arrives, which saves reading etcd's memory.
bool MemberProcess::AdmitRename() {
  if (ListIncomingCopies(snapshot_directory_).empty()) return true;
  const std::lock_guard lock(mutex_);
  if (accepts_copies_) {
    ++copy_count_;
  } else {
    has_refused_copy_ = true;
  }
  return accepts_copies_;
}

uint64_t MemberProcess::GetCopyCount() const {
  const std::lock_guard lock(mutex_);
  return copy_count_;
}

bool MemberProcess::RefuseCopiesIfCountIs(uint64_t copy_count) {
  const std::lock_guard lock(mutex_);
  if (copy_count_ != copy_count) return false;
  accepts_copies_ = false;
  return true;
}

void MemberProcess::RefuseCopies() {
  const std::lock_guard lock(mutex_);
  accepts_copies_ = false;
}

}  // namespace capsule::store
