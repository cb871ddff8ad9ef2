// These tests need a running cluster: tests/c_api/test_bindings.py starts one.
package capsule_test

import (
	"bytes"
	"capsule"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
)

var background = context.Background()

const counterSource = `
	.array counts
	.argument index, amount
	.result total
	add_fetch total, counts[index], amount
`

const forwardSource = `
	.array counts
	.argument index
	.result total
	add_fetch total, counts[index], 1
	forward 0
`

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func expectEqual(t testing.TB, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %v, expected %v", actual, expected)
	}
}

func expectError(t testing.TB, actual, expected error, text string) {
	t.Helper()
	if !errors.Is(actual, expected) || !strings.Contains(actual.Error(), text) {
		t.Errorf("got the error %v, expected %v with %q", actual, expected, text)
	}
}

func connect(t testing.TB) (*capsule.Client, *capsule.Channel) {
	client := requireValue(capsule.Connect(capsule.ClientOptions{Timeout: time.Minute}))
	channel := requireValue(capsule.OpenChannel(capsule.ChannelOptions{Timeout: 30 * time.Second}))
	t.Cleanup(func() {
		channel.Close()
		client.Close()
	})
	return client, channel
}

func createCounters(client *capsule.Client, name string, endpoints ...string) *capsule.Allocation {
	return requireValue(client.CreateAllocation(background,
		capsule.Spec{Name: name, Layout: capsule.Tables{{RowCount: 64}}, Endpoints: endpoints}))
}

func makeRequest(arguments ...uint64) capsule.Request {
	return capsule.Request{Arguments: arguments}
}

func runConcurrently(count int, function func(index int)) {
	var group sync.WaitGroup
	for index := 0; index < count; index++ {
		group.Add(1)
		go func(index int) {
			defer group.Done()
			function(index)
		}(index)
	}
	group.Wait()
}

func TestConcurrentCallsExecuteOnceAcrossResizesAndMoves(t *testing.T) {
	client, channel := connect(t)
	allocation, program := createCounters(client, "shared"), requireValue(capsule.Assemble(counterSource))
	const goroutineCount, callCount = 64, 300
	runConcurrently(goroutineCount+1, func(index int) {
		if index == goroutineCount {
			requireSuccess(client.ResizeAllocation(background, allocation, []uint32{4096}))
			runtime.GC()
			requireSuccess(client.MoveAllocation(background, allocation, 0))
			return
		}
		for count := uint64(1); count <= callCount; count++ {
			reply := requireValue(channel.Call(background, allocation, program, makeRequest(uint64(index), 1)))
			expectEqual(t, reply.Results, []uint64{count})
		}
	})
	found := requireValue(client.FindAllocation(background, "shared"))
	expectEqual(t, found.ID(), allocation.ID())
	expectEqual(t, found.RowCounts(), []uint32{4096})
	expectEqual(t, requireValue(client.TakeSnapshot(background, found, true))[0][63], uint64(callCount))
	expectEqual(t, requireValue(client.TakeSnapshot(background, found, false))[0][63], uint64(0))
}

func TestRequestIDReturnsTheFirstResult(t *testing.T) {
	client, _ := connect(t)
	option := capsule.WithRequestID(requireValue(client.FetchRequestID(background)))
	spec := capsule.Spec{Layout: capsule.Tables{{RowCount: 1}}}
	first := requireValue(client.CreateAllocation(background, spec, option))
	expectEqual(t, requireValue(client.CreateAllocation(background, spec, option)).ID(), first.ID())
}

func TestErrorsHaveCodesAndMessages(t *testing.T) {
	client, channel := connect(t)
	_, err := capsule.Assemble("\nexplode")
	expectError(t, err, capsule.ErrInvalidArgument, "line 2")
	_, err = client.FindAllocation(background, "missing")
	expectError(t, err, capsule.ErrNotFound, "missing")
	_, err = client.FindAllocation(background, "shared\x00suffix")
	expectError(t, err, capsule.ErrInvalidArgument, "zero byte")
	_, err = client.CreateAllocation(background, capsule.Spec{})
	expectError(t, err, capsule.ErrInvalidArgument, "Layout")
	_, err = capsule.OpenChannel(capsule.ChannelOptions{Timeout: -1})
	expectError(t, err, capsule.ErrInvalidArgument, "Timeout")

	allocation, program := createCounters(client, ""), requireValue(capsule.Assemble(counterSource))
	_, err = channel.OpenCache(allocation)
	expectError(t, err, capsule.ErrInvalidArgument, "")
	_, err = channel.Call(background, allocation, program, makeRequest(64, 1))
	expectError(t, err, capsule.ErrOutOfRange, "index_out_of_range")
	expectEqual(t, err.(*capsule.Error).Outcome, "faulted")

	client.Close()
	channel.Close()
	expectError(t, client.DeleteAllocation(background, allocation), capsule.ErrClosed, "")
	_, err = channel.Call(background, allocation, program, makeRequest(0, 1))
	expectError(t, err, capsule.ErrClosed, "")
}

