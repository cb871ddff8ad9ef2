// A running switch: the control core between the message bus and the packet thread.
#pragma once

#include <absl/status/statusor.h>

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "dataplane/packet_thread.h"
#include "fleet/load_file.h"
#include "net/message_bus.h"
#include "switch/liveness_thread.h"
#include "switch/switch_core.h"

namespace capsule::control {

// The one thread that runs the io_context is the control thread. Destroy the node only after that
// thread has stopped running the io_context for good.
class SwitchNode {
 public:
  struct Options {
    SwitchId switch_id = 0;
    Address node_address;
    dataplane::PacketThread::Options packet_thread;
    // See fleet/load_file.h. Empty: none.
    std::string load_file_path{};
    // Each is asked for a probe at the start, so that the switch joins before the next round.
    std::vector<Address> allocator_addresses{};
    // That of the StarvationMonitor, if there is one.
    LivenessRecord* liveness_record = nullptr;
  };

  // Binds both addresses and starts the packet thread, as a new incarnation.
  static absl::StatusOr<std::unique_ptr<SwitchNode>> Start(asio::io_context& io_context,
                                                           const Options& options,
                                                           const NodeSecrets& secrets);
  ~SwitchNode();

  uint64_t incarnation() const { return incarnation_; }
  Address data_address() const { return packet_thread_->local_address(); }

 private:
  SwitchNode(asio::io_context& io_context, SwitchId switch_id,
             std::unique_ptr<dataplane::PacketThread> packet_thread);

  // The bus calls these two on the liveness thread for datagrams, otherwise on the control thread.
  void HandleMessage(Address sender, proto::NodeMessage message);
  void HandleBatchEnd();

  // Only on the liveness thread.
  void ObserveProbe(Address sender, const proto::Probe& probe);
  void WaitForFinishedJobs();
  void PollCore();
  void SendMessages(std::vector<OutgoingMessage> messages, bool holds_report);
  // Completes a periodic report, and tells the launcher the load.
  void PublishTraffic(proto::Report& report);
  void LogReport(const proto::Report& report);

  const SwitchId switch_id_;
  const uint64_t incarnation_;
  FileDescriptor load_file_;
  int64_t certificate_expiry_unix_s_ = 0;
  // At the last periodic report.
  port::ResidenceHistogram::Counts residence_counts_{};
  std::unique_ptr<MessageBus> bus_;
  std::unique_ptr<dataplane::PacketThread> packet_thread_;
  SwitchCore core_;
  LivenessRecord* liveness_record_ = nullptr;
  LivenessThread liveness_thread_;
  asio::posix::stream_descriptor finished_job_event_;
  PollTimer timer_;
  // A Configure has arrived since the last poll.
  bool is_configure_new_ = false;
  bool is_poll_posted_ = false;
  std::optional<OutgoingMessage> held_report_;
  // The latest Report, reduced to what the log mentions.
  proto::Report logged_report_;
  // Of the liveness thread: the last Probe.switch_id other than `switch_id_`.
  SwitchId logged_probed_id_ = 0;
};

}  // namespace capsule::control
