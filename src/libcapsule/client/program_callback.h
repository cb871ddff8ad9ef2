// Distinguishes the program's callbacks on a Client's threads from the library's own.
#pragma once

#include <functional>
#include <utility>

#include "base/signal_mask.h"

namespace capsule::client {

// A callback of the library, during which signals stay blocked.
template <typename Argument>
struct LibraryCallback {
  void operator()(Argument argument) const { function(std::forward<Argument>(argument)); }

  std::function<void(Argument)> function;
};

// The result calls `callback` in a ProgramSignalScope, unless that is null or a LibraryCallback.
template <typename Argument>
std::function<void(Argument)> WrapProgramCallback(std::function<void(Argument)> callback) {
  if (!callback || callback.template target<LibraryCallback<Argument>>() != nullptr)
    return callback;
  return [callback = std::move(callback)](Argument argument) {
    const ProgramSignalScope scope;
    callback(std::forward<Argument>(argument));
  };
}

}  // namespace capsule::client
