package capsule

// #include <capsule/capsule.h>
import "C"

import (
	"context"
	"encoding/binary"
	"unsafe"
)

// Sharded has one allocation or service for each shard, in the order of OpenShards.
// docs/shards.md has an example.
type Sharded[Shard any] []Shard

// ShardOf returns the shard of a key.
func (shards Sharded[Shard]) ShardOf(key string) Shard {
	return shards[getShardIndex([]byte(key), len(shards))]
}

// ShardOfInteger returns the shard of an integer key.
func (shards Sharded[Shard]) ShardOfInteger(key uint64) Shard {
	return shards[getShardIndex(binary.LittleEndian.AppendUint64(nil, key), len(shards))]
}

func getShardIndex(key []byte, shardCount int) C.uint32_t {
	return C.capsule_get_shard_index(unsafe.Pointer(getPointer(key)), C.size_t(len(key)),
		C.uint32_t(shardCount))
}

// OpenShards opens every shard of the set of allocation. One that is not sharded is its only shard.
// The handle of its own shard adopts epochs together with allocation.
func (c *Client) OpenShards(ctx context.Context, allocation *Allocation) (Sharded[*Allocation], error) {
	var shards Sharded[*Allocation]
	if err := c.call(ctx, allocation, nil, func(*C.capsule_call_options) error {
		var handles [C.CAPSULE_MAX_SHARD_COUNT]*C.capsule_allocation
		var count C.uint32_t
		err := takeError(C.capsule_client_open_shards(c.handle, allocation.handle, &handles[0], &count))
		for _, handle := range handles[:count] {
			shards = append(shards, newAllocation(handle))
		}
		return err
	}); err != nil {
		return nil, err
	}
	for _, shard := range shards {
		c.subscriptions.addHandle(shard)
	}
	return shards, nil
}
