package gateway

import (
	"slices"
	"sync"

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

// retryGates limits the concurrent retries of one statement on one partition. Each of n such retries must cover the keys
// of all n, so without a limit their cost is quadratic, and the delay that it causes raises n further.
type retryGates struct {
	mutex sync.Mutex
	// queues holds the sessions at each gate in order of arrival. The first maxConcurrentRetries have passed it.
	queues map[retryGateKey][]*session
}

func (r *retryGates) addSession(key retryGateKey, s *session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.queues == nil {
		r.queues = map[retryGateKey][]*session{}
	}
	r.queues[key] = append(r.queues[key], s)
}

func (r *retryGates) hasPassed(key retryGateKey, s *session) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.queues[key]
	return slices.Contains(queue[:min(len(queue), maxConcurrentRetries)], s)
}

func (r *retryGates) removeSession(key retryGateKey, s *session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.Index(r.queues[key], s)
	queue := slices.Delete(r.queues[key], index, index+1)
	r.queues[key] = queue
	if len(queue) == 0 {
		delete(r.queues, key)
	} else if index < maxConcurrentRetries && len(queue) >= maxConcurrentRetries {
		queue[maxConcurrentRetries-1].wake()
	}
}

// enterRetryGate waits until t, whose last attempt left footprint, may retry, or until the call has timed out or is canceled.
// The caller checks for that, and calls leave once t has finished.
func (w *writeCoordinator) enterRetryGate(t *transaction, footprint *txn.Footprint) (leave func()) {
	key := retryGateKey{statement: t.getHintKey(), homes: footprint.CollectHomes()}
	if len(footprint.Keys) > 0 {
		key.bucket = footprint.Keys[0].Key.GetBucket()
	}
	gates := &w.gateway.retryGates
	gates.addSession(key, w.session)
	for isWaiting := true; isWaiting && !gates.hasPassed(key, w.session) && !w.isCanceled.Load(); {
		isWaiting = w.parkUntil(w.deadline)
	}
	return func() { gates.removeSession(key, w.session) }
}
