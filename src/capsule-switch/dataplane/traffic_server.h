// The capsule traffic of the packet thread: takes datagrams and frames from the ports in the order
// that the FairScheduler sets, executes them and sends the output.
#pragma once

#include <absl/functional/function_ref.h>

#include "dataplane/batch.h"
#include "dataplane/device_port.h"
#include "dataplane/fair_scheduler.h"
#include "dataplane/gateway.h"
#include "dataplane/lane_port.h"
#include "dataplane/udp_port.h"
#include "port/residence_histogram.h"

namespace capsule::dataplane {

// Not thread-safe, unless a method says so.
class TrafficServer {
 public:
  // The arguments must outlive the server. `device` may be null.
  TrafficServer(pipeline::Pipeline& pipeline, wire::UdpSocket& socket, LaneServer& lane_server,
                const std::atomic<TimePoint>& lease_deadline, DevicePort* device);

  // Starts a turn with a receive from the data socket and the device.
  const wire::ReceiveBuffer& ReceiveFromSocket();
  // Completes the turn. `interleaved_function` is called between the parts of a long send. Returns
  // the current time.
  TimePoint ServeTurn(absl::FunctionRef<void()> interleaved_function);
  // Executes the input of an I/O thread, which then sends the output.
  void ExecuteBatch(Batch& batch);

  void SendAllOutput();
  // True if the next turn has work even if nothing arrives.
  bool HasWork() const { return HasOutput() || scheduler_.HasBacklog(); }
  bool HasOutput() const {
    return shared_batch_.HasOutput() || slice_batch_.HasOutput() || fanout_batch_.HasOutput();
  }

  LanePort& lanes() { return lanes_; }
  Gateway& gateway() { return gateway_; }
  FairScheduler& scheduler() { return scheduler_; }
  // These are thread-safe.
  const port::ResidenceHistogram& residence_histogram() const { return residence_histogram_; }
  uint64_t drop_count() const { return drop_count_; }
  uint32_t lane_count() const { return lane_count_; }

 private:
  enum class Admission : uint8_t { kByScheduler, kAlwaysIfOneRequest };

  struct QueuedFragment {
    uint64_t id = 0;
    uint32_t tenant_id = 0;
  };

  // Removes the datagrams that must wait for their tenant's slice.
  void FilterSocketInput(wire::ReceiveBuffer& input);
  // These return false if the datagram has been queued for a slice or passed on.
  bool AdmitDatagram(const wire::Datagram& datagram, Admission admission);
  bool AdmitSecondFragment(const wire::Datagram& fragment);
  // Returns false unless `datagram` is one of a tunnel.
  bool PassToGateway(const wire::Datagram& datagram);
  // Returns the time without that of the sends, which the ports charge.
  Duration MeasureExecution(Batch& batch, absl::FunctionRef<void()> submit_frames);
  Duration GetChargedSendTime() const {
    return udp_.charged_send_time() + lanes_.charged_send_time();
  }
  // Returns the current time.
  TimePoint ServeSlice();
  void RecordPendingSends(const Batch& batch);

  pipeline::Pipeline& pipeline_;
  wire::UdpSocket& socket_;
  DevicePort* const device_;
  FairScheduler scheduler_;
  UdpPort udp_{socket_, scheduler_};
  port::ResidenceHistogram residence_histogram_;
  // It outlives `lanes_`, whose close frames it sends.
  Gateway gateway_;
  LanePort lanes_;
  DeviceSink sink_{device_, udp_};
  // Each has an outbox, so that the answers of the shared batch never wait behind those of slices.
  Batch shared_batch_;
  Batch slice_batch_;
  // For the slices of tenants with fan-out.
  Batch fanout_batch_;
  // The latest first fragments that were queued, by ID modulo the size.
  std::array<QueuedFragment, 256> queued_fragments_;
  TimePoint slice_time_;
  TimePoint next_account_removal_time_;
  std::atomic<uint64_t> drop_count_ = 0;
  std::atomic<uint32_t> lane_count_ = 0;
};

}  // namespace capsule::dataplane
