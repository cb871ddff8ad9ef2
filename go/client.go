package capsule

// #include <capsule/capsule.h>
import "C"

import (
	"context"
	"runtime"
	"time"
)

// How late WaitForNotice sees the end of its context, and how long it delays Close.
const noticePollTimeoutMs = 20

// ClientOptions has defaults for all fields.
type ClientOptions struct {
	// Empty: $CAPSULE_PROFILE, else ./.capsule/profile.toml.
	ProfilePath string
	// Timeout limits each call with its retries. The default is 10 s.
	Timeout time.Duration
}

// CallOption modifies one call of a Client.
type CallOption func(*callOptions)

type callOptions struct {
	requestID, tenant string
	queueTimeout      time.Duration
}

// WithRequestID takes an ID from FetchRequestID. A repeat with it returns the first result.
func WithRequestID(id string) CallOption { return func(o *callOptions) { o.requestID = id } }

// WithTenant names the tenant of a create or find call with an operator credential.
func WithTenant(name string) CallOption { return func(o *callOptions) { o.tenant = name } }

// WithQueueTimeout lets a create or resize call wait for memory.
func WithQueueTimeout(timeout time.Duration) CallOption {
	return func(o *callOptions) { o.queueTimeout = timeout }
}

// Client calls the allocators.
type Client struct {
	handle        *C.capsule_client
	guard         closeGuard
	subscriptions subscriptions
	// Calls that may wait for memory have their own limit, or they would delay those that free it.
	calls, queuedCalls callLimiter
	// Has an element while a goroutine waits for a notice in C.
	noticeSlot chan struct{}
}

// Connect reads the profile. Connections are made on demand.
func Connect(options ClientOptions) (*Client, error) {
	timeout, err := toUnits("Timeout", options.Timeout, time.Millisecond)
	if err != nil {
		return nil, err
	}
	client := &Client{calls: newCallLimiter(options.Timeout),
		queuedCalls: newCallLimiter(options.Timeout), noticeSlot: make(chan struct{}, 1)}
	if err := callWithString(options.ProfilePath, func(path *C.char) *C.capsule_error {
		return C.capsule_client_connect(path, timeout, &client.handle)
	}); err != nil {
		return nil, err
	}
	return client, nil
}

// Close refuses new calls and ends WaitForNotice. It waits for the other calls in progress, including
// those whose context has ended. Allocations stay usable but receive no more updates.
func (c *Client) Close() error {
	c.guard.closeOnce(func() { C.capsule_client_destroy(c.handle) })
	c.subscriptions.removeAll()
	return nil
}

// call runs a C function that uses the client and allocation, which may be nil.
func (c *Client) call(ctx context.Context, allocation *Allocation, options []CallOption,
	function func(*C.capsule_call_options) error) error {
	return c.callUntil(ctx, ctx, allocation, options, function)
}

// callUntil is call with another context for the time after function has started.
func (c *Client) callUntil(startContext, callContext context.Context, allocation *Allocation,
	options []CallOption, function func(*C.capsule_call_options) error) error {
	var values callOptions
	for _, option := range options {
		option(&values)
	}
	queueTimeout, err := toUnits("the queue timeout", values.queueTimeout, time.Millisecond)
	if err != nil {
		return err
	}
	limiter := c.calls
	if values.queueTimeout > 0 {
		limiter = c.queuedCalls
		limiter.timeout += values.queueTimeout
	}
	return limiter.runBlockingUntil(startContext, callContext, func() error {
		defer runtime.KeepAlive(allocation)
		var texts cStrings
		defer texts.free()
		converted := C.capsule_call_options{request_id: texts.add(values.requestID),
			tenant: texts.add(values.tenant), queue_timeout_ms: queueTimeout}
		if texts.err != nil {
			return texts.err
		}
		return c.guard.runIfOpen(func() error { return function(&converted) })
	})
}

// FetchRequestID returns a new ID for WithRequestID.
func (c *Client) FetchRequestID(ctx context.Context) (string, error) {
	var id [C.CAPSULE_REQUEST_ID_SIZE]C.char
	if err := c.call(ctx, nil, nil, func(*C.capsule_call_options) error {
		return takeError(C.capsule_client_fetch_request_id(c.handle, &id[0]))
	}); err != nil {
		return "", err
	}
	return C.GoString(&id[0]), nil
}

func (c *Client) openAllocation(ctx context.Context, options []CallOption,
	open func(*C.capsule_call_options, **C.capsule_allocation) error) (*Allocation, error) {
	var allocation *Allocation
	if err := c.call(ctx, nil, options, func(options *C.capsule_call_options) error {
		var handle *C.capsule_allocation
		err := open(options, &handle)
		if err == nil {
			allocation = newAllocation(handle)
		}
		return err
	}); err != nil {
		return nil, err
	}
	c.subscriptions.addHandle(allocation)
	return allocation, nil
}

// CreateAllocation returns once a switch serves the allocation.
func (c *Client) CreateAllocation(ctx context.Context, spec Spec,
	options ...CallOption) (*Allocation, error) {
	// The call can outlast this method, and with it the caller's slices.
	handle, err := spec.toHandle()
	owner := &struct{ handle *C.capsule_spec }{handle}
	runtime.SetFinalizer(owner, func(o *struct{ handle *C.capsule_spec }) {
		C.capsule_spec_destroy(o.handle)
	})
	if err != nil {
		return nil, err
	}
	return c.openAllocation(ctx, options,
		func(options *C.capsule_call_options, result **C.capsule_allocation) error {
			defer runtime.KeepAlive(owner)
			return takeError(C.capsule_client_create_allocation(c.handle, handle, options, result))
		})
}

