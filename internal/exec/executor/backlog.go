package executor

import (
	"errors"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/hometransfer"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/log/sequencer"
	"github.com/domicile-db/domicile/internal/storage"
)

// backlogInterval is the time between searches for blocked homes, and between reports to the home logs.
const backlogInterval = 100 * time.Millisecond

// backlogState is how a node replays logs that it is far behind, and the gaps in them.
type backlogState struct {
	transfers *hometransfer.Endpoint
	timer     periodicTimer
	// blockedTimes and lagging are from shard.Engine.ListBlockedTimes. blocked is the other regions' homes that have a time.
	blockedTimes     []txn.Time
	blocked, lagging txn.HomeSet
	// committedCount is the rounds after which the gaps have been tried again.
	committedCount uint64
	exchange       frontiersExchange
}

func (x *Executor) initializeBacklog() {
	x.backlog.exchange.nodeContext = &x.nodeContext
	x.backlog.transfers = hometransfer.NewEndpoint(hometransfer.Config{
		Self: x.config.Self, Topology: x.config.Topology, Shards: x.shards, Send: x.config.Send, Random: x.config.Random,
		Logger: x.config.Logger, PageKeyCount: x.config.TransferPageKeyCount,
	})
}

// GetHomeTransferCount returns how often this node has copied other homes' rows since it started.
func (x *Executor) GetHomeTransferCount() uint64 {
	return x.inherited.homeTransferCount + x.backlog.transfers.GetCommittedCount()
}

// GetAwaitedHomes returns the homes that this node cannot replay until it has copied their rows.
func (x *Executor) GetAwaitedHomes() txn.HomeSet { return x.backlog.transfers.GetAwaitedHomes() }

// GetImportedSeal returns the seal below which this node has no versions of home, because it has copied its rows.
func (x *Executor) GetImportedSeal(home txn.Home) txn.Seal {
	return x.backlog.transfers.GetImportedSeal(home)
}

// IsHomeTransferBlocked is hometransfer.Endpoint.IsBlocked.
func (x *Executor) IsHomeTransferBlocked() bool { return x.backlog.transfers.IsBlocked() }

// stepTransfer ignores m on a node that has not caught up, whose answers would mislead a coordinator.
func (x *Executor) stepTransfer(now txn.Time, m message.Message) error {
	if !x.IsCaughtUp() {
		return nil
	}
	return x.backlog.transfers.Step(now, m)
}

// isStopped reports whether f must take no batch, not even one that is on its way.
func (x *Executor) isStopped(f *follower) bool {
	return f.afterGap != nil || f.stream.Home != txn.Global && x.backlog.transfers.IsDetached(f.stream.Home)
}

// isHeld reports whether f must ask for no batch. A stream that runs ahead of a home that its records wait
// for would only fill memory with pending transactions. It first runs on for the length of an excerpt, since
// this region's own transactions may need that much.
func (x *Executor) isHeld(f *follower) bool {
	home := f.stream.Home
	return x.isStopped(f) || home != txn.Global && x.backlog.blocked.Contains(home) && f.seal.Time.Sub(x.backlog.blockedTimes[home]) > batchlog.ExcerptDuration
}

// isExecutionBehind is shard.Engine.IsExecutionBehind, except that the region's own log is not paused while it must
// deliver the commands of a copy of other homes.
func (x *Executor) isExecutionBehind(home txn.Home) bool {
	var quarantines []*shard.Quarantine
	if zone := x.quarantines.zone; zone != nil {
		quarantines = zone.Parts
	}
	return x.shards.IsExecutionBehind(home, quarantines) && (home != x.location.Region || x.GetAwaitedHomes() == 0)
}

// appendHomeBatch gives the shards a batch of a stream other than the global one.
func (x *Executor) appendHomeBatch(now txn.Time, stream txn.Stream, delivery *feed.Delivery) error {
	if delivery.Batch.Sequence == 1 && stream.Home == x.location.Region {
		// An earlier record is of another cluster, whose commits a restore may bring here.
		x.outcomes.journal.Forget(delivery.Batch.Seal.Time)
	}
	sections, err := x.backlog.transfers.ScreenBatch(now, stream, &delivery.Batch, delivery.Personal)
	switch {
	case errors.Is(err, hometransfer.ErrMissedRound), errors.Is(err, storage.ErrCorrupt):
		return x.RequireSnapshot(err)
	case err != nil:
		return err
	}
	return x.shards.Append(stream, &delivery.Batch, sections)
}

