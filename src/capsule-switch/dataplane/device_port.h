// A network device that the packet thread polls beside its data socket, for the same address.
#pragma once

#include <cstdint>
#include <span>

#include "wire/receive_buffer.h"
#include "wire/send_buffer.h"

namespace capsule::dataplane {

// Only the packet thread calls it, unless a method says otherwise. No method blocks.
class DevicePort {
 public:
  virtual ~DevicePort() = default;

  // The first call of the packet thread.
  virtual void AttachThread() = 0;
  // Adds datagrams to `buffer` until it is full or the device has no more.
  virtual void Receive(wire::ReceiveBuffer& buffer) = 0;
  // Passes the buffers that the device cannot send itself to `socket_sink`.
  virtual void Send(std::span<const wire::SendBuffer> buffers, wire::DatagramSink& socket_sink) = 0;
  // The received frames that were dropped for lack of capacity. Thread-safe.
  virtual uint64_t GetDropCount() const = 0;
};

class DeviceSink final : public wire::DatagramSink {
 public:
  // `device` may be null. The arguments must outlive the sink.
  DeviceSink(DevicePort* device, wire::DatagramSink& socket_sink)
      : device_(device), socket_sink_(socket_sink) {}

  void Send(std::span<const wire::SendBuffer> buffers) override {
    if (device_ == nullptr) return socket_sink_.Send(buffers);
    device_->Send(buffers, socket_sink_);
  }

 private:
  DevicePort* const device_;
  wire::DatagramSink& socket_sink_;
};

}  // namespace capsule::dataplane
