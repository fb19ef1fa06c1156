package mirror

import (
	"time"

	"github.com/domicile-db/domicile/internal/txn"
)

// certificateRepeatInterval repairs the loss of a certificate while the stream does not advance.
const certificateRepeatInterval = 200 * time.Millisecond

// certifier decides which certificates a mirror's leader issues. It is the only part of a mirror that
// knows about views. Its input is committed batches alone, so a certificate survives any failure that
// the mirror's group survives.
type certifier struct {
	// send is nil for a stream that needs no certificates.
	send func(to txn.NodeID, certificate txn.Certificate)
	// seal and recipient are the Seal and Leader of the last committed batch.
	seal      txn.Seal
	recipient txn.NodeID
	// sentAt is 0 if no certificate has been sent for seal.
	sentAt txn.Time
}

func (c *certifier) observeCommit(batch *txn.Batch) {
	c.seal, c.recipient, c.sentAt = batch.Seal, batch.Leader, 0
}

func (c *certifier) isActive() bool { return c.send != nil && c.recipient != 0 }

func (c *certifier) tick(now txn.Time) {
	if c.isActive() && (c.sentAt == 0 || now.HasElapsed(c.sentAt, certificateRepeatInterval)) {
		c.sentAt = now
		c.send(c.recipient, txn.Certificate{View: txn.InitialView, Seal: c.seal})
	}
}

func (c *certifier) getDeadline() txn.Time {
	if !c.isActive() {
		return txn.NoDeadline
	}
	return c.sentAt.Add(certificateRepeatInterval)
}
