// Channel.
#include "native/async_channel.h"
#include "native/bindings.h"

namespace capsule::python {
namespace {

using namespace pybind11::literals;

py::object MakeReply(const Completion& completion) {
  static RecordType type("Reply");
  return type.Make(completion.tag, GetCachedName<GetOutcomeName>(completion.outcome),
                   MakeTuple(completion.results), py::bytes(completion.payload), completion.epoch,
                   completion.version, GetCachedName<GetReplyStatusName>(completion.status),
                   MakeTrace(completion.trace));
}

// Copies of completions, for conversion once the GIL is held again.
class StoredCompletions {
 public:
  explicit StoredCompletions(size_t count) : entries_(count) {}

  // The tag is the index.
  void Store(const Completion& completion) {
    entries_[completion.tag] = {completion, words_.size(), payloads_.size()};
    words_.insert(words_.end(), completion.results.begin(), completion.results.end());
    payloads_ += completion.payload;
    if (!completion.trace.empty()) trace_.assign(completion.trace.begin(), completion.trace.end());
  }

  Completion Get(size_t index) const {
    auto [completion, word_offset, payload_offset] = entries_[index];
    completion.results = std::span(words_).subspan(word_offset, completion.results.size());
    completion.payload =
        std::string_view(payloads_).substr(payload_offset, completion.payload.size());
    completion.trace = trace_;
    return completion;
  }

 private:
  struct Entry {
    // Only the sizes of its views are valid.
    Completion completion;
    size_t word_offset = 0;
    size_t payload_offset = 0;
  };

  std::vector<Entry> entries_;
  std::vector<Word> words_;
  std::string payloads_;
  // Only a single call is traced.
  std::vector<TraceStep> trace_;
};

// Synchronous calls have a socket of their own, so they never consume what Poll should return.
class PythonChannel {
 public:
  PythonChannel(double timeout, uint32_t max_batch, double max_fill_delay)
      : blocking_({.max_batch = max_batch, .timeout = ConvertToMilliseconds(timeout, "timeout")}),
        channel_(GetOrThrow(
            Channel::Open({.max_batch = max_batch,
                           .max_fill_delay = ConvertSeconds(max_fill_delay, "max_fill_delay"),
                           .timeout = ConvertToMilliseconds(timeout, "timeout")}))) {}

  py::object Call(const Allocation& allocation, const Program& program, const py::object& arguments,
                  const std::string& payload, bool idempotent, bool trace) {
    const uint32_t epoch = allocation.GetEpoch();
    std::vector<Word> words;
    AppendArguments(program, arguments, words);
    StoredCompletions stored(1);
    blocking_.Run([&](Channel& channel) {
      const client::EpochLimit limit(channel, epoch);
      stored.Store(channel.Call(
          allocation, program,
          {.arguments = words, .payload = payload, .idempotent = idempotent, .trace = trace}));
    });
    ThrowIfError(ToStatus(stored.Get(0)));
    return MakeReply(stored.Get(0));
  }

  py::list CallMany(const Allocation& allocation, const Program& program,
                    const py::iterable& argument_lists, bool idempotent) {
    const uint32_t epoch = allocation.GetEpoch();
    std::vector<Word> words;
    size_t count = 0;
    for (const py::handle arguments : argument_lists) {
      AppendArguments(program, arguments, words);
      ++count;
    }
    const size_t width = program.argument_count();
    StoredCompletions stored(count);
    client::CapsuleJob job(
        allocation.GetId(), epoch, count,
        [&](Channel& channel, size_t index, uint64_t tag) {
          const Request request{.arguments = std::span(words).subspan(index * width, width),
                                .tag = tag,
                                .idempotent = idempotent};
          return CheckAccepted(channel.Submit(allocation, program, request));
        },
        [&stored](const Completion& completion) {
          stored.Store(completion);
          return absl::OkStatus();
        });
    blocking_.RunJob(job);
    py::list replies(count);
    for (size_t index = 0; index < count; ++index) replies[index] = MakeReply(stored.Get(index));
    return replies;
  }

  void Submit(const Allocation& allocation, const Program& program, const py::object& arguments,
              uint64_t tag, std::string_view payload, bool idempotent, bool expect_reply) {
    const uint32_t epoch = allocation.GetEpoch();
    std::vector<Word> words;
    AppendArguments(program, arguments, words);
    const auto lock = LockMutex(mutex_);
    if (free_indexes_.empty()) {
      free_indexes_.push_back(pending_.size());
      pending_.emplace_back();
    }
    const size_t index = free_indexes_.back();
    const client::EpochLimit limit(*channel_, epoch);
    ThrowIfError(CheckAccepted(
        channel_->Submit(allocation, program, {words, payload, index, idempotent, expect_reply})));
    free_indexes_.pop_back();
    pending_[index] = {tag, FindObject(allocation), FindObject(program)};
    waiters_.WakeThreads();
  }

  void Flush() {
    const auto lock = LockMutex(mutex_);
    RunWithoutGil([&] { channel_->Flush(); });
    waiters_.WakeThreads();
  }

