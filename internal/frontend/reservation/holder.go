package reservation

import (
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const renewalInterval = leaseDuration / 4

// Holder renews the reservation of one transaction.
type Holder struct {
	Table    *Table
	Priority Priority

	mutex      sync.Mutex
	spans      []txn.Span
	endsAt     time.Time
	isRenewing bool
}

// Reserve replaces the reservation at all gateways, and renews it for duration. spans comes from BuildSpans.
func (h *Holder) Reserve(spans []txn.Span, duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.spans, h.endsAt = spans, h.Table.Now().Add(duration)
	h.Table.broadcastEntry(h.Priority, spans)
	if !h.isRenewing && duration > 0 {
		h.isRenewing = true
		h.Table.RunAfter(renewalInterval, h.renewLease)
	}
}

// Release ends the reservation.
func (h *Holder) Release() { h.Reserve(nil, 0) }

func (h *Holder) renewLease() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isRenewing = h.Table.Now().Before(h.endsAt)
	if h.isRenewing {
		h.Table.broadcastEntry(h.Priority, h.spans)
		h.Table.RunAfter(renewalInterval, h.renewLease)
	}
}