func TestDeferredRepliesAndCancellation(t *testing.T) {
	client, channel := connect(t)
	forwards := make(chan *capsule.Forward, 4)
	endpoint := requireValue(capsule.OpenEndpoint("localhost:0", func(f *capsule.Forward) { forwards <- f }))
	defer endpoint.Close()
	allocation := createCounters(client, "", endpoint.Address())
	requireSuccess(endpoint.Accept(allocation))
	program := requireValue(capsule.Assemble(forwardSource))

	ended, cancel := context.WithCancel(background)
	go func() {
		<-forwards
		cancel()
	}()
	_, err := channel.Call(ended, allocation, program, makeRequest(3))
	expectError(t, err, context.Canceled, "")
	// A context that has already ended starts nothing, so the next total is 2.
	_, err = channel.Call(ended, allocation, program, makeRequest(3))
	expectError(t, err, context.Canceled, "")
	expectError(t, client.DeleteAllocation(ended, allocation), context.Canceled, "")

	go func() {
		forward := <-forwards
		expectError(t, forward.Reply(capsule.Reply{Payload: make([]byte, 2000)}), capsule.ErrInvalidArgument, "2000")
		requireSuccess(forward.Reply(capsule.Reply{Results: forward.Words, Payload: bytes.ToUpper(forward.Payload)}))
		<-forwards
		channel.Close()
	}()
	reply := requireValue(channel.Call(background, allocation, program,
		capsule.Request{Arguments: []uint64{3}, Payload: []byte("a\x00b")}))
	expectEqual(t, reply, capsule.Reply{Results: []uint64{2}, Payload: []byte("A\x00B")})
	_, err = channel.Call(background, allocation, program, makeRequest(3))
	expectError(t, err, capsule.ErrClosed, "")
}

type mapStore struct{ items sync.Map }

func (s *mapStore) Read(key string) (capsule.Item, bool, error) {
	if key == "broken" {
		return capsule.Item{}, false, errors.New("the disk failed")
	}
	value, isFound := s.items.Load(key)
	item, _ := value.(capsule.Item)
	return item, isFound, nil
}

func (s *mapStore) Write(key string, item capsule.Item) error {
	s.items.Store(key, item)
	return nil
}

func (s *mapStore) Delete(key string) error {
	s.items.Delete(key)
	return nil
}

func (s *mapStore) FenceEarlierOrigins() bool { return true }

func openCache(t testing.TB, store capsule.Store) *capsule.Cache {
	client, channel := connect(t)
	server := requireValue(capsule.StartCacheServer("127.0.0.1:0"))
	t.Cleanup(func() { server.Close() })
	allocation := requireValue(client.CreateAllocation(background, capsule.Spec{
		Layout: capsule.CacheTables{WordCount: 50000}, Endpoints: []string{server.Address()}}))
	requireSuccess(client.ResizeService(background, allocation, 100000))
	requireSuccess(server.Serve(background, allocation, store))
	return requireValue(channel.OpenCache(allocation))
}

func TestCacheServesValuesOfEverySize(t *testing.T) {
	store := &mapStore{}
	cache := openCache(t, store)
	ctx, cancel := context.WithTimeout(background, time.Minute)
	defer cancel()
	sizes := []int{0, 1, 128, 129, 1024, 1 << 20}
	runConcurrently(len(sizes), func(index int) {
		key, value := fmt.Sprint("key\x00", index), bytes.Repeat([]byte{byte(index)}, sizes[index])
		requireSuccess(cache.Put(ctx, key, value, 0))
		for read := (capsule.CacheRead{}); !read.IsHit; {
			read = requireValue(cache.Get(ctx, key))
			expectEqual(t, read.IsFound && bytes.Equal(read.Value, value), true)
			if len(value) > 1024 {
				break // The switch never holds it.
			}
		}
		store.items.Store(key, capsule.Item{Value: []byte("direct")})
		requireSuccess(cache.Invalidate(ctx, key))
		expectEqual(t, string(requireValue(cache.Get(ctx, key)).Value), "direct")
		requireSuccess(cache.Delete(ctx, key))
		expectEqual(t, requireValue(cache.Get(ctx, key)).IsFound, false)
	})
	requireSuccess(cache.Put(ctx, "expiring", nil, time.Hour))
	item, _, _ := store.Read("expiring")
	expectEqual(t, item.TTL, time.Hour)
	_, err := cache.Get(ctx, strings.Repeat("k", 251))
	expectError(t, err, capsule.ErrInvalidArgument, "251")
	if _, err = cache.Get(ctx, "broken"); err == nil {
		t.Error("the store's error did not reach the reader")
	}
}

