// Asks switches by UDP whether their packet threads run. A probe is a request for a tunnel that
// lists no lane, so the switch refuses it and keeps nothing.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/file.h"
#include "capsule/program.h"

namespace capsule::relay {

// No method blocks. Not thread-safe.
class SwitchProber {
 public:
  SwitchProber();

  // `switch_address` is a result of wire::PackAddress.
  void SendProbe(Word switch_address) const;
  // Reads a bounded number of datagrams, and passes on the address of each switch that answered.
  void ReadAnswers(absl::FunctionRef<void(Word switch_address)> handle_answer) const;
  int descriptor() const { return socket_.get(); }

 private:
  const FileDescriptor socket_;
  // A probe's ID is the switch's address under this mask, because the answer of a host with several
  // addresses may have another source.
  const uint64_t id_mask_;
};

}  // namespace capsule::relay
