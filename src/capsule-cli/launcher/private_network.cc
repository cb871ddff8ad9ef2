#include "launcher/private_network.h"

#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cstring>

#include "base/file.h"

namespace capsule {
namespace {

// The inode of the namespace that EnterPrivateNetwork() created, or 0.
ino_t private_network_inode = 0;

ino_t GetInode(const std::string& path) {
  struct stat file_status{};
  return stat(path.c_str(), &file_status) == 0 ? file_status.st_ino : 0;
}

absl::Status CheckSingleThreaded() {
  std::error_code error;
  const auto thread_count =
      std::distance(std::filesystem::directory_iterator("/proc/self/task", error), {});
  if (thread_count == 1) return absl::OkStatus();
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "a process can change its network only while it has 1 thread, not {}",
                   thread_count);
}

absl::Status WriteKernelSetting(const char* path, std::string_view value) {
  const FileDescriptor file(open(path, O_WRONLY | O_CLOEXEC));
  if (file.is_open() && write(file.get(), value.data(), value.size()) >= 0) return {};
  return MakeErrnoError("cannot write {}", path);
}

absl::Status UnshareNetwork() {
  if (unshare(CLONE_NEWNET) == 0) return absl::OkStatus();
  const std::string user_map = fmt::format("0 {} 1", geteuid());
  const std::string group_map = fmt::format("0 {} 1", getegid());
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) {
    return MakeErrnoError(
        "partitions need a network namespace; run as root or allow unprivileged user namespaces");
  }
  CAPSULE_RETURN_IF_ERROR(WriteKernelSetting("/proc/self/setgroups", "deny"));
  CAPSULE_RETURN_IF_ERROR(WriteKernelSetting("/proc/self/uid_map", user_map));
  return WriteKernelSetting("/proc/self/gid_map", group_map);
}

absl::Status JoinNamespace(pid_t pid, const char* name, int type) {
  const std::string path = fmt::format("/proc/{}/ns/{}", pid, name);
  if (GetInode(path) == GetInode(fmt::format("/proc/self/ns/{}", name))) return absl::OkStatus();
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.is_open() && setns(file.get(), type) == 0) return absl::OkStatus();
  return MakeErrnoError("cannot join {}", path);
}

}  // namespace

absl::Status EnterPrivateNetwork() {
  if (IsInPrivateNetwork()) return absl::OkStatus();
  CAPSULE_RETURN_IF_ERROR(CheckSingleThreaded());
  CAPSULE_RETURN_IF_ERROR(UnshareNetwork());
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  std::strcpy(request.ifr_name, "lo");
  request.ifr_flags = IFF_UP;
  if (ioctl(control.get(), SIOCSIFFLAGS, &request) != 0) return MakeErrnoError("cannot enable lo");
  CAPSULE_RETURN_IF_ERROR(WriteKernelSetting("/proc/sys/net/ipv4/ip_forward", "1"));
  private_network_inode = GetInode("/proc/thread-self/ns/net");
  return absl::OkStatus();
}

bool IsInPrivateNetwork() {
  return private_network_inode != 0 &&
         private_network_inode == GetInode("/proc/thread-self/ns/net");
}

absl::Status JoinPrivateNetwork(pid_t pid) {
  CAPSULE_RETURN_IF_ERROR(CheckSingleThreaded());
  CAPSULE_RETURN_IF_ERROR(JoinNamespace(pid, "user", CLONE_NEWUSER));
  return JoinNamespace(pid, "net", CLONE_NEWNET);
}

}  // namespace capsule
