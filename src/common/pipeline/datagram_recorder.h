// A DatagramSink for a pipeline that runs without a socket.
#pragma once

#include <cstddef>
#include <span>
#include <utility>
#include <vector>

#include "wire/send_buffer.h"

namespace capsule::pipeline {

struct RecordedDatagram {
  Address destination;
  std::vector<std::byte> bytes;
};

class DatagramRecorder final : public wire::DatagramSink {
 public:
  void Send(std::span<const wire::SendBuffer> buffers) override {
    for (const wire::SendBuffer& buffer : buffers) {
      for (size_t index = 0; index < buffer.datagram_count(); ++index) {
        const std::span<const std::byte> bytes = buffer.GetDatagram(index);
        datagrams_.push_back({buffer.destination(), {bytes.begin(), bytes.end()}});
      }
    }
  }

  // Returns the datagrams sent since the last call.
  std::vector<RecordedDatagram> TakeDatagrams() { return std::exchange(datagrams_, {}); }

 private:
  std::vector<RecordedDatagram> datagrams_;
};

}  // namespace capsule::pipeline
