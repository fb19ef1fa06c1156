// Package memory divides one budget among the sessions of a node.
package memory

import (
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const (
	// unitBytes is the granularity at which an Account draws from its Pool. Below it an Account draws nothing, so
	// small statements are never refused and share no cache line.
	unitBytes = 64 << 10
	// 1/reservedFraction of a Pool is only for the accounts below 1/smallAccountFraction of it, so that a few large
	// statements or idle cursors cannot starve all others.
	reservedFraction, smallAccountFraction = 16, 64
)

// Pool is a budget. It is safe for concurrent use.
type Pool struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// NewPool returns an unused budget of limitBytes.
func NewPool(limitBytes int64) *Pool { return &Pool{limitBytes: limitBytes} }

// GetUsedBytes returns what all accounts have drawn.
func (p *Pool) GetUsedBytes() int64 { return p.usedBytes.Load() }

// Account is the memory of one goroutine's work. A nil Account, or one without a Pool, has no limit.
type Account struct {
	Pool *Pool
	// drawnBytes is usedBytes, rounded down to unitBytes.
	usedBytes, drawnBytes int64
	// refusedBytes is the highest total that the Pool has refused.
	refusedBytes int64
}

// Grow adds byteCount, which may be negative. If the Pool lacks that much, it changes nothing and returns 53200.
func (a *Account) Grow(byteCount int) error {
	if a == nil {
		return nil
	}
	return a.Resize(int(a.usedBytes) + byteCount)
}

// Resize is Grow to a total of byteCount.
func (a *Account) Resize(byteCount int) error {
	drawnBytes := int64(byteCount) &^ (unitBytes - 1)
	if increase := drawnBytes - a.drawnBytes; increase != 0 && a.Pool != nil {
		limitBytes := a.Pool.limitBytes
		if drawnBytes > limitBytes/smallAccountFraction {
			limitBytes -= limitBytes / reservedFraction
		}
		totalBytes := a.Pool.usedBytes.Add(increase)
		if increase > 0 && totalBytes > limitBytes {
			a.Pool.usedBytes.Add(-increase)
			a.refusedBytes = max(a.refusedBytes, drawnBytes)
			return sqlerr.New(sqlerr.OutOfMemory, "out of memory: the sessions of this node may hold %d MiB together", a.Pool.limitBytes>>20).
				WithHint("Retry later, close cursors, process fewer rows at a time, or raise memory_mib.")
		}
	}
	a.usedBytes, a.drawnBytes = int64(byteCount), drawnBytes
	return nil
}

// WasRefusedForOthers reports whether the Pool has refused a, and only totals of at most half its size. The work
// may then succeed once the other accounts have shrunk.
func (a *Account) WasRefusedForOthers() bool {
	return a.refusedBytes > 0 && a.refusedBytes <= a.Pool.limitBytes/2
}

// GetUsedBytes returns the size of a.
func (a *Account) GetUsedBytes() int { return int(a.usedBytes) }

// ShrinkTo releases all but at most byteCount.
func (a *Account) ShrinkTo(byteCount int) { _ = a.Resize(min(int(a.usedBytes), byteCount)) }
