// Messages of a fixed size, with descriptors, on Unix sockets of type SOCK_SEQPACKET.
//
// No function blocks. A descriptor that they return is closed on failure, and errno has the cause.
// A name that starts with a zero byte is in the abstract namespace, and any other is a path.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/file.h"

namespace capsule::lane {

// Any user may connect. It replaces a file at the path unless a process listens there.
FileDescriptor ListenAt(const std::string& name);
FileDescriptor ConnectTo(const std::string& name);

bool SendBytes(const FileDescriptor& connection, std::span<const std::byte> bytes,
               const std::vector<int>& descriptors);
// Requires exactly that many bytes and descriptors. errno is EAGAIN if they may still arrive.
bool ReceiveBytes(const FileDescriptor& connection, std::span<std::byte> bytes,
                  std::span<FileDescriptor> descriptors);
// For a peer that is not trusted. Refuses further input. The message stays in the socket, because
// the release of a descriptor that came with it could block.
bool PeekBytes(const FileDescriptor& connection, std::span<std::byte> bytes);

// Ends the connection even if a forked process holds it, and drops its unread input. A close would
// otherwise reset it, and the peer would count that input against a quota. It can block as a close
// can, if the peer has sent such a descriptor.
void ShutDownConnection(const FileDescriptor& connection);
// Whether the peer has neither read every message nor closed its socket. Until then the kernel
// counts the descriptors in those messages against a limit of the sender's user.
bool HasUnreadOutput(const FileDescriptor& connection);

template <typename Message>
bool SendMessage(const FileDescriptor& connection, const Message& message,
                 const std::vector<int>& descriptors = {}) {
  return SendBytes(connection, std::as_bytes(std::span(&message, 1)), descriptors);
}

template <typename Message>
FileDescriptor ConnectAndSend(const std::string& name, const Message& message) {
  FileDescriptor connection = ConnectTo(name);
  return SendMessage(connection, message) ? std::move(connection) : FileDescriptor();
}

template <typename Message>
bool ReceiveMessage(const FileDescriptor& connection, Message& message,
                    std::span<FileDescriptor> descriptors) {
  return ReceiveBytes(connection, std::as_writable_bytes(std::span(&message, 1)), descriptors);
}

template <typename Message>
std::optional<Message> PeekMessage(const FileDescriptor& connection) {
  Message message;
  if (!PeekBytes(connection, std::as_writable_bytes(std::span(&message, 1)))) return std::nullopt;
  return message;
}

}  // namespace capsule::lane
