#include "store/member_process.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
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
FileDescriptor InterceptRenames() {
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
  return FileDescriptor(static_cast<int>(
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
              SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program)));
}

}  // namespace

MemberProcess::MemberProcess(const fs::path& member_directory, bool accepts_copies)
    : snapshot_directory_(member_directory / "member" / "snap"),
      stop_event_(eventfd(0, EFD_CLOEXEC)),
      accepts_copies_(accepts_copies) {}

absl::StatusOr<std::unique_ptr<MemberProcess>> MemberProcess::Start(
    ProcessOptions command, const fs::path& member_directory, bool accepts_copies) {
  std::unique_ptr<MemberProcess> member(new MemberProcess(member_directory, accepts_copies));
  if (!member->stop_event_.is_open()) return MakeErrnoError("cannot create an eventfd");
  // What a killed member has left.
  for (std::error_code error;
       const fs::path& path : ListIncomingCopies(member->snapshot_directory_))
    fs::remove(path, error);

  command.is_bound_to_thread = true;
  std::promise<absl::StatusOr<std::unique_ptr<ChildProcess>>> promise;
  auto process = promise.get_future();
  member->thread_ =
      std::thread([self = member.get(), &command, promise = std::move(promise)]() mutable {
        const FileDescriptor listener = InterceptRenames();
        if (!listener.is_open()) {
          spdlog::warn("store: a running etcd member will accept unverified copies: {}",
                       GetMessage(MakeErrnoError("cannot install a seccomp filter")));
        }
        promise.set_value(ChildProcess::Start(command));
        self->AnswerRenames(listener);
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
    // Either ioctl fails if a signal has interrupted the rename, which the kernel then repeats.
    seccomp_notif request = {};
    if (descriptors[1].revents == 0 ||
        ioctl(listener.get(), SECCOMP_IOCTL_NOTIF_RECV, &request) != 0) {
      continue;
    }
    seccomp_notif_resp response = {};
    response.id = request.id;
    if (AdmitRename()) {
      response.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
    } else {
      response.error = -EPERM;
    }
    ioctl(listener.get(), SECCOMP_IOCTL_NOTIF_SEND, &response);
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
