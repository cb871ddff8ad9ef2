#include "cli/launcher_socket.h"

#include <sys/socket.h>
#include <sys/un.h>

#include "cli_limits/limits.h"
#include "launcher/state_directory.h"

namespace capsule::cli {
namespace {

using Path = std::filesystem::path;

constexpr timeval kRequestTimeout{.tv_sec = 2, .tv_usec = 0};
constexpr timeval kResponseTimeout{.tv_sec = 90, .tv_usec = 0};

// Calls bind or connect. The name goes through /proc, because a state directory's path can be
// longer than sockaddr_un allows.
absl::StatusOr<FileDescriptor> OpenSocket(const Path& state_directory,
                                          int (*attach)(int, const sockaddr*, socklen_t)) {
  const FileDescriptor directory(open(state_directory.c_str(), O_PATH | O_CLOEXEC));
  if (!directory.is_open()) return MakeErrnoError("cannot open {}", state_directory.string());
  sockaddr_un address{AF_UNIX, {}};
  fmt::format_to(address.sun_path, "/proc/self/fd/{}/{}", directory.get(), kLauncherSocketName);
  FileDescriptor file(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (attach(file.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return MakeErrnoError("cannot open {}", (state_directory / kLauncherSocketName).string());
  }
  return file;
}

absl::StatusOr<FileDescriptor> ConnectToLauncher(const Path& state_directory) {
  absl::StatusOr<FileDescriptor> connection = OpenSocket(state_directory, connect);
  if (connection.ok() || absl::IsPermissionDenied(connection.status())) return connection;
  return MakeError(absl::StatusCode::kNotFound,
                   "no cluster is running in {}; start one with `capsule up`",
                   state_directory.string());
}

bool SendJson(int socket, const Json& value) {
  const std::string text = value.dump(-1, ' ', false, Json::error_handler_t::replace);
  return send(socket, text.data(), text.size(), MSG_NOSIGNAL) == std::ssize(text) &&
         shutdown(socket, SHUT_WR) == 0;
}

absl::StatusOr<Json> ReceiveJson(int socket) {
  CAPSULE_ASSIGN_OR_RETURN(const std::string text,
                           ReadToEnd(socket, "the launcher's socket", kMaxLauncherMessageBytes));
  Json value = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (value.is_object()) return value;
  return absl::UnavailableError("the launcher ended without an answer; see logs/launcher.log");
}

}  // namespace

absl::StatusOr<FileDescriptor> ListenOnLauncherSocket(const Path& state_directory) {
  const Path path = state_directory / kLauncherSocketName;
  unlink(path.c_str());
  CAPSULE_ASSIGN_OR_RETURN(FileDescriptor listener, OpenSocket(state_directory, bind));
  if (chmod(path.c_str(), 0600) != 0 || listen(listener.get(), SOMAXCONN) != 0) {
    return MakeErrnoError("cannot listen on {}", path.string());
  }
  return listener;
}

void ServeLauncherRequest(int listener, const LauncherHandler& handler) {
  const FileDescriptor connection(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(connection.get(), SOL_SOCKET, option, &kRequestTimeout, sizeof(timeval));
  }
  const absl::StatusOr<Json> request = ReceiveJson(connection.get());
  if (!request.ok()) return;
  try {
    SendResponse(connection.get(), handler(*request));
  } catch (const Json::exception& error) {
    SendResponse(connection.get(), MakeInvalidArgument("malformed request: {}", error.what()));
  }
}

absl::StatusOr<pid_t> FindLauncherPid(const Path& state_directory) {
  CAPSULE_ASSIGN_OR_RETURN(const FileDescriptor connection, ConnectToLauncher(state_directory));
  ucred peer{};
  socklen_t length = sizeof(peer);
  if (getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length) == 0 && peer.pid > 0) {
    return peer.pid;
  }
  return absl::FailedPreconditionError("the launcher runs in another PID namespace");
}

absl::StatusOr<Json> CallLauncher(const Path& state_directory, const Json& request) {
  CAPSULE_ASSIGN_OR_RETURN(const FileDescriptor connection, ConnectToLauncher(state_directory));
  setsockopt(connection.get(), SOL_SOCKET, SO_RCVTIMEO, &kResponseTimeout, sizeof(timeval));
  if (!SendJson(connection.get(), request)) return MakeErrnoError("cannot reach the launcher");
  return ReceiveResponse(connection.get());
}

bool SendResponse(int socket, const absl::StatusOr<Json>& response) {
  if (response.ok()) return SendJson(socket, {{"result", *response}});
  const absl::Status& status = response.status();
  return SendJson(socket, {{"code", status.raw_code()}, {"message", GetMessage(status)}});
}

absl::StatusOr<Json> ReceiveResponse(int socket) {
  CAPSULE_ASSIGN_OR_RETURN(const Json response, ReceiveJson(socket));
  if (response.contains("result")) return response["result"];
  return absl::Status(response.value("code", absl::StatusCode::kUnknown),
                      response.value("message", ""));
}

}  // namespace capsule::cli
