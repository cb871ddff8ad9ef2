package capsule

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"
)

func TestAbandonedCallsKeepTheirSlotsUntilTheyReturn(t *testing.T) {
	limiter, release := newCallLimiter(time.Hour), make(chan struct{})
	for index := 0; index < maxLimiterCallCount; index++ {
		ctx, cancel := context.WithCancel(context.Background())
		err := limiter.runBlocking(ctx, func() error {
			cancel()
			<-release
			return nil
		})
		if !errors.Is(err, context.Canceled) {
			t.Fatalf("call %d returned %v", index, err)
		}
	}
	succeed := func() error { return nil }
	expired, cancel := context.WithTimeout(context.Background(), time.Millisecond)
	defer cancel()
	err := limiter.runBlockingUntil(expired, context.Background(), succeed)
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a waiting call with a deadline returned %v", err)
	}
	short := callLimiter{limiter.slots, time.Millisecond}
	if err := short.runBlocking(context.Background(), succeed); !errors.Is(err, ErrUnavailable) {
		t.Errorf("a waiting call without a deadline returned %v", err)
	}
	if err := newCallLimiter(time.Hour).runBlocking(context.Background(), succeed); err != nil {
		t.Errorf("a call of another limiter returned %v", err)
	}
	close(release)
	if err := limiter.runBlocking(context.Background(), succeed); err != nil {
		t.Errorf("a call after the others had ended returned %v", err)
	}
}

func TestServerRunsHundredsOfSlowCallsAtOnce(t *testing.T) {
	const callCount = 700
	server, err := StartCacheServer("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	var started sync.WaitGroup
	started.Add(callCount)
	results := make(chan error, callCount)
	for index := 0; index < callCount; index++ {
		go func() {
			results <- server.calls.runBlocking(context.Background(), func() error {
				started.Done()
				started.Wait()
				return nil
			})
		}()
	}
	for index := 0; index < callCount; index++ {
		if err := <-results; err != nil {
			t.Fatal(err)
		}
	}
}