// hookedStore calls onRead before each read.
type hookedStore struct {
	mapStore
	onRead func(key string)
}

func (s *hookedStore) Read(key string) (capsule.Item, bool, error) {
	s.onRead(key)
	return s.mapStore.Read(key)
}

func TestPanicOfAStoreFailsOneRequest(t *testing.T) {
	cache := openCache(t, &hookedStore{onRead: func(key string) {
		if key == "panic" {
			panic("an intended panic")
		}
	}})
	if _, err := cache.Get(background, "panic"); err == nil {
		t.Error("the panic did not reach the reader")
	}
	expectEqual(t, requireValue(cache.Get(background, "absent")).IsFound, false)
}

type nilPanicStore struct{}

func (nilPanicStore) Read(string) (capsule.Item, bool, error) { panic(error(nil)) }
func (nilPanicStore) Write(string, capsule.Item) error        { panic(error(nil)) }
func (nilPanicStore) Delete(string) error                     { panic(error(nil)) }

func TestPanicWithNilFailsTheRequest(t *testing.T) {
	cache := openCache(t, nilPanicStore{})
	_, err := cache.Get(background, "key")
	expectError(t, err, capsule.ErrUnknown, "the store panicked")
	expectError(t, cache.Put(background, "key", nil, 0), capsule.ErrUnknown, "the store panicked")
}

func TestStoreCanCloseItsServerDuringAnotherClose(t *testing.T) {
	client, channel := connect(t)
	server := requireValue(capsule.StartCacheServer("127.0.0.1:0"))
	allocation := requireValue(client.CreateAllocation(background, capsule.Spec{
		Layout: capsule.CacheTables{WordCount: 50000}, Endpoints: []string{server.Address()}}))
	reading, closed := make(chan struct{}), make(chan error)
	var once sync.Once
	requireSuccess(server.Serve(background, allocation, &hookedStore{onRead: func(string) {
		once.Do(func() { close(reading) })
		time.Sleep(300 * time.Millisecond)
		server.Close()
	}}))
	go requireValue(channel.OpenCache(allocation)).Get(background, "key")
	<-reading
	go func() { closed <- server.Close() }()
	select {
	case <-closed:
	case <-time.After(time.Minute):
		t.Error("Close did not return")
	}
}

func TestHeavyHittersReportAndReset(t *testing.T) {
	client, channel := connect(t)
	// With these tables a row lists two keys, so the random hash secret cannot hide one.
	hitters := requireValue(channel.OpenHeavyHitters(requireValue(client.CreateAllocation(background,
		capsule.Spec{Layout: capsule.HeavyHitterTables{WordCount: 50000, Depth: 8, KeyBytes: 8}}))))
	runConcurrently(100, func(int) { requireValue(hitters.AddString(background, "page", 2)) })
	expectEqual(t, requireValue(hitters.Add(background, 7, 5)), capsule.KeyCount{Estimate: 5, Total: 205})
	report := requireValue(hitters.Read(background, client, 10, true))
	expectEqual(t, report.Total, uint64(205))
	expectEqual(t, report.TopKeys, []capsule.TopKey{
		{Key: report.TopKeys[0].Key, StringKey: "page", IsString: true, Estimate: 200}, {Key: 7, Estimate: 5}})
	expectEqual(t, requireValue(hitters.Read(background, client, 10, false)).Total, uint64(0))
}

