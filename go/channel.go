package capsule

// #include <capsule/capsule.h>
import "C"

import (
	"context"
	"errors"
	"runtime"
	"time"
	"unsafe"
)

// Bounds the wait of an operation that a full channel has refused.
const resubmitIntervalNs = C.int64_t(time.Millisecond)

// ChannelOptions has defaults for all fields.
type ChannelOptions struct {
	// Timeout limits the wait for one reply. The default is 1 s.
	Timeout time.Duration
}

// Request is the data of one capsule.
type Request struct {
	Arguments []uint64
	// The switch passes Payload to the endpoint of a forward.
	Payload []byte
	// An Idempotent capsule is executed again if its reply cannot be recovered.
	Idempotent bool
	// NoReply is for a capsule that ends in a drop, or in a forward that no endpoint answers.
	NoReply bool
}

// Reply is the answer of a switch or an endpoint.
type Reply struct {
	Results []uint64
	Payload []byte
}

type submitFunction func(tag C.uint64_t) *C.capsule_error

// operationKind separates the operations that a channel can refuse while it takes others.
type operationKind uint8

const (
	otherOperation operationKind = iota
	cacheRead
	largeCacheWrite
)

// queueKey names the operations that wait once the channel has refused one of them.
type queueKey struct {
	allocation *Allocation
	kind       operationKind
}

type operation struct {
	ctx context.Context
	queueKey
	// The adopted one when the operation was called.
	epoch  uint32
	submit submitFunction
	// The rest is set before done is closed.
	reply Reply
	err   error
	done  chan struct{}
}

func (o *operation) complete(err error) {
	o.err = err
	close(o.done)
}

// Channel sends the capsules of any number of goroutines in batches, on a thread of its own. A call
// waits while the path to its switch is congested.
type Channel struct {
	mailbox *mailbox[*operation]
	// Those of its load balancers.
	calls callLimiter
	// The rest belongs to the polling thread.
	handle  *C.capsule_channel
	pending map[C.uint64_t]*operation
	lastTag C.uint64_t
	// The last argument of capsule_channel_set_epoch_limit.
	epochLimit uint32
}

// OpenChannel opens a channel, which the caller must close.
func OpenChannel(options ChannelOptions) (*Channel, error) {
	timeout, err := toUnits("Timeout", options.Timeout, time.Millisecond)
	if err != nil {
		return nil, err
	}
	channel := &Channel{calls: newServiceCallLimiter(), pending: map[C.uint64_t]*operation{}}
	if channel.mailbox, err = newMailbox[*operation](); err != nil {
		return nil, err
	}
	var handle *C.capsule_channel
	if err := takeError(C.capsule_channel_open(timeout, &handle)); err != nil {
		channel.mailbox.finish()
		return nil, err
	}
	channel.handle = handle
	go channel.runLoop()
	return channel, nil
}

// Close fails the calls in progress with ErrClosed. Their capsules may have executed.
func (c *Channel) Close() error {
	c.mailbox.closeAndWait()
	return nil
}

// Call executes program on allocation, at most once unless the request is idempotent. Like every
// operation, it runs in the epoch that allocation has when it is called, or fails with ErrDataLoss.
func (c *Channel) Call(ctx context.Context, allocation *Allocation, program *Program,
	request Request) (Reply, error) {
	arguments, argumentCount := getWords(cloneSlice(request.Arguments))
	payload, payloadSize := getBytes(cloneSlice(request.Payload))
	var flags C.uint32_t
	if request.Idempotent {
		flags |= C.CAPSULE_IDEMPOTENT
	}
	if request.NoReply {
		flags |= C.CAPSULE_NO_REPLY
	}
	return c.runOperation(ctx, allocation, func(tag C.uint64_t) *C.capsule_error {
		defer runtime.KeepAlive(program)
		return C.capsule_channel_submit(c.handle, allocation.handle, program.handle, arguments,
			argumentCount, payload, payloadSize, flags, tag)
	})
}

// runOperation calls submit on the polling thread, possibly after this method has returned.
func (c *Channel) runOperation(ctx context.Context, allocation *Allocation,
	submit submitFunction) (Reply, error) {
	return c.runOperationInQueue(ctx, queueKey{allocation, otherOperation}, submit)
}

func (c *Channel) runOperationInQueue(ctx context.Context, key queueKey,
	submit submitFunction) (Reply, error) {
	entry := &operation{ctx: ctx, queueKey: key, epoch: key.allocation.Epoch(), submit: submit,
		done: make(chan struct{})}
	if err := c.mailbox.postItem(entry); err != nil {
		return Reply{}, err
	}
	select {
	case <-entry.done:
		return entry.reply, entry.err
	case <-ctx.Done():
		return Reply{}, ctx.Err()
	}
}

func (c *Channel) runLoop() {
	runtime.LockOSThread()
	defer c.mailbox.finish()
	descriptor := C.capsule_channel_get_file_descriptor(c.handle)
	var backlog []*operation
	for {
		var isClosed bool
		if backlog, isClosed = c.mailbox.takeItems(backlog); isClosed {
			break
		}
		backlog = c.submitOperations(backlog)
		if c.deliverCompletions() > 0 {
			continue
		}
		timeoutNs := C.capsule_channel_get_poll_timeout_ns(c.handle)
		if len(backlog) > 0 && (timeoutNs < 0 || timeoutNs > resubmitIntervalNs) {
			timeoutNs = resubmitIntervalNs
		}
		c.mailbox.waitForWork(descriptor, timeoutNs)
	}
	C.capsule_channel_destroy(c.handle)
	for _, entry := range c.pending {
		backlog = append(backlog, entry)
	}
	for _, entry := range backlog {
		entry.complete(ErrClosed)
	}
}

// submitOperations returns those for which the channel has no room. A congested switch delays no
// operation of another.
func (c *Channel) submitOperations(operations []*operation) (refused []*operation) {
	congested := map[queueKey]bool{}
	for _, entry := range operations {
		err := entry.ctx.Err()
		if err == nil && congested[entry.queueKey] {
			refused = append(refused, entry)
			continue
		}
		c.lastTag++
		if entry.epoch != c.epochLimit {
			c.epochLimit = entry.epoch
			C.capsule_channel_set_epoch_limit(c.handle, C.uint32_t(entry.epoch))
		}
		if err == nil {
			err = takeError(entry.submit(c.lastTag))
		}
		switch {
		case err == nil:
			c.pending[c.lastTag] = entry
		case errors.Is(err, ErrResourceExhausted):
			congested[entry.queueKey] = true
			refused = append(refused, entry)
		default:
			entry.complete(err)
		}
	}
	return refused
}

func (c *Channel) deliverCompletions() int {
	var first *C.capsule_completion
	count := C.capsule_channel_poll(c.handle, 0, &first)
	for _, completion := range unsafe.Slice(first, count) {
		entry := c.pending[completion.tag]
		delete(c.pending, completion.tag)
		if completion.error != nil {
			err := copyError(completion.error)
			err.Outcome = C.GoString(completion.outcome)
			entry.complete(err)
			continue
		}
		entry.reply = Reply{copyWords(completion.results, completion.result_count),
			copyBytes(completion.payload, completion.payload_size)}
		entry.complete(nil)
	}
	return int(count)
}
