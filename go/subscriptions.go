package capsule

import "sync"

const minSweepCount = 64

// subscriptions keeps one handle of each allocation that a Client has open. The library reports
// notices only while a handle exists, and the garbage collector releases one after its last use.
type subscriptions struct {
	mutex   sync.Mutex
	entries map[uint64]subscriptionEntry
	// With this many entries, those of deleted allocations are removed.
	sweepCount int
}

type subscriptionEntry struct {
	allocation   *Allocation
	subscription *subscription
}

// subscription counts the handles of one allocation that are not closed. It points to none of them,
// because no finalizer runs in a cycle.
type subscription struct {
	owner        *subscriptions
	allocationID uint64
	handleCount  int
}

func (s *subscriptions) addHandle(allocation *Allocation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.entries == nil {
		s.entries = map[uint64]subscriptionEntry{}
	}
	if len(s.entries) >= s.sweepCount {
		for id, entry := range s.entries {
			if entry.allocation.isDeleted() {
				delete(s.entries, id)
			}
		}
		s.sweepCount = minSweepCount + 2*len(s.entries)
	}
	id := allocation.ID()
	entry, exists := s.entries[id]
	// A restore can bring a deleted allocation back, but not its handles.
	if !exists || entry.allocation.isDeleted() {
		entry = subscriptionEntry{allocation, &subscription{owner: s, allocationID: id}}
		s.entries[id] = entry
	}
	entry.subscription.handleCount++
	allocation.subscription = entry.subscription
}

func (s *subscriptions) removeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries = nil
}

func (s *subscription) removeHandle() {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	s.handleCount--
	if s.handleCount == 0 && s.owner.entries[s.allocationID].subscription == s {
		delete(s.owner.entries, s.allocationID)
	}
}
