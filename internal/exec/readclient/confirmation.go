package readclient

import (
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// Every zone installs a logged write set without reading a row, so one replica's wrong row would become everyone's. A write
// set is therefore logged only after a second replica has confirmed the rows that it follows from (journal/read-confirmation.md).

const (
	// maxConfirmationLag is how far the log of the second replica may be behind that of the first without delaying its answer.
	maxConfirmationLag = 2 * txn.LoadedAppendInterval
	// maxConfirmedKeyCount leaves room for deleted keys that only the second replica still examines.
	maxConfirmedKeyCount = 1 << 13
)

// Confirmation is the answer of the second replicas of some pages.
type Confirmation struct {
	// IsConfirmed is set if they all have the same rows, and the same home Global.
	IsConfirmed bool
	// Frontier is the lowest of their frontiers. They have not confirmed the absence of writes above it.
	Frontier txn.Seal
}

// QueueConfirmation is QueueRead for the confirmation of pages, which is not empty, and was read in era. globalDigest is that of
// the reader's home Global.
func (c *Client) QueueConfirmation(now txn.Time, pages []workspace.PageChecksum, era txn.Era, globalDigest uint64, done func(Confirmation)) (needsFlush bool) {
	return c.queueConfirmation(now, pages, era, globalDigest, nil, done)
}

// queueConfirmation also takes pages of another region, which have no Server and lie in one bucket. Their owner in maps
// confirms them up to their Through.
func (c *Client) queueConfirmation(now txn.Time, pages []workspace.PageChecksum, era txn.Era, globalDigest uint64, maps *placement.BucketMaps,
	done func(Confirmation),
) (needsFlush bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasEmpty := len(c.batches) == 0
	result, remainingCount := Confirmation{IsConfirmed: true, Frontier: txn.Seal{Era: era + 1}}, len(pages)
	for i := range pages {
		page := &pages[i]
		expectedSum := page.Sum + globalDigest
		receive := func(answer shard.ReadResult) {
			isEqual := answer.Status == shard.ReadServed && answer.Resume == nil
			if isEqual && answer.Provenance.Checksum.Sum != expectedSum {
				isEqual = false
				c.mismatchCount.Add(1)
			}
			result = Confirmation{IsConfirmed: result.IsConfirmed && isEqual, Frontier: txn.MinSeal(result.Frontier, answer.Provenance.Frontier)}
			if remainingCount--; remainingCount == 0 {
				done(result)
			}
		}
		request := shard.ReadRequest{Span: page.Span, Position: page.Through, Barrier: page.Through.GetSeal(), Mode: shard.ReadChecksum, Limit: maxConfirmedKeyCount}
		read := pendingRead{excludedNode: page.Server, done: receive}
		if server := c.peers[page.Server]; server == nil {
			read.node = c.selectReplicaLocked(maps.GetZoneMap(c.self, era).GetOwner(page.Span.Start.GetBucket()))
		} else if second := c.selectConfirmerLocked(server); second != nil {
			// The server may have reached a later era than the reader.
			read.node, request.Barrier = second.node, txn.Seal{Era: min(request.Barrier.Era, era), Time: max(request.Barrier.Time.Add(-maxConfirmationLag), 0)}
		} else {
			receive(shard.ReadResult{Status: shard.ReadFailed})
			continue
		}
		request.Barrier = txn.MaxSeal(txn.MaxSeal(request.Barrier, page.Since), txn.Seal{Era: era})
		c.queueReadLocked(now, read, &request)
	}
	return wasEmpty && len(c.batches) > 0
}

// selectConfirmerLocked returns another replica of server, or nil. It prefers that of this zone, which is the nearest.
func (c *Client) selectConfirmerLocked(server *peer) *peer {
	for _, member := range server.set.members {
		if member != server && !member.isAvoided() && c.topology.GetLocation(member.node).Zone == c.location.Zone {
			return member
		}
	}
	return server.selectAlternative(0)
}

// NewForeignReadConfirmer returns a sequencer.ReadConfirmer. getKnownOwners is that of the executor.
func (c *Client) NewForeignReadConfirmer(readClock func() txn.Time, getKnownOwners func() (*placement.BucketMaps, txn.Era)) func(txn.Resolution, func()) {
	return func(resolution txn.Resolution, confirm func()) {
		readSet, readSetError := new(txn.RecordDecoder).DecodeReadSet(resolution.ReadSet)
		pages, err := workspace.DecodeHomeChecksums(resolution.Inputs)
		maps, knownEra := getKnownOwners()
		if readSetError != nil || err != nil || readSet.Era > knownEra {
			return
		}
		needsFlush := c.queueConfirmation(readClock(), pages, readSet.Era, readSet.GlobalDigest, maps, func(result Confirmation) {
			if result.IsConfirmed {
				confirm()
			}
		})
		if needsFlush {
			c.Flush()
		}
	}
}

// GetMismatchCount returns the number of pages for which a second replica had other rows.
func (c *Client) GetMismatchCount() uint64 { return c.mismatchCount.Load() }
