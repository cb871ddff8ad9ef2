// The process of an etcd member, which installs its leader's database only with permission.
//
// A member that has fallen behind the leader's log gets that database, with any damage that it has,
// and would at once vote and confirm reads with it. etcd has no option or hook to prevent that. But
// it receives the copy in a temporary file, and renames that before Raft learns of it. A seccomp
// filter makes each rename wait for a decision of this class.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <thread>

#include "base/file.h"
#include "fleet/child_process.h"

namespace capsule::store {

class MemberProcess {
 public:
  enum class CopyPolicy {
    kRefuse,
    kAccept,
    // The only member of its store gets no copy, and so needs no filter.
    kNoPeers,
  };

  // Intercepts a rename of its own. FAILED_PRECONDITION unless the kernel then continues that.
  static absl::Status CheckKernel();

  static absl::StatusOr<std::unique_ptr<MemberProcess>> Start(
      ProcessOptions command, const std::filesystem::path& member_directory, CopyPolicy policy);
  // Kills the process.
  ~MemberProcess();

  ChildProcess& process() { return *process_; }

  // Rises with each copy that the member accepts.
  uint64_t GetCopyCount() const;
  // Returns false, and changes nothing, unless GetCopyCount() equals `copy_count`.
  bool RefuseCopiesIfCountIs(uint64_t copy_count);
  void RefuseCopies();
  bool HasRefusedCopy() const { return has_refused_copy_; }

 private:
  MemberProcess(const std::filesystem::path& member_directory, bool accepts_copies);

  // Both run on `thread_`. The first returns at the destruction of this object.
  void AnswerRenames(const FileDescriptor& listener);
  bool AdmitRename();

  const std::filesystem::path snapshot_directory_;
  // An eventfd that ends AnswerRenames().
  const FileDescriptor stop_event_;
  std::unique_ptr<ChildProcess> process_;
  std::atomic<bool> has_refused_copy_ = false;

  mutable std::mutex mutex_;
  // Guarded by mutex_.
  bool accepts_copies_;
  uint64_t copy_count_ = 0;
  // Has the filter, and starts the process.
  std::thread thread_;
};

}  // namespace capsule::store
