package gateway

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
)

// A homed record commits its calls of setval before they are published. In between, nothing acknowledges its transaction, and
// draws read the queues, since a client may have read the transaction's rows.

// ReadQueuedResets reads this zone's replicas, so it waits for the log of another region only as awaitAnnouncedResets does.
func (s functionSession) ReadQueuedResets(counterID int64) (queued []sql.CounterReset, err error) {
	g := s.gateway
	era, err := s.loadWriteEra(false) // it sets confirmedSeal
	if err != nil {
		return nil, err
	}
	requiredRegions := txn.NewHomeSet(g.region)
	var localReads, remoteReads []readclient.SpeculativeRead
	for region := range g.Topology.GetRegions().All() {
		if isRequired, err := s.awaitAnnouncedResets(era, region, counterID); err != nil {
			return nil, err
		} else if isRequired {
			requiredRegions = requiredRegions.With(region)
		}
		key, position := sql.BuildCounterBacklogKey(region, counterID), g.getFrontier(region).GetLastPosition()
		if region == g.region {
			position = txn.MaxPosition(position, txn.MaxPosition(s.token, s.reader.confirmedSeal.GetLastPosition()))
		} else if err := g.checkNotDiverged(txn.NewHomeSet(region)); err != nil && requiredRegions.Contains(region) {
			return nil, err
		} else if err != nil {
			continue
		}
		read := readclient.SpeculativeRead{Request: shard.ReadRequest{Span: txn.Span{Start: key}, Position: position, Mode: shard.ReadGuessing}}
		if read.Owner = g.getOwner(&read.Request); read.Owner == g.Self {
			localReads = append(localReads, read)
		} else {
			remoteReads = append(remoteReads, read)
		}
	}
	if err := s.reader.sendSpeculativeReads(remoteReads); err != nil {
		return nil, err
	}
	for _, read := range append(localReads, remoteReads...) {
		page, err := s.completeQueueRead(&read)
		if sqlerr.HasCode(err, sqlerr.HomeUnavailable) && !requiredRegions.Contains(read.Request.Span.Start.GetHome()) {
			continue
		} else if err != nil {
			return nil, err
		}
		// The row lacks the resets that were published by its era.
		s.minimumEra = max(s.minimumEra, page.Position.Era)
		if queued, err = appendQueuedResets(queued, page.Rows); err != nil {
			return nil, err
		}
	}
	return queued, nil
}

// awaitForeignToken replaces awaitAnnouncedResets before cluster version 5, when any token may cover a queued reset. It waits for
// the log of region up to s.foreignToken, unless that log is unavailableAfter behind: a draw must stay available in a cut.
func (s *session) awaitForeignToken(region txn.Home) error {
	g := s.gateway
	isDone := func() bool {
		frontier := g.getFrontier(region)
		return frontier.Covers(s.foreignToken) || g.ReadClock().HasElapsed(frontier.Time, unavailableAfter)
	}
	return s.poll(isDone, func(time.Duration) error { return nil })
}

// hasAssignedPosition reports whether position is that of a transaction of this region. A session that has read it in another
// region is a round trip past everything that it has read below it.
func (g *Gateway) hasAssignedPosition(position txn.Position) bool {
	if origin, isCrossBorder := position.FindCrossBorderOrigin(); isCrossBorder {
		return g.Topology.HasNode(origin) && g.Topology.GetLocation(origin).Region == g.region
	}
	return position.IsLocalTo(g.region)
}

// completeQueueRead returns the page of read after its pending writers. It ignores one in doubt, whose rows no client can read.
func (s *session) completeQueueRead(read *readclient.SpeculativeRead) (page shard.ReadResult, err error) {
	src := &source{session: s}
	if page = read.Page; read.Owner == s.gateway.Self || page.Status != shard.ReadServed {
		page, err = src.awaitPage(read.Owner, &read.Request)
	}
	if err != nil || !page.Provenance.HasPendingWrite {
		return page, err
	}
	read.Request.Mode = shard.ReadWaiting
	if settled, err := src.awaitPage(read.Owner, &read.Request); !sqlerr.HasCode(err, sqlerr.LockNotAvailable) {
		return settled, err
	}
	return page, nil
}

func appendQueuedResets(queued []sql.CounterReset, rows []shard.KeyVersion) ([]sql.CounterReset, error) {
	for _, found := range rows {
		queue, err := sql.DecodeQueuedResets(found.Row)
		if err != nil {
			return nil, err
		}
		queued = append(queued, queue...)
	}
	return queued, nil
}

// confirmResets publishes the resets that region has queued by position, if an unpublished one satisfies isRequired. It returns
// a position after the publication of those, or 40003 if that has failed. Any other error is that of a read.
func (s *session) confirmResets(region txn.Home, position txn.Position, isRequired func(sql.CounterReset) bool) (txn.Position, error) {
	publisher := s.startNestedCall(internalTimeout)
	rows, _, err := publisher.reader.readExecutedRows(sql.NewCounterBacklogSpan(region), position)
	if err != nil {
		return position, err
	}
	// rows lacks the resets that were published by this era.
	era, err := publisher.loadEra(max(position.Era, s.gateway.Executor.GetHomeEra(), s.gateway.getFrontier(region).Era))
	if err != nil {
		return position, err
	}
	queued, err := appendQueuedResets(nil, rows)
	if err == nil {
		queued, err = sql.ListUnpublishedResets(queued, era.readGlobalRow)
	}
	if err == nil && slices.ContainsFunc(queued, isRequired) {
		if _, err := s.writeSideEffects(txn.Global, sql.NewResetPublication(sql.AnyCallCount, queued)); err != nil {
			return position, s.gateway.newUnpublishedResetError(position)
		}
	}
	return txn.MaxPosition(position, txn.Position{Era: max(era.number, s.token.Era)}), err
}

// confirmClaimResets returns once the calls of setval of the transaction that wrote claim are published, or with an error of confirmResets.
func (s *session) confirmClaimResets(claim shard.KeyVersion) error {
	isOfClaim := func(reset sql.CounterReset) bool { return reset.StartedAt == sql.DecodeClaimStartTime(claim.Row) }
	position, err := s.confirmResets(s.gateway.region, claim.Position, isOfClaim)
	if err == nil {
		s.observe(position)
	}
	return err
}
