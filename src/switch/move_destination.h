// The receiving side of one move.
#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "memory/layout.h"
#include "switch/conversions.h"
#include "switch/effects.h"

namespace capsule::control {

// Decides the outcome of the move: it either accepts the last chunk or is cancelled, never both.
//
// It writes chunks to the blocks on the control thread, so a move costs the destination's packet
// thread nothing. No capsule reaches the blocks before activation, and the caller must destroy this
// object before it submits a job that zeroes them.
class MoveDestination {
 public:
  enum class State : uint8_t {
    kReceiving,
    // The contents are complete. The caller must publish serving bounds and call ConfirmActivation.
    kActivating,
    kActivated,
    kCancelled,
  };

  // `placement` has the role RECEIVE, and `blocks` are its zeroed blocks. Tells the source to
  // start.
  MoveDestination(SwitchContext& context, const ValidPlacement& placement,
                  std::shared_ptr<const pipeline::BlockTable> blocks);

  uint32_t move_version() const { return ack_.move_version(); }
  State state() const { return state_; }
  bool HasContents() const { return state_ == State::kActivating || state_ == State::kActivated; }
  // Why the destination cancelled by itself: the source sent something invalid.
  const absl::Status& error() const { return error_; }

  // These require HasContents(). A direct table starts with its full row count, and any other with
  // that of the source.
  memory::RowCounts GetInitialRowCounts() const;
  const std::vector<std::string>& executed_request_ids() const { return executed_request_ids_; }

  void HandleTransfer(const proto::Transfer& chunk);
  // Does nothing once the contents are complete.
  void Cancel();
  // Does nothing unless the state is kActivating.
  void ConfirmActivation();

 private:
  absl::Status ApplyChunk(const proto::Transfer& chunk);
  void SendAck();

  SwitchContext& context_;
  const Address source_;
  const google::protobuf::RepeatedPtrField<proto::Table> tables_;
  const std::shared_ptr<const pipeline::BlockTable> blocks_;
  // Identifies the move and holds the next chunk index.
  proto::TransferAck ack_;
  State state_ = State::kReceiving;
  absl::Status error_;
  memory::RowCounts source_row_counts_ = {};
  std::vector<std::string> executed_request_ids_;
};

}  // namespace capsule::control
