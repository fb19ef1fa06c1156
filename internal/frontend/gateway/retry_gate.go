package gateway

import (
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// gateRetriesAfter is the number of stale guesses from which a transaction retries behind a gate.
	gateRetriesAfter = 2
	// maxConcurrentRetries is the number of transactions that pass one gate together.
	maxConcurrentRetries = 3
)

// retryGateKey identifies transactions that probably move each other's keys.
type retryGateKey struct {
	statement string
	homes     txn.HomeSet
	bucket    txn.Bucket
}

type retryGate struct {
	slots     chan struct{}
	userCount int
}

// retryGates limits the concurrent retries of one statement on one partition. Each of n such retries must cover the keys
// of all n, so without a limit their cost is quadratic, and the delay that it causes raises n further.
type retryGates struct {
	mutex sync.Mutex
	gates map[retryGateKey]*retryGate
}

func (r *retryGates) addUser(key retryGateKey, change int) *retryGate {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	gate := r.gates[key]
	if gate == nil {
		if r.gates == nil {
			r.gates = map[retryGateKey]*retryGate{}
		}
		gate = &retryGate{slots: make(chan struct{}, maxConcurrentRetries)}
		r.gates[key] = gate
	}
	if gate.userCount += change; gate.userCount == 0 {
		delete(r.gates, key)
	}
	return gate
}

// enterRetryGate waits until t, whose last attempt left footprint, may retry, or until the call has timed out or is canceled.
// The caller checks for that, and calls leave once t has finished.
func (s *session) enterRetryGate(t *transaction, footprint *txn.Footprint) (leave func()) {
	key := retryGateKey{statement: t.getHintKey(), homes: footprint.CollectHomes()}
	if len(footprint.Keys) > 0 {
		key.bucket = footprint.Keys[0].Key.GetBucket()
	}
	gates := &s.gateway.retryGates
	gate := gates.addUser(key, 1)
	var timeout <-chan time.Time
	if !s.deadline.IsZero() {
		timeout = time.After(time.Until(s.deadline))
	}
	select {
	case gate.slots <- struct{}{}:
		return func() {
			<-gate.slots
			gates.addUser(key, -1)
		}
	case <-timeout:
	case <-s.canceled:
	case <-s.gateway.Stopped:
	}
	return func() { gates.addUser(key, -1) }
}
