#include "memcached/front_end.h"

#include <sys/socket.h>

#include <future>

#include "base/status.h"
#include "memcached/session.h"

namespace capsule::memcached {
namespace {

constexpr std::chrono::seconds kOriginCheckTimeout{3};
// After a failed accept, such as at the limit of open files.
constexpr std::chrono::milliseconds kAcceptRetryDelay{10};
constexpr std::chrono::hours kMaxAgeLimit{24};

// Sets the port of `address`.
absl::StatusOr<FileDescriptor> Listen(Address& address) {
  FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  sockaddr_in local = address.ToSockaddr();
  socklen_t length = sizeof(local);
  auto* generic = reinterpret_cast<sockaddr*>(&local);
  if (bind(listener.get(), generic, length) != 0 || listen(listener.get(), SOMAXCONN) != 0 ||
      getsockname(listener.get(), generic, &length) != 0) {
    return MakeErrnoError("cannot listen on {}", address.ToString());
  }
  address = Address::FromSockaddr(local);
  return listener;
}

}  // namespace

absl::Status FrontEnd::CheckOrigin(Address address) {
  CAPSULE_ASSIGN_OR_RETURN(const auto origin, TcpStream::Connect(address));
  origin->output() = "mn\r\n";
  CAPSULE_RETURN_IF_ERROR(origin->Flush());
  auto reply = std::async(std::launch::async, [&] { return origin->ReadLine().value_or(""); });
  reply.wait_for(kOriginCheckTimeout);
  origin->Shutdown();
  if (reply.get() == "MN") return absl::OkStatus();
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "{} does not answer meta commands; the origin must be memcached 1.6 or later",
                   address.ToString());
}

absl::StatusOr<std::unique_ptr<FrontEnd>> FrontEnd::Start(const Allocation& allocation,
                                                          const FrontEndOptions& options) {
  CAPSULE_ASSIGN_OR_RETURN(const auto cache, services::Cache::Open(allocation, options.cache));
  if (options.max_age.count() < 1 || options.max_age > kMaxAgeLimit) {
    return MakeInvalidArgument("max_age is {} s, but must be from 1 s to {} hours",
                               options.max_age.count(), kMaxAgeLimit.count());
  }
  Address address = options.listen_address;
  CAPSULE_ASSIGN_OR_RETURN(FileDescriptor listener, Listen(address));
  std::unique_ptr<SharedCache> shared(
      new SharedCache{allocation, services::CachePrograms::Get(cache.GetShape()), options.max_age,
                      services::AdmissionPolicy(options.cache)});
  return std::unique_ptr<FrontEnd>(
      new FrontEnd(std::move(listener), address, std::move(shared), options));
}

FrontEnd::FrontEnd(FileDescriptor listener, Address address, std::unique_ptr<SharedCache> shared,
                   const FrontEndOptions& options)
    : listener_(std::move(listener)),
      address_(address),
      shared_(std::move(shared)),
      options_(options),
      accept_thread_([this] { AcceptConnections(); }) {}

FrontEnd::~FrontEnd() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  shutdown(listener_.get(), SHUT_RDWR);
  for (const Connection& connection : connections_) {
    connection.client.Shutdown();
    if (connection.origin != nullptr) connection.origin->Shutdown();
  }
  connection_finished_.wait(lock, [this] { return connections_.empty(); });
}

void FrontEnd::AcceptConnections() {
  while (true) {
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket.is_open()) std::this_thread::sleep_for(kAcceptRetryDelay);
    const std::scoped_lock lock(mutex_);
    if (stopping_) return;
    if (!socket.is_open()) continue;
    if (connections_.size() >= options_.max_connection_count) {
      TcpStream refused(std::move(socket));
      refused.output() = "ERROR Too many open connections\r\n";
      refused.Flush().IgnoreError();
      continue;
    }
    const auto connection = connections_.emplace(connections_.end(), std::move(socket));
    connection->thread = std::jthread([this, connection] { ServeConnection(connection); });
  }
}

void FrontEnd::ServeConnection(ConnectionList::iterator connection) {
  TcpStream& client = connection->client;
  if (const absl::Status status = RunSession(*connection); !status.ok()) {
    client.output() += fmt::format("SERVER_ERROR {}\r\n", GetMessage(status));
  }
  client.Flush().IgnoreError();
  client.Shutdown();

  ConnectionList previous;
  const std::scoped_lock lock(mutex_);
  previous.swap(finished_);
  finished_.splice(finished_.end(), connections_, connection);
  connection_finished_.notify_all();
}

absl::Status FrontEnd::RunSession(Connection& connection) {
  CAPSULE_ASSIGN_OR_RETURN(const auto origin, TcpStream::Connect(options_.origin_address));
  CAPSULE_ASSIGN_OR_RETURN(const auto cache, ItemCache::Open(*shared_));
  const auto publish_origin = [&](TcpStream* stream) {
    const std::scoped_lock lock(mutex_);
    connection.origin = stream;
    if (stopping_) origin->Shutdown();
  };
  publish_origin(origin.get());
  absl::Status status = Session(connection.client, *origin, *cache, *shared_).Run();
  publish_origin(nullptr);
  return status;
}

}  // namespace capsule::memcached
