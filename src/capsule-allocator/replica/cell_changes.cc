#include "replica/cell_changes.h"

namespace capsule::replica {

ResultTask<proto::ChangeResult> SendChange(CellRouter& router, proto::CellRequest request,
                                           TimePoint deadline, uint32_t cell_count) {
  allocator::AttemptSequence attempts(std::move(request), cell_count);
  while (attempts.request().cell() < router.cell_count()) {
    auto answer = co_await router.Call(attempts.request(), deadline);
    auto result = attempts.HandleResponse(ConvertToResponse(std::move(answer)));
    if (!result) continue;
    if (result->status_code() != 0) co_return MakeStoredRefusal(*result);
    co_return std::move(*result->mutable_change());
  }
  co_return MakeError(absl::StatusCode::kUnavailable,
                      "an earlier copy of the request went to cell {}, which is not in this "
                      "allocator's fleet file; repeat the call on another allocator",
                      attempts.request().cell());
}

Task<Cancellation> CancelInEveryCell(CellRouter& router, Caller caller, std::string request_id) {
  proto::CellRequest request = MakeCellRequest(caller);
  request.mutable_cancel()->set_request_id(std::move(request_id));
  allocator::CancellationSequence sequence(std::move(request), router.cell_count());
  std::optional<absl::Status> status;
  while (!status) {
    auto answers = co_await router.CallEveryCell(sequence.request(), caller.deadline);
    std::vector<proto::CellResponse> responses(answers.size());
    std::ranges::transform(answers, responses.begin(), ConvertToResponse);
    status = sequence.HandleResponses(responses);
  }
  co_return Cancellation{*status, sequence.is_request_known()};
}

}  // namespace capsule::replica