func TestLoadBalancerPinsFlows(t *testing.T) {
	client, channel := connect(t)
	allocation := requireValue(client.CreateAllocation(background,
		capsule.Spec{Layout: capsule.LoadBalancerTables{WordCount: 50000}}))
	balancer := requireValue(channel.OpenLoadBalancer(background, allocation, time.Hour))
	addresses := map[string]string{}
	for _, name := range []string{"first", "second"} {
		name := name
		backend := requireValue(capsule.OpenEndpoint("127.0.0.1:0", func(forward *capsule.Forward) {
			packet, isPacket := forward.ParsePacket()
			expectEqual(t, isPacket && packet.Flow == 42 && string(packet.Payload) == "ping", true)
			requireSuccess(forward.ReplyToPacket([]byte(name)))
		}))
		defer backend.Close()
		addresses[name] = backend.Address()
		requireSuccess(backend.Accept(allocation))
		requireSuccess(balancer.SetBackend(background, backend.Address(), 1))
	}
	first := requireValue(balancer.Route(background, 42, []byte("ping")))
	expectEqual(t, first.State, capsule.PinNew)
	first.State = capsule.PinPinned
	expectEqual(t, requireValue(balancer.Route(background, 42, []byte("ping"))), first)
	requireSuccess(balancer.RemoveBackend(background, addresses[string(first.Payload)]))
	expectEqual(t, requireValue(balancer.Route(background, 42, []byte("ping"))).Backend, 1-first.Backend)
}

func TestCrashGivesANoticeAndANewEpoch(t *testing.T) {
	client, channel := connect(t)
	allocation, program := createCounters(client, ""), requireValue(capsule.Assemble(counterSource))
	requireValue(channel.Call(background, allocation, program, makeRequest(0, 9)))
	notice := crashSwitch(client, allocation.ID(), allocation.SwitchID())
	ctx, cancel := context.WithTimeout(background, time.Minute)
	defer cancel()
	expectEqual(t, []any{notice.AllocationID, notice.Epoch, allocation.IsLost()}, []any{allocation.ID(), uint32(2), true})
	_, err := channel.Call(ctx, allocation, program, makeRequest(0, 1))
	expectError(t, err, capsule.ErrDataLoss, "lost")
	allocation.AdoptEpoch(notice.Epoch)
	expectEqual(t, requireValue(channel.Call(ctx, allocation, program, makeRequest(0, 1))).Results, []uint64{1})
}

// crashSwitch returns the NoticeLost of the allocation.
func crashSwitch(client *capsule.Client, allocationID uint64, switchID uint32) capsule.Notice {
	requireValue(exec.Command("capsule", "fault", "kill", fmt.Sprint("switch:", switchID)).Output())
	ctx, cancel := context.WithTimeout(background, time.Minute)
	defer cancel()
	for {
		notice := requireValue(client.WaitForNotice(ctx))
		if notice.Kind == capsule.NoticeLost && notice.AllocationID == allocationID {
			requireValue(exec.Command("capsule", "fault", "recover").Output())
			return notice
		}
	}
}

// blockingContext stops the channel's thread before it submits the operation.
type blockingContext struct {
	context.Context
	once              sync.Once
	reached, released chan struct{}
}

func (c *blockingContext) Err() error {
	c.once.Do(func() { close(c.reached) })
	<-c.released
	return nil
}

func TestOperationStaysInTheEpochOfItsCallAndHandle(t *testing.T) {
	client, channel := connect(t)
	first, program := createCounters(client, "adopted"), requireValue(capsule.Assemble(counterSource))
	second := requireValue(client.FindAllocation(background, "adopted"))
	ctx := &blockingContext{Context: background, reached: make(chan struct{}), released: make(chan struct{})}
	result := make(chan error)
	go func() {
		_, err := channel.Call(ctx, first, program, makeRequest(0, 100))
		result <- err
	}()
	clearContext := &blockingContext{Context: background, reached: make(chan struct{}), released: ctx.released}
	go func() {
		_, err := client.TakeSnapshot(clearContext, first, true)
		result <- err
	}()
	<-ctx.reached
	<-clearContext.reached
	first.AdoptEpoch(crashSwitch(client, first.ID(), first.SwitchID()).Epoch)
	close(ctx.released)
	expectError(t, <-result, capsule.ErrDataLoss, "lost")
	expectError(t, <-result, capsule.ErrDataLoss, "lost")
	_, err := channel.Call(background, second, program, makeRequest(0, 10))
	expectError(t, err, capsule.ErrDataLoss, "lost")
	expectEqual(t, requireValue(channel.Call(background, first, program, makeRequest(0, 1))).Results, []uint64{1})
}

func collectGarbage() {
	for round := 0; round < 5; round++ {
		runtime.GC()
		time.Sleep(20 * time.Millisecond)
	}
}

func TestNoticesOutlastTheLastUseOfAHandle(t *testing.T) {
	client, _ := connect(t)
	allocation := createCounters(client, "monitored")
	id, switchID := allocation.ID(), allocation.SwitchID()
	// Neither a repeated Close nor that of another handle ends them.
	other := requireValue(client.FindAllocation(background, "monitored"))
	other.Close()
	other.Close()
	collectGarbage()
	expectEqual(t, crashSwitch(client, id, switchID).Epoch, uint32(2))
}

