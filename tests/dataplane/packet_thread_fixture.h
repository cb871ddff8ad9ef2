// A running packet thread with one allocation, whose client and endpoint is a UDP socket.
#pragma once

#include <gtest/gtest.h>
#include <poll.h>

#include <functional>

#include "dataplane/packet_thread.h"
#include "pipeline/test_switch.h"
#include "wire/udp_socket.h"

namespace capsule::dataplane {

using pipeline::Job;
using pipeline::Pipeline;

inline constexpr Address kLoopback = {0x7f000001, 0};
inline constexpr auto kTimeout = std::chrono::seconds(20);

// The function returns true when the job has finished.
class FunctionJob final : public Job {
 public:
  explicit FunctionJob(std::function<bool(Pipeline&)> function) : function_(std::move(function)) {}
  Progress RunSlice(Pipeline& pipeline) override {
    return function_(pipeline) ? Progress::kFinished : Progress::kUnfinished;
  }

 private:
  const std::function<bool(Pipeline&)> function_;
};

class PacketThreadTest : public testing::Test {
 protected:
  PacketThreadTest() {
    pipeline::Access access = *bounds_.access;
    access.endpoints = {client_->local_address()};
    bounds_.access = std::make_shared<pipeline::Access>(access);
    RunOnPacketThread([&](Pipeline& pipeline) {
      pipeline.Publish(bounds_);
      numbering_.sender_id = pipeline.OpenSender(bounds_.tenant_id);
    });
  }

  void SubmitJob(std::function<bool(Pipeline&)> function, uint32_t tenant_id = 0) {
    auto job = std::make_unique<FunctionJob>(std::move(function));
    job->set_tenant_id(tenant_id);
    thread_->SubmitJob(std::move(job));
  }

  void WaitForJobs(size_t count) {
    while (count > 0) {
      pollfd request{thread_->finished_job_descriptor(), POLLIN, 0};
      ASSERT_EQ(poll(&request, 1, kTimeout / std::chrono::milliseconds(1)), 1);
      while (thread_->TakeFinishedJob() != nullptr) --count;
    }
  }

  void RunOnPacketThread(const std::function<void(Pipeline&)>& function) {
    SubmitJob([&](Pipeline& pipeline) {
      function(pipeline);
      return true;
    });
    WaitForJobs(1);
  }

  void SendCapsules(const Program& program, size_t count) {
    wire::SendBuffer batch(thread_->local_address());
    batch.numbering() = numbering_;
    for (size_t index = 0; index < count; ++index) batch.AppendCapsule(target_, index, program, {});
    numbering_ = batch.numbering();
    client_->Send(batch);
  }

  // Returns after `count` records, or fewer on a timeout.
  pipeline::Output Receive(size_t count) {
    pipeline::Output output;
    while (output.replies.size() + output.forwards.size() < count &&
           client_->WaitUntilReadable(kTimeout)) {
      for (const wire::Datagram& datagram : client_->Receive(receive_buffer_)) {
        output.Add({datagram.peer, pipeline::ToVector(datagram.bytes)});
      }
    }
    return output;
  }

  pipeline::Reply Increment() {
    SendCapsules(increment_, 1);
    return Receive(1).replies.at(0);
  }

  const Program increment_ = pipeline::AssembleOrAbort(
      ".array a, b\n.result x, y\nadd_fetch x, a[0], 1\nadd_fetch y, b[0], 1");
  pipeline::Bounds bounds_ = pipeline::MakeBounds(1, 2, 10);
  const wire::Target target_ = GetTarget(bounds_);
  const std::unique_ptr<wire::UdpSocket> client_ = *wire::UdpSocket::Bind(kLoopback);
  wire::Numbering numbering_;
  wire::ReceiveBuffer receive_buffer_;
  std::unique_ptr<PacketThread> thread_ =
      *PacketThread::Start({.address = kLoopback, .overflow_thread_count = 3});
};

}  // namespace capsule::dataplane
