#include "ledger/switch_session.h"

#include <gtest/gtest.h>

#include "net/message_bus.h"
#include "switch/configure_assembler.h"

namespace capsule::allocator {
namespace {

constexpr int kLargePlacementCount = 100;

class SwitchSessionTest : public testing::Test {
 protected:
  SwitchSessionTest() {
    proto::SwitchRecord record;
    record.set_generation(1);
    record.set_state(proto::SWITCH_STATE_UP);
    record.mutable_spec()->set_node_address("127.0.0.1:7411");
    head_.set_sequence(1);
    session_.SetRecord(record, 1);
    SendHeartbeat();
    Confirm(1);
  }

  // Returns the Configure as the switch parses it, or an empty one if none is due.
  proto::Configure Flush() {
    session_.Flush(head_);
    proto::NodeMessage message;
    for (const OutgoingMessage& sent : std::exchange(context_.effects.node_messages, {})) {
      EXPECT_LE(sent.message.ByteSizeLong(), kMaxMessageBytes);
      message.ParseFromString(sent.message.SerializeAsString());
    }
    return message.configure();
  }

  proto::Configure AddPlacement() {
    context_.now += std::chrono::milliseconds(1);
    head_.set_sequence(head_.sequence() + 1);
    proto::Placement placement;
    placement.set_allocation_id(head_.sequence());
    session_.SetPlacement(head_.sequence(), placement.SerializeAsString(), head_.sequence());
    return Flush();
  }

  // One transaction adds more bytes than fit a message.
  proto::Configure AddLargePlacements() {
    head_.set_sequence(head_.sequence() + 1);
    proto::Placement placement;
    placement.mutable_access()->mutable_token()->resize(kMaxMessageBytes / kLargePlacementCount);
    for (AllocationId id = 1001; id <= 1000 + kLargePlacementCount; ++id) {
      placement.set_allocation_id(id);
      session_.SetPlacement(id, placement.SerializeAsString(), head_.sequence());
    }
    return Flush();
  }

  // Answers `configure` and the following parts as a switch does. Returns their concatenation.
  proto::Configure ReceiveParts(proto::Configure configure) {
    control::ConfigureAssembler assembler;
    while (configure.has_part()) {
      if (auto whole = assembler.AddPart(configure.part())) return *std::move(whole);
      proto::Heartbeat heartbeat;
      assembler.ReportProgress(heartbeat);
      configure = SendHeartbeat(heartbeat);
    }
    return {};
  }

  proto::Configure SendHeartbeat(const proto::Heartbeat& heartbeat = {}) {
    session_.HandleHeartbeat(heartbeat, /*counts_lag=*/true);
    return Flush();
  }

  void Confirm(uint64_t sequence) {
    proto::Report report;
    report.set_sequence(sequence);
    report.set_report_number(sequence);
    ASSERT_TRUE(session_.HandleReport(report));
  }

  Context context_{LedgerOptions(), TimePoint()};
  std::vector<SwitchId> due_switch_ids_;
  SwitchSession session_{context_, due_switch_ids_};
  proto::LedgerHead head_;
};

TEST_F(SwitchSessionTest, SendsEachChangeOfALongBacklogOnce) {
  for (int count = 0; count < 100; ++count) AddPlacement();

  const proto::Configure configure = AddPlacement();

  ASSERT_EQ(configure.placements_size(), 1);
  EXPECT_EQ(configure.placements(0).allocation_id(), head_.sequence());
  EXPECT_EQ(configure.base_sequence(), head_.sequence() - 1);
}

TEST_F(SwitchSessionTest, RepeatsALongBacklogOnlyIfTheSwitchMakesNoProgress) {
  for (int count = 0; count < 100; ++count) AddPlacement();
  Confirm(2);
  EXPECT_EQ(SendHeartbeat().sequence(), 0);

  // The switch has missed a delta, and so ignores the later ones.
  for (int count = 0; count < 100; ++count) AddPlacement();
  const proto::Configure configure = SendHeartbeat();

  EXPECT_EQ(configure.base_sequence(), 2);
  EXPECT_EQ(configure.placements_size(), 199);
}

TEST_F(SwitchSessionTest, SendsAConfigureThatExceedsAMessageInParts) {
  const proto::Configure first_part = AddLargePlacements();
  EXPECT_FALSE(AddPlacement().has_part());

  const proto::Configure configure = ReceiveParts(first_part);

  EXPECT_EQ(configure.sequence(), 2);
  EXPECT_EQ(configure.placements_size(), kLargePlacementCount);
  EXPECT_FALSE(session_.IsStalled());
  Confirm(2);
  EXPECT_EQ(Flush().placements_size(), 1);
}

TEST_F(SwitchSessionTest, SendsNoPartsOfADeltaWhoseBaseTheSwitchMayLack) {
  AddPlacement();
  EXPECT_FALSE(AddLargePlacements().has_part());
  context_.now += kMinSwitchResendInterval;

  const proto::Configure configure = ReceiveParts(SendHeartbeat());

  EXPECT_EQ(configure.base_sequence(), 1);
  EXPECT_EQ(configure.placements_size(), kLargePlacementCount + 1);
}

}  // namespace
}  // namespace capsule::allocator