func TestCloseEndsNotices(t *testing.T) {
	client, _ := connect(t)
	owner, _ := connect(t)
	closed, open := createCounters(owner, "closed"), createCounters(owner, "open")
	requireValue(client.FindAllocation(background, "closed")).Close()
	requireValue(client.FindAllocation(background, "open"))
	collectGarbage()
	requireSuccess(owner.DeleteAllocation(background, closed))
	requireSuccess(owner.DeleteAllocation(background, open))
	ctx, cancel := context.WithTimeout(background, time.Minute)
	defer cancel()
	notice := requireValue(client.WaitForNotice(ctx))
	for notice.Kind != capsule.NoticeDeleted {
		notice = requireValue(client.WaitForNotice(ctx))
	}
	expectEqual(t, notice.AllocationID, open.ID())
}

func TestCloseEndsWaitForNoticeDuringAnotherCall(t *testing.T) {
	client := requireValue(capsule.Connect(capsule.ClientOptions{Timeout: 5 * time.Second}))
	requireValue(exec.Command("capsule", "fault", "pause", "allocator:all").Output())
	defer exec.Command("capsule", "fault", "recover").Run()
	ctx, cancel := context.WithTimeout(background, 200*time.Millisecond)
	defer cancel()
	_, err := client.FetchRequestID(ctx)
	expectError(t, err, context.DeadlineExceeded, "")
	closed := make(chan error, 1)
	go func() { closed <- client.Close() }()
	start := time.Now()
	_, err = client.WaitForNotice(background)
	expectError(t, err, capsule.ErrClosed, "")
	expectEqual(t, time.Since(start) < 3*time.Second, true)
}

func runBenchmarks(b *testing.B, call func(index int)) {
	for _, goroutineCount := range []int{1, 64, 1024} {
		b.Run(fmt.Sprint(goroutineCount, "goroutines"), func(b *testing.B) {
			runConcurrently(goroutineCount, func(index int) {
				for ; index < b.N; index += goroutineCount {
					call(index)
				}
			})
		})
	}
}

// The profile's tenant needs a rate limit that the benchmarks do not reach.
func BenchmarkCall(b *testing.B) {
	client, channel := connect(b)
	allocation, program := createCounters(client, ""), requireValue(capsule.Assemble(counterSource))
	runBenchmarks(b, func(index int) {
		requireValue(channel.Call(background, allocation, program, makeRequest(uint64(index%64), 1)))
	})
}

func BenchmarkCacheGet(b *testing.B) {
	cache, keys := openCache(b, &mapStore{}), make([]string, 100)
	for index := range keys {
		keys[index] = fmt.Sprint("key", index)
		requireSuccess(cache.Put(background, keys[index], []byte(keys[index]), 0))
	}
	runBenchmarks(b, func(index int) {
		if key := keys[index%len(keys)]; string(requireValue(cache.Get(background, key)).Value) != key {
			b.Error("wrong value for", key)
		}
	})
}

func TestBadShardCountsAndSizesAreRefused(t *testing.T) {
	client, _ := connect(t)
	_, err := client.CreateAllocation(background,
		capsule.Spec{Layout: capsule.Tables{{RowCount: 64}}, ShardCount: 65})
	expectError(t, err, capsule.ErrInvalidArgument, "shard_count is 65")
	_, err = client.CreateAllocation(background,
		capsule.Spec{Layout: capsule.Tables{{RowCount: 0}}, ShardCount: 2})
	expectError(t, err, capsule.ErrInvalidArgument, "row_count 0")
}

func TestKeysSelectShards(t *testing.T) {
	client, _ := connect(t)
	first := requireValue(client.CreateAllocation(background,
		capsule.Spec{Layout: capsule.Tables{{RowCount: 64}}, ShardCount: 2}))
	shards := requireValue(client.OpenShards(background, first))
	expectEqual(t, len(shards), 2)
	// The reference vectors of SipHash-2-4 start with 0x72 and 0x93.
	expectEqual(t, shards.ShardOf("").ID(), first.ID())
	expectEqual(t, shards.ShardOfInteger(0x0706050403020100).ID(), first.ID()+1)
	requireSuccess(client.DeleteAllocation(background, first))
	_, err := client.OpenShards(background, first)
	expectError(t, err, capsule.ErrNotFound, "deleted")
}
