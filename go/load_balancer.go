package capsule

// #include <capsule/capsule.h>
import "C"

import (
	"context"
	"runtime"
	"time"
)

// LoadBalancerTables is the layout of the largest load balancer within WordCount words.
type LoadBalancerTables struct {
	WordCount uint64
}

func (t LoadBalancerTables) setTables(spec *C.capsule_spec) error {
	return takeError(C.capsule_spec_set_load_balancer_tables(spec, C.uint64_t(t.WordCount)))
}

// PinState says how a packet's backend was chosen. docs/services.md describes each.
type PinState int32

// The states of a packet's flow.
const (
	PinPinned   PinState = C.CAPSULE_PIN_PINNED
	PinNew      PinState = C.CAPSULE_PIN_NEW
	PinUnpinned PinState = C.CAPSULE_PIN_UNPINNED
)

// Packet is what a backend receives, and what its client gets back.
type Packet struct {
	Flow    uint64
	Backend uint32
	State   PinState
	Payload []byte
}

// LoadBalancer forwards each packet to a weighted backend, and pins its flow to that backend.
type LoadBalancer struct {
	handle     *C.capsule_load_balancer
	channel    *Channel
	allocation *Allocation
}

// OpenLoadBalancer requires an allocation with LoadBalancerTables. An idleTimeout of 0 keeps the
// stored value.
func (c *Channel) OpenLoadBalancer(ctx context.Context, allocation *Allocation,
	idleTimeout time.Duration) (*LoadBalancer, error) {
	timeout, err := toUnits("idleTimeout", idleTimeout, time.Millisecond)
	if err != nil {
		return nil, err
	}
	balancer := &LoadBalancer{channel: c, allocation: allocation}
	runtime.SetFinalizer(balancer, func(b *LoadBalancer) { C.capsule_load_balancer_destroy(b.handle) })
	if err := c.calls.runBlocking(ctx, func() error {
		var handle *C.capsule_load_balancer
		err := takeError(C.capsule_load_balancer_open(allocation.handle, timeout, &handle))
		balancer.handle = handle
		return err
	}); err != nil {
		return nil, err
	}
	return balancer, nil
}

// SetBackend adds a backend or changes its weight. Weight 0 drains it. Repeat it after an error.
func (b *LoadBalancer) SetBackend(ctx context.Context, address string, weight uint32) error {
	return b.channel.calls.runBlocking(ctx, func() error {
		defer runtime.KeepAlive(b)
		return callWithString(address, func(text *C.char) *C.capsule_error {
			return C.capsule_load_balancer_set_backend(b.handle, text, C.uint32_t(weight))
		})
	})
}

// RemoveBackend unpins the flows of a backend. Repeat it after an error.
func (b *LoadBalancer) RemoveBackend(ctx context.Context, address string) error {
	return b.channel.calls.runBlocking(ctx, func() error {
		defer runtime.KeepAlive(b)
		return callWithString(address, func(text *C.char) *C.capsule_error {
			return C.capsule_load_balancer_remove_backend(b.handle, text)
		})
	})
}

// Route sends payload to the backend of flow, and returns the backend's reply.
func (b *LoadBalancer) Route(ctx context.Context, flow uint64, payload []byte) (Packet, error) {
	data, size := getBytes(cloneSlice(payload))
	reply, err := b.channel.runOperation(ctx, b.allocation, func(tag C.uint64_t) *C.capsule_error {
		defer runtime.KeepAlive(b)
		return C.capsule_load_balancer_submit_packet(b.handle, b.channel.handle, C.uint64_t(flow),
			data, size, tag)
	})
	if err != nil {
		return Packet{}, err
	}
	return Packet{flow, uint32(reply.Results[C.CAPSULE_PACKET_BACKEND]),
		PinState(reply.Results[C.CAPSULE_PACKET_PIN_STATE]), reply.Payload}, nil
}

// ParsePacket is for a backend. isPacket is false for a forward of another program.
func (f *Forward) ParsePacket() (packet Packet, isPacket bool) {
	return Packet{uint64(f.packet.flow), uint32(f.packet.backend), PinState(f.packet.pin_state),
		f.Payload}, f.isPacket
}

// ReplyToPacket answers the client's Route with payload.
func (f *Forward) ReplyToPacket(payload []byte) error {
	if !f.isPacket {
		return newError(ErrFailedPrecondition, "the forward is not from a load balancer")
	}
	packet := f.packet
	data, size := getBytes(cloneSlice(payload))
	return f.postReply(Reply{Payload: payload}, func(target *C.capsule_reply_target) *C.capsule_error {
		return C.capsule_load_balancer_reply(f.endpoint.handle, target, &packet, data, size)
	})
}
