// The front end's side of a change and of its cancellation: which cells it asks, and in what order.
//
// A create or growth can take several attempts, each with its own stored result. The cell that
// refuses the first attempt stores the route of the others with that refusal. Every copy of the
// request follows the stored route, whatever its own queue timeout, quota or cell count.
//
// The cells do not answer at one instant, so a moving allocation can fill each in turn. A create
// without a queue attempt therefore asks every cell twice, and ends with ABORTED if an import has
// started between the two refusals of a cell. One with a queue attempt asks twice only after
// `has_skipped_move_wait`.
#pragma once

#include <absl/status/status.h>

#include <map>
#include <optional>
#include <span>

#include "capsule/ledger.pb.h"

namespace capsule::allocator {

// The CellRequest.attempt that may wait in a queue.
inline constexpr uint32_t kQueueAttempt = 1;

// An answer to the first attempt, after which only the attempt in the queue of `cell` follows.
proto::CellResponse MakeRefusalBeforeQueue(uint32_t cell, uint32_t cell_count);

// Whether another attempt follows a request with a fallback that is refused with `status_code`.
bool AllowsFallback(int32_t status_code, bool is_create);

class AttemptSequence {
 public:
  // `request` is the first attempt. A create or resize may use `cell_count` cells. If that is 1, a
  // create that starts outside its `home_cell` continues only there.
  explicit AttemptSequence(proto::CellRequest request, uint32_t cell_count = 1);

  // The attempt to send.
  const proto::CellRequest& request() const { return request_; }

  // For an answer with a `word_count_position`, after which request() is sent again.
  void SetWordsInOtherCells(uint64_t word_count, bool is_upper_bound,
                            const proto::WordCountPosition& position) {
    request_.set_is_other_word_count_upper_bound(is_upper_bound);
    request_.set_words_in_other_cells(word_count);
    *request_.mutable_word_count_position() = position;
  }

  // Takes the answer to request(). Returns the result of the change, unless an attempt follows.
  std::optional<proto::CellResponse> HandleResponse(proto::CellResponse response);

 private:
  uint32_t CountUnqueuedAttempts() const;
  void RecordImportSequence(const proto::CellResponse& refusal);
  void PrepareNextAttempt();

  proto::CellRequest request_;
  uint32_t queue_timeout_ms_;
  proto::RequestRoute route_;
  proto::CellResponse first_refusal_;
  uint32_t refusal_count_ = 0;
  bool needs_second_round_ = false;
  // By cell, from the first round.
  std::map<uint32_t, uint64_t> import_sequences_;
  bool has_concurrent_import_ = false;
};

// A request ID does not say where the request is, so each attempt is cancelled in every cell.
class CancellationSequence {
 public:
  // `request` has a cancel body.
  CancellationSequence(proto::CellRequest request, uint32_t cell_count)
      : request_(std::move(request)), cell_count_(cell_count) {}

  // To send to every cell.
  const proto::CellRequest& request() const { return request_; }

  // Takes every cell's answer to request(). Returns the result of the cancellation, unless another
  // request follows.
  std::optional<absl::Status> HandleResponses(std::span<const proto::CellResponse> responses);

  // Whether `response` decides the cancellation. The result of a request is in one cell, and
  // nothing that another cell answers changes it.
  static bool IsDecisive(const proto::CellResponse& response) {
    return response.is_withdrawn() ||
           response.status_code() == static_cast<int32_t>(absl::StatusCode::kFailedPrecondition);
  }

  // Some cell had received the request that is cancelled.
  bool is_request_known() const { return is_request_known_; }

 private:
  proto::CellRequest request_;
  uint32_t cell_count_;
  bool is_request_known_ = false;
  // UNKNOWN once a cell may have dropped a result of the request.
  absl::Status status_;
};

}  // namespace capsule::allocator
