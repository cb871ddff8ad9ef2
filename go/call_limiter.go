package capsule

import (
	"context"
	"math"
	"time"
)

// A goroutine in a C call holds a thread, also after its context has ended, and Go aborts a program
// at 10,000 threads.
const (
	maxProcessCallCount = 4096
	maxLimiterCallCount = 256
	maxServiceCallCount = maxProcessCallCount / 2
	// As the default of ClientOptions.Timeout.
	defaultCallTimeout = 10 * time.Second
)

var processCallSlots = make(chan struct{}, maxProcessCallCount)

// callLimiter bounds the blocking C calls of one object, so that an outage of its fleet leaves
// threads for the other objects.
type callLimiter struct {
	slots chan struct{}
	// Limits the wait for a slot.
	timeout time.Duration
}

// A timeout of 0 selects the default.
func newCallLimiter(timeout time.Duration) callLimiter {
	if timeout == 0 {
		timeout = defaultCallTimeout
	}
	return callLimiter{make(chan struct{}, maxLimiterCallCount), timeout}
}

// newServiceCallLimiter is for calls that can take seconds on a healthy fleet, and have no timeout
// option. Only the context ends their wait for a slot.
func newServiceCallLimiter() callLimiter {
	return callLimiter{make(chan struct{}, maxServiceCallCount), math.MaxInt64}
}

// runBlocking returns the result of call, or the error of ctx if that ends first. The caller reads
// what call writes only after a success.
func (l callLimiter) runBlocking(ctx context.Context, call func() error) error {
	return l.runBlockingUntil(ctx, ctx, call)
}

// runBlockingUntil is runBlocking with another context for the time after call has started.
func (l callLimiter) runBlockingUntil(startContext, callContext context.Context,
	call func() error) error {
	if err := l.acquireSlots(startContext); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() {
		err := call()
		<-processCallSlots
		<-l.slots
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-callContext.Done():
		return callContext.Err()
	}
}

func (l callLimiter) acquireSlots(ctx context.Context) error {
	timer := time.NewTimer(l.timeout)
	defer timer.Stop()
	acquireSlot := func(slots chan struct{}) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		select {
		case slots <- struct{}{}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
			return newError(ErrUnavailable,
				"the call could not start within %v, because %d others were in progress", l.timeout,
				cap(slots))
		}
	}
	if err := acquireSlot(l.slots); err != nil {
		return err
	}
	err := acquireSlot(processCallSlots)
	if err != nil {
		<-l.slots
	}
	return err
}
