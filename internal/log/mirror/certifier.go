package mirror

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// certificateRepeatInterval repairs the loss of a certificate while the stream does not advance.
const certificateRepeatInterval = 200 * time.Millisecond

// certifier decides which certificates a mirror's leader issues. Its input is committed batches
// alone, each with the freeze that preceded it in the log, so a certificate survives any failure that
// the mirror's group survives.
type certifier struct {
	// send is nil for a stream that needs no certificates.
	send   func(to txn.NodeID, certificate txn.Certificate)
	region txn.Home
	// certificate and recipient come from the last committed batch.
	certificate txn.Certificate
	recipient   txn.NodeID
	// sentAt is 0 if certificate has not been sent.
	sentAt txn.Time
}

func (c *certifier) observeCommit(batch *txn.Batch) {
	c.certificate, c.recipient, c.sentAt = batch.BuildCertificate(c.region), batch.Leader, 0
}

func (c *certifier) isActive() bool { return c.send != nil && c.recipient != 0 }

func (c *certifier) tick(now txn.Time) {
	if c.isActive() && (c.sentAt == 0 || now.HasElapsed(c.sentAt, certificateRepeatInterval)) {
		c.sentAt = now
		c.send(c.recipient, c.certificate)
	}
}

func (c *certifier) getDeadline() txn.Time {
	if !c.isActive() {
		return txn.NoDeadline
	}
	return c.sentAt.Add(certificateRepeatInterval)
}
