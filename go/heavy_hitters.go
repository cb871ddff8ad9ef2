package capsule

// #include <capsule/capsule.h>
import "C"

import (
	"context"
	"runtime"
	"unsafe"
)

// HeavyHitterTables is the layout of the largest heavy hitters within WordCount words.
type HeavyHitterTables struct {
	WordCount uint64
	// Depth is the number of counters for each key. The default is 3.
	Depth uint32
	// KeyBytes limits string keys. With 0 there are only integer keys.
	KeyBytes uint32
}

func (t HeavyHitterTables) setTables(spec *C.capsule_spec) error {
	return takeError(C.capsule_spec_set_heavy_hitters_tables(spec, C.uint64_t(t.WordCount),
		C.uint32_t(t.Depth), C.uint32_t(t.KeyBytes)))
}

// HeavyHitters counts keys. An estimate is never below the key's count since the last reset.
type HeavyHitters struct {
	handle     *C.capsule_heavy_hitters
	channel    *Channel
	allocation *Allocation
}

// KeyCount includes the add that returned it. Total is the exact sum of all weights.
type KeyCount struct {
	Estimate, Total uint64
}

// TopKey is an integer key, or a string key with its fingerprint as Key.
type TopKey struct {
	Key       uint64
	StringKey string
	IsString  bool
	Estimate  uint64
}

// Report has the counts at one point of the allocation's capsule order.
type Report struct {
	// TopKeys has the highest estimate first.
	TopKeys []TopKey
	Total   uint64
	// Without a key limit, a key whose count exceeds OmittedCountBound is listed.
	OmittedCountBound uint64
}

// OpenHeavyHitters requires an allocation with HeavyHitterTables.
func (c *Channel) OpenHeavyHitters(allocation *Allocation) (*HeavyHitters, error) {
	var handle *C.capsule_heavy_hitters
	if err := takeError(C.capsule_heavy_hitters_open(allocation.handle, &handle)); err != nil {
		return nil, err
	}
	hitters := &HeavyHitters{handle, c, allocation}
	runtime.SetFinalizer(hitters, func(h *HeavyHitters) { C.capsule_heavy_hitters_destroy(h.handle) })
	return hitters, nil
}

func (h *HeavyHitters) runAdd(ctx context.Context, submit submitFunction) (KeyCount, error) {
	reply, err := h.channel.runOperation(ctx, h.allocation, submit)
	if err != nil {
		return KeyCount{}, err
	}
	return KeyCount{reply.Results[C.CAPSULE_COUNT_ESTIMATE], reply.Results[C.CAPSULE_COUNT_TOTAL]}, nil
}

// Add counts key. Weight 0 only reads the estimate.
func (h *HeavyHitters) Add(ctx context.Context, key uint64, weight uint32) (KeyCount, error) {
	return h.runAdd(ctx, func(tag C.uint64_t) *C.capsule_error {
		defer runtime.KeepAlive(h)
		return C.capsule_heavy_hitters_submit_add(h.handle, h.channel.handle, C.uint64_t(key),
			C.uint32_t(weight), tag)
	})
}

// AddString is Add for a string key.
func (h *HeavyHitters) AddString(ctx context.Context, key string, weight uint32) (KeyCount, error) {
	data, size := getBytes([]byte(key))
	return h.runAdd(ctx, func(tag C.uint64_t) *C.capsule_error {
		defer runtime.KeepAlive(h)
		return C.capsule_heavy_hitters_submit_add_string(h.handle, h.channel.handle, data, size,
			C.uint32_t(weight), tag)
	})
}

// Read reports at most keyLimit keys. With reset, every add is counted either in this report or
// after it, and once started Read ignores ctx.
func (h *HeavyHitters) Read(ctx context.Context, client *Client, keyLimit uint,
	reset bool) (Report, error) {
	var report Report
	epoch := h.allocation.Epoch()
	read := func(*C.capsule_call_options) error {
		defer runtime.KeepAlive(h)
		if err := h.allocation.checkEpoch(epoch); err != nil {
			return err
		}
		var handle *C.capsule_report
		if err := takeError(C.capsule_heavy_hitters_read(h.handle, client.handle,
			C.size_t(keyLimit), C.bool(reset), &handle)); err != nil {
			return err
		}
		defer C.capsule_report_destroy(handle)
		report.Total = uint64(C.capsule_report_get_total(handle))
		report.OmittedCountBound = uint64(C.capsule_report_get_omitted_count_bound(handle))
		var first *C.capsule_top_key
		count := C.capsule_report_get_top_keys(handle, &first)
		for _, key := range unsafe.Slice(first, count) {
			report.TopKeys = append(report.TopKeys, TopKey{uint64(key.key),
				C.GoStringN(key.string_key, C.int(key.string_key_size)), key.string_key != nil,
				uint64(key.estimate)})
		}
		return nil
	}
	if err := client.callUntil(ctx, getReadContext(ctx, reset), nil, nil, read); err != nil {
		return Report{}, err
	}
	return report, nil
}