// FindAllocation opens an allocation by its name, or by its ID as the command line prints it.
func (c *Client) FindAllocation(ctx context.Context, reference string,
	options ...CallOption) (*Allocation, error) {
	return c.openAllocation(ctx, options,
		func(options *C.capsule_call_options, result **C.capsule_allocation) error {
			return callWithString(reference, func(text *C.char) *C.capsule_error {
				return C.capsule_client_find_allocation(c.handle, text, options, result)
			})
		})
}

// ResizeAllocation takes one row count for each table.
func (c *Client) ResizeAllocation(ctx context.Context, allocation *Allocation, rowCounts []uint32,
	options ...CallOption) error {
	counts := cloneSlice(rowCounts)
	return c.call(ctx, allocation, options, func(options *C.capsule_call_options) error {
		return takeError(C.capsule_client_resize_allocation(c.handle, allocation.handle,
			(*C.uint32_t)(getPointer(counts)), C.size_t(len(counts)), options))
	})
}

// ResizeService resizes a cache, load balancer or heavy hitters to at most wordCount words.
func (c *Client) ResizeService(ctx context.Context, allocation *Allocation, wordCount uint64,
	options ...CallOption) error {
	return c.call(ctx, allocation, options, func(options *C.capsule_call_options) error {
		return takeError(C.capsule_client_resize_service(c.handle, allocation.handle,
			C.uint64_t(wordCount), options))
	})
}

// MoveAllocation lets the allocator choose the destination if switchID is 0.
func (c *Client) MoveAllocation(ctx context.Context, allocation *Allocation, switchID uint32,
	options ...CallOption) error {
	return c.call(ctx, allocation, options, func(options *C.capsule_call_options) error {
		return takeError(C.capsule_client_move_allocation(c.handle, allocation.handle,
			C.uint32_t(switchID), options))
	})
}

// SetEndpoints replaces Spec.Endpoints. An address that stays must keep its index.
func (c *Client) SetEndpoints(ctx context.Context, allocation *Allocation, addresses []string,
	options ...CallOption) error {
	addresses = cloneSlice(addresses)
	return c.call(ctx, allocation, options, func(options *C.capsule_call_options) error {
		var texts cStrings
		defer texts.free()
		for _, address := range addresses {
			texts.add(address)
		}
		if texts.err != nil {
			return texts.err
		}
		return takeError(C.capsule_client_set_endpoints(c.handle, allocation.handle,
			(**C.char)(getPointer(texts.pointers)), C.size_t(len(addresses)), options))
	})
}

// DeleteAllocation frees the memory.
func (c *Client) DeleteAllocation(ctx context.Context, allocation *Allocation,
	options ...CallOption) error {
	return c.call(ctx, allocation, options, func(options *C.capsule_call_options) error {
		return takeError(C.capsule_client_delete_allocation(c.handle, allocation.handle, options))
	})
}

// getReadContext keeps a read that clears from being abandoned, which would lose its result.
func getReadContext(ctx context.Context, clears bool) context.Context {
	if clears {
		return context.Background()
	}
	return ctx
}

// TakeSnapshot returns every array at one point of the allocation's capsule order. With clear, it
// zeroes them in the same step, and once started it ignores ctx.
func (c *Client) TakeSnapshot(ctx context.Context, allocation *Allocation, clear bool,
	options ...CallOption) ([][]uint64, error) {
	var arrays [][]uint64
	epoch := allocation.Epoch()
	read := func(options *C.capsule_call_options) error {
		if err := allocation.checkEpoch(epoch); err != nil {
			return err
		}
		var snapshot *C.capsule_snapshot
		if err := takeError(C.capsule_client_take_snapshot(c.handle, allocation.handle,
			C.bool(clear), options, &snapshot)); err != nil {
			return err
		}
		defer C.capsule_snapshot_destroy(snapshot)
		for {
			var words *C.uint64_t
			count := C.capsule_snapshot_get_array(snapshot, C.size_t(len(arrays)), &words)
			if count == 0 {
				return nil
			}
			arrays = append(arrays, copyWords(words, count))
		}
	}
	if err := c.callUntil(ctx, getReadContext(ctx, clear), allocation, options, read); err != nil {
		return nil, err
	}
	return arrays, nil
}

// NoticeKind says what happened to an allocation.
type NoticeKind int32

// The kinds of notice. docs/client.md describes them.
const (
	NoticeLost        NoticeKind = C.CAPSULE_NOTICE_LOST
	NoticeUnreachable NoticeKind = C.CAPSULE_NOTICE_UNREACHABLE
	NoticeReachable   NoticeKind = C.CAPSULE_NOTICE_REACHABLE
	NoticeDeleted     NoticeKind = C.CAPSULE_NOTICE_DELETED
)

// Notice is about an allocation that the client has open.
type Notice struct {
	Kind         NoticeKind
	AllocationID uint64
	// Epoch is the new one for NoticeLost, and otherwise the current one.
	Epoch  uint32
	Reason string
}

// WaitForNotice takes the oldest notice. The end of ctx loses none.
func (c *Client) WaitForNotice(ctx context.Context) (Notice, error) {
	select {
	case c.noticeSlot <- struct{}{}:
		defer func() { <-c.noticeSlot }()
	case <-ctx.Done():
		return Notice{}, ctx.Err()
	}
	var notice C.capsule_notice
	for hasNotice := false; !hasNotice; {
		if err := c.guard.runIfOpen(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			hasNotice = bool(C.capsule_client_wait_for_notice(c.handle, noticePollTimeoutMs, &notice))
			return nil
		}); err != nil {
			return Notice{}, err
		}
	}
	return Notice{NoticeKind(notice.kind), uint64(notice.allocation_id), uint32(notice.epoch),
		C.GoString(&notice.reason[0])}, nil
}