// tryCrossGap reports whether f may take delivery, which follows a gap. If not, f stops there.
func (x *Executor) tryCrossGap(f *follower, delivery *feed.Delivery) bool {
	if f.afterGap = nil; !x.backlog.transfers.TryCrossGap(f.stream.Home, delivery.Batch.Seal) {
		f.afterGap = delivery
	}
	return f.afterGap == nil
}

func (x *Executor) tickBacklog(now txn.Time) error {
	b := &x.backlog
	if count := b.transfers.GetCommittedCount(); count != b.committedCount {
		// The copies may hold rows of relations that this node has already deleted once.
		b.committedCount, x.dropped.known, x.dropped.listedEras = count, map[homedRelation]bool{}, [txn.Global]txn.Era{}
		for _, f := range x.followers.all {
			if f.afterGap != nil {
				if err := x.appendDelivery(now, f, f.afterGap); err != nil {
					return err
				}
			}
		}
	}
	x.abandonAwaitedSubmissions()
	b.transfers.Tick(now, x.IsCaughtUp() && x.followers.byHome[x.location.Region][0].leader == x.config.Self)
	if b.timer.fire(now, backlogInterval) {
		b.blockedTimes, b.lagging = x.shards.ListBlockedTimes(sequencer.MaxReplayLag)
		b.blocked = 0
		for home := range x.config.Topology.GetHomes().Without(x.location.Region).All() {
			if b.blockedTimes[home] != txn.NoDeadline {
				b.blocked = b.blocked.With(home)
			}
		}
		x.reportReplay(now)
	}
	return nil
}

// abandonAwaitedSubmissions ends the submissions whose absence from a later batch would prove nothing.
func (x *Executor) abandonAwaitedSubmissions() {
	if awaited := x.GetAwaitedHomes(); awaited != 0 {
		x.submitter.completeSelected(StatusUnknown, func(s *submission) bool { return s.header.Homes&awaited != 0 })
	}
}

// reportReplay tells the home logs which fragments this region can replay. The nodes that store a partition
// report to all its replicas, and the others only if they are blocked.
func (x *Executor) reportReplay(now txn.Time) {
	progress := sequencer.ReplayProgress{NewestEra: x.history.GetNewestEra(), Blocked: x.GetAwaitedHomes()}
	if x.IsCaughtUp() {
		// A node that has just started is behind its region.
		progress.Waiting, progress.Lagging = x.backlog.blocked, x.backlog.lagging
	}
	// The members of the view commit with each other and with home world, so a fragment could come to depend
	// on a record of one that this region has yet to copy. A region outside the view commits with none.
	if x.GetNewestView().Members&x.GetAwaitedHomes() != 0 {
		progress.Blocked = x.config.Topology.GetHomes()
	}
	var recipients []txn.NodeID
	for _, f := range x.followers.byHome[x.location.Region] {
		if replicas := x.config.Topology.ListSequencers(f.stream); progress.Blocked|progress.Waiting != 0 || slices.Contains(replicas, x.config.Self) {
			recipients = append(recipients, replicas...)
		}
	}
	if len(recipients) > 0 {
		progress.Frontiers, progress.View, progress.CommonLimit = x.backlog.exchange.limitFrontiers(now), x.GetNewestView().Number, x.backlog.exchange.findCommonLimit()
	}
	slices.Sort(recipients)
	for _, recipient := range slices.Compact(recipients) {
		x.config.Send(logserver.NewReplayProgress(recipient, progress))
	}
}

// isReplayDeferred reports whether f is behind for a reason that holds on every node of the region.
func (x *Executor) isReplayDeferred(f *follower) bool {
	return x.isHeld(f) || f.stream.Home != txn.Global && x.shards.IsImporting(f.stream.Home)
}

// isDetachedFrom reports whether a copy is about to replace the rows of one of homes.
func (x *Executor) isDetachedFrom(homes txn.HomeSet) bool { return homes&x.GetAwaitedHomes() != 0 }
