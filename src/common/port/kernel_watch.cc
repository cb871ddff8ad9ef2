#include "port/kernel_watch.h"

#include <sys/epoll.h>

#include <array>

#include "base/fork.h"
#include "base/thread_instance.h"

namespace capsule::port {
namespace {

// Static, because another thread may count an event of a socket that is being destroyed.
std::array<std::atomic<uint16_t>, 1024> event_counts;
std::atomic<uint32_t> watch_count = 0;
std::atomic<uint32_t> epoll_count = 0;

}  // namespace

std::shared_ptr<const FileDescriptor> KernelWatch::GetThreadEpoll() {
  struct ThreadEpoll {
    std::weak_ptr<const FileDescriptor> descriptor;
    ProcessOwner owner;
  };
  ThreadEpoll& epoll = ThreadInstance<ThreadEpoll>::GetObject();
  // A forked child gets an instance of its own, so that it takes none of its parent's events.
  auto descriptor = epoll.owner.IsInherited() ? nullptr : epoll.descriptor.lock();
  if (descriptor == nullptr || !descriptor->is_open()) {
    descriptor = std::make_shared<const FileDescriptor>(epoll_create1(EPOLL_CLOEXEC));
    epoll = {descriptor, {}};
    thread_state_.epoll_id = ++epoll_count;
  }
  return descriptor;
}

KernelWatch::KernelWatch() : event_count_(&event_counts[watch_count++ % event_counts.size()]) {}

void KernelWatch::Start(int descriptor) {
  epoll_ = GetThreadEpoll();
  start_count_ = *event_count_;
  epoll_event event{EPOLLIN | EPOLLONESHOT, {event_count_}};
  is_started_ = epoll_ctl(epoll_->get(), EPOLL_CTL_MOD, descriptor, &event) == 0 ||
                epoll_ctl(epoll_->get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
  epoll_id_ = thread_state_.epoll_id;
}

void KernelWatch::CountEvents() const {
  std::array<epoll_event, 64> events;
  const int count = epoll_wait(epoll_->get(), events.data(), events.size(), /*timeout=*/0);
  for (int index = 0; index < count; ++index) {
    ++*static_cast<std::atomic<uint16_t>*>(events[index].data.ptr);
  }
}

}  // namespace capsule::port
