package keycustody

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	tickInterval      = requestInterval / 2
	maxQueuedCount    = 256
	leasePollInterval = 100 * time.Millisecond
)

// Agent runs the protocol for one virtual node. Its methods are safe for concurrent use.
type Agent struct {
	// HasKey is closed once GetKey may be called.
	HasKey chan struct{}

	machine  *machine
	lock     io.Closer
	received chan message.Message
	// retained takes the argument of RetainKeys. stopped is closed when Run returns.
	retained chan Recovery
	stopped  chan struct{}

	key             atomic.Pointer[filecipher.Key]
	waitReason      atomic.Pointer[error]
	leaseEnd        atomic.Int64
	keylessSiblings atomic.Pointer[[]txn.NodeID]
	isBlocked       []atomic.Bool // by node ID
}

// readBootTime is a monotonic clock that also counts a suspension of the machine.
func readBootTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // it fails only for an unknown clock
	return time.Duration(now.Nano())
}

// Open locks and loads the key file in config.Directory. Without one, it generates a key.
func Open(config Config) (*Agent, error) {
	lock, err := vfs.Default.Lock(filepath.Join(config.Directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", config.Directory, err)
	}
	file, err := loadKeyFile(config.Directory)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	a := &Agent{
		HasKey: make(chan struct{}), lock: lock, received: make(chan message.Message, maxQueuedCount), isBlocked: make([]atomic.Bool, config.Topology.GetMaxNodeID()+1),
		retained: make(chan Recovery), stopped: make(chan struct{}),
		machine: newMachine(readBootTime(), &config, file, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
	}
	if err := a.commitState(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return a, nil
}

// Close releases the key file. Run must have returned.
func (a *Agent) Close() error { return a.lock.Close() }

// Run returns when ctx ends or a write fails. The key stays on this node's disk while hasPlainFiles returns true.
func (a *Agent) Run(ctx context.Context, send message.Sender, hasPlainFiles func() bool) error {
	m, ticker := a.machine, time.NewTicker(tickInterval)
	defer ticker.Stop()
	defer close(a.stopped)
	for {
		keepsLocalCopy := m.file.Own.LocalCopy != nil && hasPlainFiles()
		m.advanceTime(readBootTime(), keepsLocalCopy)
		if err := a.commitState(); err != nil {
			return err
		}
		for _, queued := range m.outbox {
			send(queued)
		}
		m.outbox = nil
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case recovery := <-a.retained:
			m.retainKeys(recovery)
		case received := <-a.received:
			a.handleMessage(received)
		}
		for range len(a.received) {
			a.handleMessage(<-a.received)
		}
	}
}

func (a *Agent) handleMessage(received message.Message) {
	if err := a.machine.receiveMessage(readBootTime(), received); err != nil {
		a.machine.Logger.Warn("dropped a malformed message", "kind", received.Kind, "from", received.From, "error", err)
	}
}

// commitState makes the state of the machine durable, and then visible to other goroutines.
func (a *Agent) commitState() error {
	m := a.machine
	if err := m.storeState(func(file keyFile) error { return saveKeyFile(m.Directory, file) }); err != nil {
		return err
	}
	a.leaseEnd.Store(int64(m.getLeaseEnd()))
	a.keylessSiblings.Store(new(m.listKeylessSiblings()))
	for _, p := range m.holders {
		a.isBlocked[p.id].Store(m.isBlocked(p.id))
	}
	if a.key.Load() == nil {
		a.waitReason.Store(new(m.describeWait()))
	}
	if m.key != nil && a.key.CompareAndSwap(nil, (*filecipher.Key)(m.key)) {
		close(a.HasKey)
	}
	return nil
}

// Receive queues a message of kind KeyRequest or KeyReply, or drops it if the queue is full.
func (a *Agent) Receive(received message.Message) {
	select {
	case a.received <- received:
	default:
	}
}

// RetainKeys returns once this node will never agree to destroy the keys of the disks that recovery gives up, or has stopped.
func (a *Agent) RetainKeys(recovery Recovery) {
	// Run stores its state before it receives again.
	for range 2 {
		select {
		case a.retained <- recovery:
		case <-a.stopped:
		}
	}
}

// GetKey returns the key of the node's personal files.
func (a *Agent) GetKey() filecipher.Key { return *a.key.Load() }

// DescribeWait returns an error with the holders' last answers before HasKey was closed.
func (a *Agent) DescribeWait() error { return *a.waitReason.Load() }

// IsBlocked reports whether this node must not replicate with node, because the key of one of them may be destroyed.
func (a *Agent) IsBlocked(node txn.NodeID) bool { return a.isBlocked[node].Load() }

// ListKeylessSiblings returns the siblings whose personal files nobody can decrypt any more.
func (a *Agent) ListKeylessSiblings() []txn.NodeID { return *a.keylessSiblings.Load() }

// WaitForLeaseExpiry returns true once the process must forget its key and its personal values, or false when ctx ends.
// It does not depend on Run, which a stalled disk can block.
func (a *Agent) WaitForLeaseExpiry(ctx context.Context) bool {
	for clock.SleepUnlessDone(ctx, leasePollInterval) {
		if readBootTime() >= time.Duration(a.leaseEnd.Load()) {
			return true
		}
	}
	return false
}
