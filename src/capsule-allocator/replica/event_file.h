// A replica's events on its own disk, so that they outlive a restart of every replica.
#pragma once

#include <absl/status/status.h>

#include <filesystem>

#include "replica/event_log.h"

namespace capsule::replica {

// Use it from one thread at a time.
class EventFile {
 public:
  EventFile(std::filesystem::path path, EventLog& log) : path_(std::move(path)), log_(log) {}

  // Adds the stored events to the log. A missing file has none.
  absl::Status LoadEvents();

  // Replaces the file if the log has changed. Blocks until the disk has the new contents.
  absl::Status StoreEvents();

 private:
  const std::filesystem::path path_;
  EventLog& log_;
  uint64_t stored_digest_ = 0;
};

}  // namespace capsule::replica
