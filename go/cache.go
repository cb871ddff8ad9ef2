package capsule

// #include <capsule/capsule.h>
import "C"

import (
	"context"
	"runtime"
	"time"
)

// A larger value is written in parts.
const maxCapsuleValueBytes = 1024

// CacheTables is the layout of the largest cache within WordCount words. Lower limits on the keys
// and values give more rows. 0 selects the highest.
type CacheTables struct {
	WordCount            uint64
	KeyBytes, ValueBytes uint32
}

func (t CacheTables) setTables(spec *C.capsule_spec) error {
	return takeError(C.capsule_spec_set_cache_tables(spec, C.uint64_t(t.WordCount),
		C.uint32_t(t.KeyBytes), C.uint32_t(t.ValueBytes)))
}

// Cache is the client of a key cache. Reads and writes of one key are linearizable.
type Cache struct {
	// Only the channel's thread uses it.
	handle     *C.capsule_cache
	channel    *Channel
	allocation *Allocation
}

// CacheRead is the result of a Get.
type CacheRead struct {
	Value   []byte
	IsFound bool
	// IsHit means that the switch answered.
	IsHit bool
}

// OpenCache requires an allocation with CacheTables, whose endpoint 0 is its origin.
func (c *Channel) OpenCache(allocation *Allocation) (*Cache, error) {
	var handle *C.capsule_cache
	if err := takeError(C.capsule_cache_open(allocation.handle, &handle)); err != nil {
		return nil, err
	}
	cache := &Cache{handle, c, allocation}
	runtime.SetFinalizer(cache, func(c *Cache) { C.capsule_cache_destroy(c.handle) })
	return cache, nil
}

func (c *Cache) runOperation(ctx context.Context, kind operationKind, key string,
	submit func(key *C.char, keySize C.size_t, tag C.uint64_t) *C.capsule_error) (Reply, error) {
	data, size := getBytes([]byte(key))
	return c.channel.runOperationInQueue(ctx, queueKey{c.allocation, kind},
		func(tag C.uint64_t) *C.capsule_error {
			defer runtime.KeepAlive(c)
			return submit(data, size, tag)
		})
}

// Get reads key from the switch or, on a miss, from the origin.
func (c *Cache) Get(ctx context.Context, key string) (CacheRead, error) {
	reply, err := c.runOperation(ctx, cacheRead, key,
		func(key *C.char, keySize C.size_t, tag C.uint64_t) *C.capsule_error {
			return C.capsule_cache_submit_get(c.handle, c.channel.handle, key, keySize, tag)
		})
	if err != nil {
		return CacheRead{}, err
	}
	return CacheRead{reply.Payload, reply.Results[C.CAPSULE_CACHE_IS_FOUND] != 0,
		reply.Results[C.CAPSULE_CACHE_IS_HIT] != 0}, nil
}

// Put writes through the origin. The key expires after ttl, unless that is 0. After ErrAborted the
// write was not applied, and after any other failure of a capsule its outcome is unknown.
func (c *Cache) Put(ctx context.Context, key string, value []byte, ttl time.Duration) error {
	if ttl < 0 {
		return newError(ErrInvalidArgument, "ttl is %v; it must not be negative", ttl)
	}
	ttlMs := ttl.Milliseconds()
	if ttl%time.Millisecond != 0 {
		ttlMs++
	}
	kind := otherOperation
	if len(value) > maxCapsuleValueBytes {
		kind = largeCacheWrite
	}
	data, size := getBytes(cloneSlice(value))
	_, err := c.runOperation(ctx, kind, key,
		func(key *C.char, keySize C.size_t, tag C.uint64_t) *C.capsule_error {
			return C.capsule_cache_submit_put(c.handle, c.channel.handle, key, keySize, data, size,
				C.int64_t(ttlMs), tag)
		})
	return err
}

// Delete fails as Put does.
func (c *Cache) Delete(ctx context.Context, key string) error {
	_, err := c.runOperation(ctx, otherOperation, key,
		func(key *C.char, keySize C.size_t, tag C.uint64_t) *C.capsule_error {
			return C.capsule_cache_submit_delete(c.handle, c.channel.handle, key, keySize, tag)
		})
	return err
}

// Invalidate must follow each direct change of key in the store. Repeat it after an error.
func (c *Cache) Invalidate(ctx context.Context, key string) error {
	_, err := c.runOperation(ctx, otherOperation, key,
		func(key *C.char, keySize C.size_t, tag C.uint64_t) *C.capsule_error {
			return C.capsule_cache_submit_invalidate(c.handle, c.channel.handle, key, keySize, tag)
		})
	return err
}
