package capsule

// #include <capsule/capsule.h>
import "C"

import (
	"runtime"
	"sync"
	"time"
)

// Policy says what happens to the rows of a table in a resize. docs/memory.md describes each.
type Policy int32

// The policies of a table.
const (
	PolicyDirect Policy = C.CAPSULE_POLICY_DIRECT
	PolicySketch Policy = C.CAPSULE_POLICY_SKETCH
	PolicyKeyed  Policy = C.CAPSULE_POLICY_KEYED
	PolicyOr     Policy = C.CAPSULE_POLICY_OR
	PolicySum    Policy = C.CAPSULE_POLICY_SUM
)

// Layout gives the tables of an allocation: Tables, CacheTables, HeavyHitterTables or
// LoadBalancerTables.
type Layout interface {
	setTables(spec *C.capsule_spec) error
}

// Table is arrays of equal row count. An ArrayCount of 0 means 1.
type Table struct {
	Name       string
	Policy     Policy
	RowCount   uint32
	ArrayCount uint32
}

// Tables is the layout for a tenant's own programs.
type Tables []Table

func (tables Tables) setTables(spec *C.capsule_spec) error {
	for _, table := range tables {
		if table.ArrayCount == 0 {
			table.ArrayCount = 1
		}
		if err := callWithString(table.Name, func(name *C.char) *C.capsule_error {
			return C.capsule_spec_add_table(spec, name, C.int32_t(table.Policy),
				C.uint32_t(table.RowCount), C.uint32_t(table.ArrayCount))
		}); err != nil {
			return err
		}
	}
	return nil
}

// Spec describes a new allocation. Only Layout is required.
type Spec struct {
	Name   string
	Layout Layout
	// Endpoints are the targets of the forward instruction, as "IPv4:port".
	Endpoints         []string
	AllowedRacks      []uint32
	AffinityGroup     string
	AntiAffinityGroup string
	// The allocation is deleted after TTL without a capsule or a change. 0: never.
	TTL time.Duration
	// ShardCount makes 1 to 64 such allocations on distinct switches. See OpenShards.
	ShardCount uint32
}

// toHandle returns a spec that the caller destroys, also after an error.
func (spec Spec) toHandle() (*C.capsule_spec, error) {
	var texts cStrings
	defer texts.free()
	handle := C.capsule_spec_create(texts.add(spec.Name))
	for _, address := range spec.Endpoints {
		C.capsule_spec_add_endpoint(handle, texts.add(address))
	}
	for _, rack := range spec.AllowedRacks {
		C.capsule_spec_add_allowed_rack(handle, C.uint32_t(rack))
	}
	C.capsule_spec_set_groups(handle, texts.add(spec.AffinityGroup),
		texts.add(spec.AntiAffinityGroup))
	C.capsule_spec_set_shard_count(handle, C.uint32_t(spec.ShardCount))
	ttl, err := toUnits("TTL", spec.TTL, time.Second)
	C.capsule_spec_set_ttl(handle, ttl)
	switch {
	case err != nil:
		return handle, err
	case texts.err != nil:
		return handle, texts.err
	case spec.Layout == nil:
		return handle, newError(ErrInvalidArgument, "Spec.Layout is nil")
	}
	return handle, spec.Layout.setTables(handle)
}

// Allocation is a handle that follows resizes and moves. After a loss, its capsules fail with
// ErrDataLoss until its own AdoptEpoch is called. Its Client reports its notices until it is closed
// or deleted.
type Allocation struct {
	handle *C.capsule_allocation
	// Nil until its Client has returned it.
	subscription *subscription
	closeOnce    sync.Once
}

func newAllocation(handle *C.capsule_allocation) *Allocation {
	allocation := &Allocation{handle: handle}
	runtime.SetFinalizer(allocation, func(a *Allocation) { C.capsule_allocation_destroy(a.handle) })
	return allocation
}

// Close lets the garbage collector release the handle. The probes and notices of the allocation end
// once every handle of it, and every service that was opened from one, has been released.
func (a *Allocation) Close() error {
	a.closeOnce.Do(a.subscription.removeHandle)
	return nil
}

func (a *Allocation) isDeleted() bool {
	defer runtime.KeepAlive(a)
	return bool(C.capsule_allocation_is_deleted(a.handle))
}

// ID identifies the allocation in notices and forwards.
func (a *Allocation) ID() uint64 {
	defer runtime.KeepAlive(a)
	return uint64(C.capsule_allocation_get_id(a.handle))
}

// Epoch returns the adopted epoch.
func (a *Allocation) Epoch() uint32 {
	defer runtime.KeepAlive(a)
	return uint32(C.capsule_allocation_get_epoch(a.handle))
}

// checkEpoch is for a call that was made in epoch, and may have waited for a thread since.
func (a *Allocation) checkEpoch(epoch uint32) error {
	if a.Epoch() != epoch {
		return newError(ErrDataLoss, "the call was made in epoch %d, which is lost", epoch)
	}
	return nil
}

// IsLost reports whether the adopted epoch is known to be lost.
func (a *Allocation) IsLost() bool {
	defer runtime.KeepAlive(a)
	return bool(C.capsule_allocation_is_lost(a.handle))
}

// AdoptEpoch accepts the empty contents of the epoch that a NoticeLost names.
func (a *Allocation) AdoptEpoch(epoch uint32) {
	defer runtime.KeepAlive(a)
	C.capsule_allocation_adopt_epoch(a.handle, C.uint32_t(epoch))
}

// SwitchID returns 0 while the allocation has no switch.
func (a *Allocation) SwitchID() uint32 {
	defer runtime.KeepAlive(a)
	return uint32(C.capsule_allocation_get_switch_id(a.handle))
}

// RowCounts returns one entry for each table.
func (a *Allocation) RowCounts() []uint32 {
	defer runtime.KeepAlive(a)
	counts := make([]uint32, C.capsule_allocation_get_row_counts(a.handle, nil, 0))
	C.capsule_allocation_get_row_counts(a.handle, (*C.uint32_t)(getPointer(counts)),
		C.size_t(len(counts)))
	return counts
}
