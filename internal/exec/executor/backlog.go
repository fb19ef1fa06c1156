package executor

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/hometransfer"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

// backlogInterval is the time between searches for blocked homes, and between reports to the home logs.
const backlogInterval = 100 * time.Millisecond

// backlogMonitor decides how a node replays logs that it is far behind, and the gaps in them.
type backlogMonitor struct {
	*nodeContext
	quarantines *quarantineExchange
	transfers   *hometransfer.Endpoint
	timer       periodicTimer
	// blockedTimes and lagging are from shard.Engine.ListBlockedTimes. blocked is the other regions' homes that have a time.
	blockedTimes     []txn.Time
	blocked, lagging txn.HomeSet
	// committedCount is the rounds after which the gaps have been tried again.
	committedCount uint64
	exchange       frontiersExchange
}

func newBacklogMonitor(node *nodeContext, quarantines *quarantineExchange) *backlogMonitor {
	config := &node.config
	return &backlogMonitor{
		nodeContext: node, quarantines: quarantines, exchange: frontiersExchange{nodeContext: node},
		transfers: hometransfer.NewEndpoint(hometransfer.Config{
			GetBucketMaps: node.GetBucketMaps,
			Self:          config.Self, Topology: config.Topology, Shards: node.shards, Send: config.Send, Random: config.Random,
			Logger: config.Logger, PageKeyCount: config.TransferPageKeyCount,
		}),
	}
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
func (b *backlogMonitor) stepTransfer(now txn.Time, m message.Message) error {
	if !b.IsCaughtUp() {
		return nil
	}
	return b.transfers.Step(now, m)
}

// isStopped reports whether f must take no batch, not even one that is on its way.
func (b *backlogMonitor) isStopped(f *follower) bool {
	return f.afterGap != nil || f.stream.Home != txn.Global && b.transfers.IsDetached(f.stream.Home)
}

// isHeld reports whether f must ask for no batch. A stream that runs ahead of a home that its records wait
// for would only fill memory with pending transactions. It first runs on for the length of an excerpt, since
// this region's own transactions may need that much.
func (b *backlogMonitor) isHeld(f *follower) bool {
	home := f.stream.Home
	return b.isStopped(f) || home != txn.Global && b.blocked.Contains(home) && f.seal.Time.Sub(b.blockedTimes[home]) > batchlog.ExcerptDuration
}

// tryCrossGap reports whether f may take delivery, which follows a gap. If not, f stops there.
func (b *backlogMonitor) tryCrossGap(f *follower, delivery *feed.Delivery) bool {
	if f.afterGap = nil; !b.transfers.TryCrossGap(f.stream.Home, delivery.Batch.Seal) {
		f.afterGap = delivery
	}
	return f.afterGap == nil
}

// tryObserveCommittedRound reports whether a copy of other homes has committed since the last call.
func (b *backlogMonitor) tryObserveCommittedRound() bool {
	previousCount := b.committedCount
	b.committedCount = b.transfers.GetCommittedCount()
	return b.committedCount != previousCount
}

func (b *backlogMonitor) tickBacklog(now txn.Time) {
	b.abandonAwaitedSubmissions()
	b.transfers.Tick(now, b.IsCaughtUp() && b.followers.byHome[b.location.Region][0].leader == b.config.Self)
	if b.timer.fire(now, backlogInterval) {
		b.blockedTimes, b.lagging = b.shards.ListBlockedTimes(sequencer.MaxReplayLag)
		b.blocked = 0
		for home := range b.config.Topology.GetHomes().Without(b.location.Region).All() {
			if b.blockedTimes[home] != txn.NoDeadline {
				b.blocked = b.blocked.With(home)
			}
		}
		b.reportReplay(now)
	}
}

// abandonAwaitedSubmissions ends the submissions whose absence from a later batch would prove nothing.
func (b *backlogMonitor) abandonAwaitedSubmissions() {
	if awaited := b.transfers.GetAwaitedHomes(); awaited != 0 {
		b.submitter.completeSelected(StatusUnknown, func(s *submission) bool { return s.header.Homes&awaited != 0 })
	}
}

// reportReplay tells the home logs which fragments this region can replay. The nodes that store a partition
// report to all its replicas, and the others only if they are blocked.
func (b *backlogMonitor) reportReplay(now txn.Time) {
	progress := sequencer.ReplayProgress{NewestEra: b.history.GetNewestEra(), Blocked: b.transfers.GetAwaitedHomes()}
	if b.IsCaughtUp() {
		// A node that has just started is behind its region.
		progress.Waiting, progress.Lagging = b.blocked, b.lagging
	}
	// The members of the view commit with each other and with home world, so a fragment could come to depend
	// on a record of one that this region has yet to copy. A region outside the view commits with none.
	if b.GetNewestView().Members&b.transfers.GetAwaitedHomes() != 0 {
		progress.Blocked = b.config.Topology.GetHomes()
	}
	var recipients []txn.NodeID
	for _, f := range b.followers.byHome[b.location.Region] {
		if replicas := b.config.Topology.ListSequencers(f.stream); progress.Blocked|progress.Waiting != 0 || slices.Contains(replicas, b.config.Self) {
			recipients = append(recipients, replicas...)
		}
	}
	if len(recipients) > 0 {
		progress.Frontiers, progress.View, progress.CommonLimit = b.exchange.limitFrontiers(now), b.GetNewestView().Number, b.exchange.findCommonLimit()
	}
	slices.Sort(recipients)
	for _, recipient := range slices.Compact(recipients) {
		b.config.Send(logserver.NewReplayProgress(recipient, progress))
	}
}

// isReplayDeferred reports whether f is behind for a reason that holds on every node of the region.
func (b *backlogMonitor) isReplayDeferred(f *follower) bool {
	return b.isHeld(f) || f.stream.Home != txn.Global && b.shards.IsImporting(f.stream.Home)
}

// isDetachedFrom reports whether a copy is about to replace the rows of one of homes.
func (b *backlogMonitor) isDetachedFrom(homes txn.HomeSet) bool {
	return homes&b.transfers.GetAwaitedHomes() != 0
}
