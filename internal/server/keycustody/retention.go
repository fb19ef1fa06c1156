package keycustody

import (
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// retentionInterval is the time between two messages with one retained key to one holder.
const retentionInterval = time.Second

// retainKeys is called before recovery takes effect.
func (m *machine) retainKeys(recovery Recovery) {
	for i := range m.file.Held {
		record := &m.file.Held[i]
		record.IsRetained = record.IsRetained || m.isGivenUp(recovery, record.Owner, record.ID)
	}
	recovery.Regions |= m.file.Recovery.Regions
	m.file.Recovery, m.isDirty = recovery, true
}

// isGivenUp reports whether recovery has continued the log of owner without the disk that has the given key.
func (m *machine) isGivenUp(recovery Recovery, owner txn.NodeID, id filecipher.KeyID) bool {
	return recovery.Regions.Contains(m.Topology.GetLocation(owner).Region) && !slices.Contains(recovery.KeyIDs, id)
}

// sendRetainedKeys gives the retained keys to the holders that were wiped or moved. No owner deposits the key of an earlier disk again.
func (m *machine) sendRetainedKeys(c *custody) {
	if m.now < c.nextRetentionAt || m.GetClusterVersion() < 5 {
		return
	}
	c.nextRetentionAt = m.now + retentionInterval
	for _, record := range m.file.Held {
		if record.Owner == c.owner && record.IsRetained && record.Key != nil {
			for _, p := range c.peers {
				m.queueMessage(p.id, message.KeyRequest, request{header: header{Owner: c.owner}, Retained: &record})
			}
		}
	}
}

// storeRetainedKey takes request.Retained. It leaves a tombstone, on which a purge may have relied.
func (m *machine) storeRetainedKey(c *custody, retained heldKey) error {
	if retained.Owner != c.owner || retained.Key == nil || filecipher.Key(*retained.Key).GetID() != retained.ID {
		return fmt.Errorf("the retained record %v has no matching key of node %d", retained.ID, c.owner)
	}
	if record := m.findRecord(c.owner, retained.ID); record != nil {
		retained = *record
	}
	retained.IsRetained = retained.IsRetained || retained.Key != nil
	m.storeRecord(retained)
	return nil
}
