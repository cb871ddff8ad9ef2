package capsule

/*
#define _GNU_SOURCE
#include <poll.h>
#include <stdint.h>
#include <sys/eventfd.h>

static void wait_for_input(int descriptor, int event_descriptor, int64_t timeout_ns) {
  struct pollfd entries[] = {{descriptor, POLLIN, 0}, {event_descriptor, POLLIN, 0}};
  const struct timespec timeout = {timeout_ns / 1000000000, timeout_ns % 1000000000};
  eventfd_t count;
  if (ppoll(entries, 2, timeout_ns < 0 ? 0 : &timeout, 0) > 0 && entries[1].revents) {
    eventfd_read(event_descriptor, &count);
  }
}
*/
import "C"

import (
	"os"
	"sync"
	"syscall"
)

// mailbox passes work from any goroutine to the one thread that polls a channel or an endpoint.
// Work that arrives while that thread is busy forms a batch, and costs no system call.
type mailbox[T any] struct {
	mutex           sync.Mutex
	items           []T
	isWaiting       bool
	isClosed        bool
	eventDescriptor C.int
	// Closed when the polling thread has released everything.
	finished chan struct{}
}

func newMailbox[T any]() (*mailbox[T], error) {
	descriptor, err := C.eventfd(0, C.EFD_CLOEXEC|C.EFD_NONBLOCK)
	if descriptor < 0 {
		return nil, os.NewSyscallError("eventfd", err)
	}
	return &mailbox[T]{eventDescriptor: descriptor, finished: make(chan struct{})}, nil
}

func (m *mailbox[T]) postItem(item T) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return ErrClosed
	}
	m.items = append(m.items, item)
	m.wakeLocked()
	return nil
}

// closeAndWait returns after the polling thread's call of finish.
func (m *mailbox[T]) closeAndWait() {
	m.mutex.Lock()
	m.isClosed = true
	m.wakeLocked()
	m.mutex.Unlock()
	<-m.finished
}

func (m *mailbox[T]) wakeLocked() {
	if m.isWaiting {
		m.isWaiting = false
		C.eventfd_write(m.eventDescriptor, 1)
	}
}

// takeItems appends the posted items to items. No item follows once isClosed is true.
func (m *mailbox[T]) takeItems(items []T) (result []T, isClosed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	items = append(items, m.items...)
	m.items, m.isWaiting = nil, false
	return items, m.isClosed
}

// waitForWork returns when there is an item, descriptor is readable, or after timeoutNs, unless
// that is negative. It may return earlier.
func (m *mailbox[T]) waitForWork(descriptor C.int, timeoutNs C.int64_t) {
	m.mutex.Lock()
	isIdle := len(m.items) == 0 && !m.isClosed
	m.isWaiting = isIdle
	m.mutex.Unlock()
	if isIdle {
		C.wait_for_input(descriptor, m.eventDescriptor, timeoutNs)
	}
}

func (m *mailbox[T]) finish() {
	syscall.Close(int(m.eventDescriptor))
	close(m.finished)
}
