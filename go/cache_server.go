package capsule

/*
#include <capsule/capsule.h>

typedef const char capsule_const_char;

extern void capsuleReadStore(uintptr_t, capsule_const_char*, size_t, capsule_store_result*);
extern void capsuleWriteStore(uintptr_t, capsule_const_char*, size_t, capsule_const_char*, size_t,
                              int64_t, capsule_store_result*);
extern bool capsuleFenceStore(uintptr_t);
extern void capsuleReleaseStore(uintptr_t);
*/
import "C"

import (
	"context"
	"fmt"
	"log"
	"runtime"
	"runtime/cgo"
	"runtime/debug"
	"strings"
	"time"
)

// Item is a value of a Store.
type Item struct {
	Value []byte
	// The value expires after TTL. 0: never. From Read, a negative TTL keeps it out of the switch.
	TTL time.Duration
}

// Store is the authoritative data of a cache. Its methods may be called concurrently. After an
// error, a write may still take effect at any later time. A panic is logged, and counts as an error.
type Store interface {
	Read(key string) (item Item, isFound bool, err error)
	// Write must fail for an item with a TTL if the store has no expiry.
	Write(key string, item Item) error
	Delete(key string) error
}

// FencingStore lets an origin cache again sooner after its predecessor has died; see docs/cache.md.
type FencingStore interface {
	Store
	// FenceEarlierOrigins reports that no write of an earlier origin can take effect any more.
	FenceEarlierOrigins() bool
}

// CacheServer runs the origins of caches.
type CacheServer struct {
	handle  *C.capsule_cache_server
	address string
	guard   closeGuard
	calls   callLimiter
}

// StartCacheServer listens on address, where port 0 selects a free port.
func StartCacheServer(address string) (*CacheServer, error) {
	var handle *C.capsule_cache_server
	if err := callWithString(address, func(text *C.char) *C.capsule_error {
		return C.capsule_cache_server_start(text, &handle)
	}); err != nil {
		return nil, err
	}
	return &CacheServer{handle: handle, calls: newServiceCallLimiter(),
		address: C.GoString(C.capsule_cache_server_get_address(handle))}, nil
}

// Address must be endpoint 0 of each cache.
func (s *CacheServer) Address() string { return s.address }

// Serve makes the server the only origin of allocation, and returns. It waits up to 5.6 s for an
// earlier origin.
func (s *CacheServer) Serve(ctx context.Context, allocation *Allocation, store Store) error {
	return s.calls.runBlocking(ctx, func() error {
		return s.guard.runIfOpen(func() error {
			defer runtime.KeepAlive(allocation)
			functions := C.capsule_store{
				context:               C.uintptr_t(cgo.NewHandle(store)),
				read:                  (*[0]byte)(C.capsuleReadStore),
				write:                 (*[0]byte)(C.capsuleWriteStore),
				fence_earlier_origins: (*[0]byte)(C.capsuleFenceStore),
				release:               (*[0]byte)(C.capsuleReleaseStore),
			}
			return takeError(C.capsule_cache_server_serve(s.handle, allocation.handle, &functions))
		})
	})
}

// Close lets a successor of each origin start at once. The first call waits for the stores, unless a
// store makes it.
func (s *CacheServer) Close() error {
	s.guard.closeOnce(func() { C.capsule_cache_server_destroy(s.handle) })
	return nil
}

func setStoreError(result *C.capsule_store_result, err error) {
	var texts cStrings
	defer texts.free()
	// Unlike err.Error, this survives a nil pointer inside err.
	message := fmt.Sprint(err)
	C.capsule_store_result_set_error(result, texts.add(strings.ReplaceAll(message, "\x00", " ")))
}

// callStore reports an error or a panic of call in result, which may be nil. The store runs on a
// thread of the library, where the program has no recover of its own.
func callStore(handle C.uintptr_t, result *C.capsule_store_result, call func(Store) error) {
	var err error
	// Before Go 1.21, recover returns nil for a panic with nil.
	hasReturned := false
	defer func() {
		if value := recover(); !hasReturned {
			log.Printf("capsule: panic in a Store: %v\n%s", value, debug.Stack())
			err = fmt.Errorf("the store panicked: %v", value)
		}
		if err != nil && result != nil {
			setStoreError(result, err)
		}
	}()
	err = call(cgo.Handle(handle).Value().(Store))
	hasReturned = true
}

//export capsuleReadStore
func capsuleReadStore(handle C.uintptr_t, key *C.capsule_const_char, keySize C.size_t,
	result *C.capsule_store_result) {
	callStore(handle, result, func(store Store) error {
		item, isFound, err := store.Read(C.GoStringN(key, C.int(keySize)))
		if err != nil || !isFound {
			return err
		}
		ttlMs := item.TTL.Milliseconds()
		if item.TTL == 0 {
			ttlMs = -1
		} else if item.TTL < 0 {
			ttlMs = 0
		}
		value, valueSize := getBytes(item.Value)
		C.capsule_store_result_set_value(result, value, valueSize, C.int64_t(ttlMs))
		return nil
	})
}

//export capsuleWriteStore
func capsuleWriteStore(handle C.uintptr_t, key *C.capsule_const_char, keySize C.size_t,
	value *C.capsule_const_char, valueSize C.size_t, ttlMs C.int64_t,
	result *C.capsule_store_result) {
	callStore(handle, result, func(store Store) error {
		keyText := C.GoStringN(key, C.int(keySize))
		if value == nil {
			return store.Delete(keyText)
		}
		ttl := time.Duration(ttlMs) * time.Millisecond
		return store.Write(keyText, Item{copyBytes(value, valueSize), ttl})
	})
}

//export capsuleFenceStore
func capsuleFenceStore(handle C.uintptr_t) (isFenced C.bool) {
	callStore(handle, nil, func(store Store) error {
		fencing, canFence := store.(FencingStore)
		isFenced = C.bool(canFence && fencing.FenceEarlierOrigins())
		return nil
	})
	return isFenced
}

//export capsuleReleaseStore
func capsuleReleaseStore(store C.uintptr_t) { cgo.Handle(store).Delete() }