  py::list Poll(double timeout) {
    py::list replies;
    WaitInSlices(timeout, [&](Duration slice) {
      auto lock = LockMutex(mutex_);
      const auto poll = [&] { return channel_->Poll(std::min(slice, kMaxLockedWait)); };
      if (const auto completions = RunWithoutGil(poll); !completions.empty()) {
        replies = TakeReplies(completions, std::move(lock));
        return true;
      }
      if (slice <= kMaxLockedWait) return false;
      const int descriptor = channel_->GetFileDescriptor();
      const TimePoint deadline = channel_->GetNextDeadline().value_or(TimePoint::max());
      lock.unlock();
      waiters_.WaitForInput(descriptor, std::min(slice - kMaxLockedWait, deadline - Clock::now()));
      return false;
    });
    return replies;
  }

  int GetFileDescriptor() {
    const auto lock = LockMutex(mutex_);
    return channel_->GetFileDescriptor();
  }
  size_t GetPendingCount() const { return pending_.size() - free_indexes_.size(); }

 private:
  // Keeps alive what a submitted capsule refers to.
  struct PendingCapsule {
    uint64_t tag = 0;
    py::object allocation;
    py::object program;
  };

  // Unlocks before it creates or releases a Python object, because either can run a finalizer that
  // uses this channel.
  py::list TakeReplies(std::span<const Completion> completions, std::unique_lock<OwnerMutex> lock) {
    StoredCompletions stored(completions.size());
    std::vector<PendingCapsule> capsules(completions.size());
    for (size_t index = 0; index < capsules.size(); ++index) {
      Completion completion = completions[index];
      free_indexes_.push_back(completion.tag);
      capsules[index] = std::exchange(pending_[completion.tag], {});
      completion.tag = index;
      stored.Store(completion);
    }
    lock.unlock();
    py::list replies;
    for (size_t index = 0; index < capsules.size(); ++index) {
      Completion completion = stored.Get(index);
      completion.tag = capsules[index].tag;
      replies.append(MakeReply(completion));
    }
    return replies;
  }

  BlockingChannel blocking_;
  // Guards channel_. The other members change only with both this and the GIL.
  OwnerMutex mutex_;
  const std::unique_ptr<Channel> channel_;
  InputWaiters waiters_;
  // Indexed by the tag in channel_.
  std::vector<PendingCapsule> pending_;
  std::vector<size_t> free_indexes_;
};

void StartCall(AsyncChannel& async_channel, py::object future, uint32_t epoch,
               const Allocation& allocation, const Program& program, const py::object& arguments,
               std::string payload, bool idempotent, bool trace) {
  std::vector<Word> words;
  AppendArguments(program, arguments, words);
  auto submit = [&allocation, &program, words = std::move(words), payload = std::move(payload),
                 idempotent, trace](Channel& channel, uint64_t tag) {
    return CheckAccepted(channel.Submit(
        allocation, program, {words, payload, tag, idempotent, /*expect_reply=*/true, trace}));
  };
  const auto parse = [](const Completion& completion) {
    ThrowIfError(ToStatus(completion));
    return MakeReply(completion);
  };
  async_channel.StartCapsule(std::move(future),
                             py::make_tuple(FindObject(allocation), FindObject(program)),
                             allocation, epoch, std::move(submit), parse);
}

}  // namespace

void BindChannel(py::module_& module) {
  module.def("_start_call", StartCall, "channel"_a, "future"_a, "epoch"_a, "allocation"_a,
             "program"_a, "arguments"_a, "payload"_a, "idempotent"_a, "trace"_a);
  py::class_<PythonChannel>(module, "Channel", "Sends capsules. Calls from threads take turns.")
      .def(py::init<double, uint32_t, double>(), py::kw_only(), "timeout"_a = 1.0,
           "max_batch"_a = ChannelOptions().max_batch, "max_fill_delay"_a = 0.0)
      .def("call", &PythonChannel::Call, "allocation"_a, "program"_a, "arguments"_a = py::tuple(),
           py::kw_only(), "payload"_a = py::bytes(), "idempotent"_a = false, "trace"_a = false,
           "Runs one capsule. Raises unless the switch or an endpoint replied.")
      .def("call_many", &PythonChannel::CallMany, "allocation"_a, "program"_a, "argument_lists"_a,
           py::kw_only(), "idempotent"_a = false,
           "Runs capsules in batches, in any order. Returns their replies in the order given, and "
           "does not raise for a failed one.")
      .def("submit", &PythonChannel::Submit, "allocation"_a, "program"_a,
           "arguments"_a = py::tuple(), py::kw_only(), "tag"_a = 0, "payload"_a = py::bytes(),
           "idempotent"_a = false, "expect_reply"_a = true,
           "Queues one capsule. `poll` returns its reply exactly once.")
      .def("flush", &PythonChannel::Flush, "Sends every partial batch.")
      .def("poll", &PythonChannel::Poll, "timeout"_a = 0.0,
           "Sends what is due, and waits up to `timeout` seconds for the first reply.")
      .def("fileno", &PythonChannel::GetFileDescriptor)
      .def_property_readonly("pending_count", &PythonChannel::GetPendingCount);
}

}  // namespace capsule::python
