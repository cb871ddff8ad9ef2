// Asks switches by UDP whether their packet threads run. A probe is a request for a tunnel that
// lists no lane, so the switch refuses it and keeps nothing.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/file.h"
#include "base/timing.h"
#include "capsule/program.h"

namespace capsule::relay {

// No method blocks. Not thread-safe.
class SwitchProber {
 public:
  using AnswerHandler = absl::FunctionRef<void(Word switch_address, Duration round_trip_time)>;

  SwitchProber();

  // `switch_address` is a result of wire::PackAddress.
  void SendProbe(Word switch_address, TimePoint now) const;
  // Reads a bounded number of datagrams.
  void ReadAnswers(TimePoint now, AnswerHandler handle_answer) const;
  int descriptor() const { return socket_.get(); }

 private:
  const FileDescriptor socket_;
  // A probe's ID is its time and the switch's address, under this mask. The answer of a host with
  // several addresses may have another source.
  const uint64_t id_mask_;
};

}  // namespace capsule::relay
