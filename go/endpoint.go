package capsule

// #include <capsule/capsule.h>
import "C"

import (
	"runtime"
	"unsafe"
)

// Forward is a capsule that a switch passed to an endpoint.
type Forward struct {
	AllocationID uint64
	// Arguments are as the client sent them, and Words the results that the program forwarded.
	Arguments, Words []uint64
	Payload          []byte

	endpoint *Endpoint
	target   C.capsule_reply_target
	packet   C.capsule_packet
	isPacket bool
}

func (e *Endpoint) copyForward(forward *C.capsule_forward) *Forward {
	var packet C.capsule_packet
	isPacket := C.capsule_load_balancer_parse_forward(forward, &packet)
	return &Forward{
		AllocationID: uint64(forward.allocation_id),
		Arguments:    copyWords(forward.arguments, forward.argument_count),
		Words:        copyWords(forward.words, forward.word_count),
		Payload:      copyBytes(forward.payload, forward.payload_size),
		endpoint:     e,
		target:       forward.target,
		packet:       packet,
		isPacket:     bool(isPacket),
	}
}

// Reply answers the client. Any goroutine may call it, at any later time.
func (f *Forward) Reply(reply Reply) error {
	results, resultCount := getWords(cloneSlice(reply.Results))
	payload, payloadSize := getBytes(cloneSlice(reply.Payload))
	return f.postReply(reply, func(target *C.capsule_reply_target) *C.capsule_error {
		return C.capsule_endpoint_reply(f.endpoint.handle, target, results, resultCount, payload,
			payloadSize)
	})
}

func (f *Forward) postReply(reply Reply, send func(*C.capsule_reply_target) *C.capsule_error) error {
	if len(reply.Results) > C.CAPSULE_MAX_RESULT_WORDS ||
		len(reply.Payload) > C.CAPSULE_MAX_PAYLOAD_BYTES {
		return newError(ErrInvalidArgument,
			"the reply has %d results and %d payload bytes; the limits are %d and %d",
			len(reply.Results), len(reply.Payload), C.CAPSULE_MAX_RESULT_WORDS,
			C.CAPSULE_MAX_PAYLOAD_BYTES)
	}
	target := f.target
	return f.endpoint.mailbox.postItem(func() { C.capsule_error_destroy(send(&target)) })
}

// Endpoint receives forwards, each at most once, on a thread of its own.
type Endpoint struct {
	handle  *C.capsule_endpoint
	address string
	mailbox *mailbox[func()]
	guard   closeGuard
}

// OpenEndpoint listens on address, where port 0 selects a free port. It calls handler for one
// forward at a time, so slow work belongs in another goroutine. The handler must not call Close.
func OpenEndpoint(address string, handler func(*Forward)) (*Endpoint, error) {
	replies, err := newMailbox[func()]()
	if err != nil {
		return nil, err
	}
	var handle *C.capsule_endpoint
	if err := callWithString(address, func(text *C.char) *C.capsule_error {
		return C.capsule_endpoint_open(text, &handle)
	}); err != nil {
		replies.finish()
		return nil, err
	}
	endpoint := &Endpoint{handle: handle, mailbox: replies,
		address: C.GoString(C.capsule_endpoint_get_address(handle))}
	go endpoint.runLoop(handler)
	return endpoint, nil
}

// Address is the entry for Spec.Endpoints.
func (e *Endpoint) Address() string { return e.address }

// Accept delivers the forwards of allocation until Remove.
func (e *Endpoint) Accept(allocation *Allocation) error {
	defer runtime.KeepAlive(allocation)
	return e.guard.runIfOpen(func() error {
		return takeError(C.capsule_endpoint_accept(e.handle, allocation.handle))
	})
}

// Remove drops the further forwards of an allocation.
func (e *Endpoint) Remove(allocationID uint64) error {
	return e.guard.runIfOpen(func() error {
		C.capsule_endpoint_remove(e.handle, C.uint64_t(allocationID))
		return nil
	})
}

// Close sends the queued replies, and returns after the handler's last call.
func (e *Endpoint) Close() error {
	e.mailbox.closeAndWait()
	return nil
}

func (e *Endpoint) runLoop(handler func(*Forward)) {
	runtime.LockOSThread()
	defer e.mailbox.finish()
	defer e.guard.closeOnce(func() { C.capsule_endpoint_destroy(e.handle) })
	descriptor := C.capsule_endpoint_get_file_descriptor(e.handle)
	for {
		replies, isClosed := e.mailbox.takeItems(nil)
		for _, sendReply := range replies {
			sendReply()
		}
		var first *C.capsule_forward
		count := C.capsule_endpoint_poll(e.handle, 0, &first)
		if isClosed {
			return
		}
		forwards := unsafe.Slice(first, count)
		for index := range forwards {
			handler(e.copyForward(&forwards[index]))
		}
		if count == 0 {
			e.mailbox.waitForWork(descriptor, -1)
		}
	}
}
