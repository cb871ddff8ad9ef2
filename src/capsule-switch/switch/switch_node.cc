#include "switch/switch_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/post.hpp>
#include <ctime>
#include <utility>

#include "base/file.h"
#include "base/status.h"
#include "security/crypto.h"
#include "switch/periodic_yield.h"
#include "switch_limits/limits.h"

namespace capsule::control {
namespace {

int64_t ReadWallOffsetUs() {
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  return (wall_time - Clock::now().time_since_epoch()) / std::chrono::microseconds(1);
}

// The monotonic clock is that of the running kernel, plus the offset of the time namespace.
uint64_t ReadClockId() {
  const absl::StatusOr<std::string> boot_id = ReadFile("/proc/sys/kernel/random/boot_id");
  if (!boot_id.ok()) return 0;
  return std::hash<std::string>()(*boot_id + ReadFile("/proc/self/timens_offsets").value_or(""));
}

float ComputeDelayedFraction(const port::ResidenceHistogram::Counts& before,
                             const port::ResidenceHistogram::Counts& after) {
  float total_count = 0;
  float delayed_count = 0;
  for (uint32_t index = 0; index < after.size(); ++index) {
    const auto count = static_cast<float>(after[index] - before[index]);
    total_count += count;
    if (index > port::ResidenceHistogram::GetBucketIndex(kDelayedResidence.count()))
      delayed_count += count;
  }
  return delayed_count / std::max(total_count, 1.F);
}

}  // namespace

absl::StatusOr<std::unique_ptr<SwitchNode>> SwitchNode::Start(asio::io_context& io_context,
                                                              const Options& options,
                                                              const NodeSecrets& secrets) {
  CAPSULE_ASSIGN_OR_RETURN(auto packet_thread,
                           dataplane::PacketThread::Start(options.packet_thread));
  std::unique_ptr<SwitchNode> node(
      new SwitchNode(io_context, options.switch_id, std::move(packet_thread)));
  node->liveness_record_ = options.liveness_record;
  node->core_.SetClockId(ReadClockId());
  node->core_.liveness().SetDataAddress(
      options.packet_thread.public_address.value_or(node->data_address()));
  node->core_.SetYieldFunction(YieldPeriodically);
  node->certificate_expiry_unix_s_ = secrets.tls.expiry_unix_s;
  CAPSULE_ASSIGN_OR_RETURN(
      node->bus_, MessageBus::Create(io_context, options.node_address, secrets,
                                     std::bind_front(&SwitchNode::HandleMessage, node.get()),
                                     std::bind_front(&SwitchNode::HandleBatchEnd, node.get()),
                                     &node->liveness_thread_.io_context()));
  if (options.liveness_record) options.liveness_record->incarnation = node->incarnation_;
  node->liveness_thread_.Start(*node->bus_, options.liveness_record);
  if (!options.load_file_path.empty()) {
    node->load_file_ = FileDescriptor(open(options.load_file_path.c_str(), O_WRONLY | O_CLOEXEC));
    if (!node->load_file_.is_open()) spdlog::warn("cannot open {}", options.load_file_path);
  }
  node->WaitForFinishedJobs();
  proto::NodeMessage request;
  request.mutable_probe_request()->set_switch_id(options.switch_id);
  for (const Address address : options.allocator_addresses) node->bus_->Send(address, request);
  return node;
}

SwitchNode::SwitchNode(asio::io_context& io_context, SwitchId switch_id,
                       std::unique_ptr<dataplane::PacketThread> packet_thread)
    : switch_id_(switch_id),
      incarnation_(GenerateRandomUint64()),
      packet_thread_(std::move(packet_thread)),
      core_(switch_id, incarnation_, packet_thread_->memory(), GenerateRandomBytes(kMacKeyBytes),
            Clock::now, ReadWallOffsetUs),
      liveness_thread_(core_.liveness(), *packet_thread_, io_context, [this] { PollCore(); }),
      finished_job_event_(io_context, packet_thread_->finished_job_descriptor()),
      timer_(io_context, [this] { PollCore(); }) {}

SwitchNode::~SwitchNode() {
  liveness_thread_.Stop();
  // The packet thread owns the descriptor.
  finished_job_event_.release();
  // The node address must stay bound for as long as this incarnation can answer a capsule.
  packet_thread_.reset();
  bus_.reset();
}

void SwitchNode::HandleMessage(Address sender, proto::NodeMessage message) {
  if (message.has_probe()) ObserveProbe(sender, message.probe());
  if (core_.liveness().HandleMessage(Clock::now(), sender, message)) return;
  if (message.has_move_cancellation()) {
    // A datagram arrives on the liveness thread.
    asio::post(finished_job_event_.get_executor(), [this, sender, message] {
      core_.HandleMessage(Clock::now(), sender, message);
      HandleBatchEnd();
    });
    return;
  }
  is_configure_new_ |= message.has_configure();
  const bool may_have_membership =
      message.configure().has_membership() || message.configure().has_part();
  const bool is_transfer = message.has_transfer();
  if (is_transfer) YieldPeriodically();
  core_.HandleMessage(Clock::now(), sender, std::move(message));
  if (is_transfer) YieldPeriodically();
  if (may_have_membership) {
    asio::post(liveness_thread_.io_context(), [this] { liveness_thread_.Poll(); });
  }
}

void SwitchNode::ObserveProbe(Address sender, const proto::Probe& probe) {
  if (liveness_record_ != nullptr) liveness_record_->AddProberAddress(sender);
  const SwitchId probed_id = probe.switch_id();
  if (probed_id == 0 || probed_id == switch_id_ ||
      std::exchange(logged_probed_id_, probed_id) == probed_id) {
    return;
  }
  // The liveness thread must not wait for the log.
  asio::post(finished_job_event_.get_executor(), [this, probed_id] {
    spdlog::error(
        "this node address is registered for switch {0}, so the allocators ignore this process "
        "with ID {1}; restart it with --id {0}",
        probed_id, switch_id_);
  });
}

void SwitchNode::HandleBatchEnd() {
  if (liveness_thread_.io_context().get_executor().running_in_this_thread()) {
    liveness_thread_.Poll();
  } else if (!std::exchange(is_poll_posted_, true)) {
    // The messages that have arrived together share one poll, and so one Report.
    asio::post(finished_job_event_.get_executor(), [this] {
      is_poll_posted_ = false;
      PollCore();
    });
  }
}

void SwitchNode::WaitForFinishedJobs() {
  finished_job_event_.async_wait(
      asio::posix::stream_descriptor::wait_read, [this](const std::error_code& error) {
        if (error) return;
        WaitForFinishedJobs();
        while (std::unique_ptr<pipeline::Job> job = packet_thread_->TakeFinishedJob()) {
          if (LivenessThread::IsOwnJob(*job)) continue;
          core_.HandleFinishedJob(Clock::now(), std::move(job));
        }
        if (packet_thread_->HasUnreportedLoad()) core_.HandleLoad();
        // The Report of a finished job is never held.
        is_configure_new_ = false;
        PollCore();
      });
}

void SwitchNode::PollCore() {
  Effects effects = core_.Poll(Clock::now());
  liveness_thread_.PublishLeaseDeadline();
  for (auto& job : effects.jobs) packet_thread_->SubmitJob(std::move(job));
  SendMessages(std::move(effects.messages),
               std::exchange(is_configure_new_, false) && !effects.jobs.empty());
  timer_.Schedule(effects.next_poll_time);
}

// Most jobs take less time than a Report takes to send and to handle, and their end is reported
// too. So the answer to a Configure that starts a job waits for the next poll, and is dropped if
// that brings a newer Report.
void SwitchNode::SendMessages(std::vector<OutgoingMessage> messages, bool holds_report) {
  const auto is_report = [](const OutgoingMessage& outgoing) {
    return outgoing.message.has_report();
  };
  const auto supersedes_held_report = [&](const OutgoingMessage& outgoing) {
    return is_report(outgoing) && outgoing.recipient == held_report_->recipient;
  };
  if (held_report_ && std::ranges::none_of(messages, supersedes_held_report)) {
    bus_->Send(held_report_->recipient, std::move(held_report_->message));
  }
  held_report_.reset();
  for (OutgoingMessage& outgoing : messages) {
    if (outgoing.message.report().has_counters())
      PublishTraffic(*outgoing.message.mutable_report());
    if (is_report(outgoing)) LogReport(outgoing.message.report());
    if (holds_report && !held_report_ && is_report(outgoing) &&
        !outgoing.message.report().has_counters()) {
      held_report_ = std::move(outgoing);
    } else {
      if (outgoing.message.has_transfer() && !outgoing.message.transfer().last())
        YieldPeriodically();
      bus_->Send(outgoing.recipient, std::move(outgoing.message));
    }
  }
}

void SwitchNode::PublishTraffic(proto::Report& report) {
  const port::ResidenceHistogram::Counts counts = packet_thread_->GetResidenceHistogram();
  report.mutable_residence_counts()->Assign(counts.begin(), counts.end());
  report.set_delayed_fraction(
      ComputeDelayedFraction(std::exchange(residence_counts_, counts), counts));
  report.set_cpu_seconds(1.0 * std::clock() / CLOCKS_PER_SEC);
  report.set_certificate_expiry_unix_s(certificate_expiry_unix_s_);
  if (load_file_.is_open()) {
    WriteLoadSample(load_file_, report.switch_id(), {Clock::now(), report.counters().executed()});
  }
}

void SwitchNode::LogReport(const proto::Report& report) {
  if (report.term() != logged_report_.term()) {
    spdlog::info("following term {} at sequence {}", report.term(), report.sequence());
  }
  if (report.holds_lease() != logged_report_.holds_lease()) {
    spdlog::info(report.holds_lease() ? "lease acquired" : "lease expired; capsules are refused");
  }
  proto::Report logged;
  logged.set_term(report.term());
  logged.set_holds_lease(report.holds_lease());
  for (const proto::PlacementStatus& status : report.statuses()) {
    if (status.phase() != proto::PlacementStatus::PHASE_REJECTED) continue;
    *logged.add_statuses() = status;
    if (std::ranges::count(logged_report_.statuses(), status.allocation_id(),
                           &proto::PlacementStatus::allocation_id) == 0) {
      spdlog::error("rejected version {} of allocation {:x}: {}", status.version(),
                    status.allocation_id(), status.error());
    }
  }
  logged_report_ = std::move(logged);
}

}  // namespace capsule::control
