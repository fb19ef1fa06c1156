package executor

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/hometransfer"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

const (
	// freezeInterval is the time between freeze requests to a mirror whose report is needed.
	freezeInterval = 20 * time.Millisecond
	// proposalInterval is the time before a proposal that has had no effect is made again. Every copy
	// that reaches the global log opens an era.
	proposalInterval = 500 * time.Millisecond
	// proposalLifetime keeps a proposal that a cut has delayed from taking effect after the heal.
	proposalLifetime = 2 * time.Second
)

// proposalSubject identifies the proposals that repeat each other.
type proposalSubject struct {
	kind   commit.ProposalKind
	stream txn.Stream
}

type sentProposal struct {
	view   txn.ViewNumber
	sentTo txn.NodeID
	sentAt txn.Time
}

// viewChanger is this node's part in view changes. Nothing in it is durable: what remains to be done
// follows from the global log.
type viewChanger struct {
	*nodeContext
	delays    *delayEstimator
	transfers *hometransfer.Endpoint

	// applied is the views that the shards and the submitter have been given.
	applied     *commit.Views
	proposals   map[proposalSubject]sentProposal
	freezeTimer periodicTimer
	monitor     regionMonitor
}

// applyViews settles the records that new views, reports or fences decide.
func (x *viewChanger) applyViews() {
	if views := x.history.GetViews(); views != x.applied {
		x.applied = views
		x.shards.SetViews(views)
		x.submitter.completeSelected(shard.StatusNotSequenced, func(s *submission) bool { return s.isFencedOff(views) })
	}
}

// GetNewestView returns the last view that this node knows to be installed.
func (x *nodeContext) GetNewestView() commit.View { return x.history.GetViews().GetNewest() }

// GetViews returns the views and fences that this node has not dropped.
func (x *nodeContext) GetViews() *commit.Views { return x.history.GetViews() }

// GetAdmittedHomes returns the regions that a cross-border record submitted now may name. A readmitted
// home joins them when the era of its view starts.
func (x *Executor) GetAdmittedHomes(now txn.Time) txn.HomeSet {
	return x.published.Load().getAdmittedHomes(now)
}

// FindOldestUnsettled is shard.Engine.FindOldestUnsettled.
func (x *Executor) FindOldestUnsettled() txn.Time { return x.shards.FindOldestUnsettled() }

// requestFreezes asks this region's mirrors to freeze, for as long as a fence may need their reports.
// The executor on each replica's node does so, because the one beside the leader may await a snapshot.
func (x *viewChanger) requestFreezes(now txn.Time) {
	if !x.freezeTimer.fire(now, freezeInterval) {
		return
	}
	views, region := x.history.GetViews(), x.location.Region
	for _, f := range x.followers.all {
		if x.config.Topology.IsCrossRegion(f.stream.Home) || !views.NeedsReport(region, f.stream, txn.Seal{Era: math.MaxUint32}) {
			continue
		}
		if replicas := x.config.Topology.ListReplicas(region, f.stream); slices.Contains(replicas, x.config.Self) {
			for _, replica := range replicas {
				x.config.Send(logserver.NewFreeze(replica, f.stream, views.GetFreeze(f.stream.Home)))
			}
		}
	}
}

// receiveFreezeReply reports a frozen mirror's frontier to the global log.
func (x *viewChanger) receiveFreezeReply(now txn.Time, m message.Message) error {
	stream, tail, err := logserver.DecodeFreezeReply(m)
	if err != nil {
		return err
	}
	if x.config.Topology.GetLocation(m.From).Region != x.location.Region || x.config.Topology.IsCrossRegion(stream.Home) || x.followers.find(stream) == nil {
		return fmt.Errorf("no freeze of stream %v was requested from this sender", stream)
	}
	if x.history.GetViews().NeedsReport(x.location.Region, stream, tail.Seal) {
		x.sendProposal(now, commit.Proposal{
			Kind: commit.Report, Home: stream.Home, Partition: stream.Partition,
			View: tail.FrozenBelow, Witness: x.location.Region, Seal: tail.Seal,
		})
	}
	return nil
}

// sendProposal submits a proposal, unless a like one went to the same leader within proposalInterval.
// The caller repeats the call for as long as the proposal is needed.
func (x *viewChanger) sendProposal(now txn.Time, proposal commit.Proposal) {
	leader := x.followers.find(txn.GlobalStream).leader
	subject := proposalSubject{kind: proposal.Kind, stream: txn.Stream{Home: proposal.Home, Partition: proposal.Partition}}
	last := x.proposals[subject]
	if leader == 0 || last.view == proposal.View && last.sentTo == leader && !now.HasElapsed(last.sentAt, proposalInterval) {
		return
	}
	x.proposals[subject] = sentProposal{view: proposal.View, sentTo: leader, sentAt: now}
	expiry := x.computeProposalExpiry(now, leader)
	x.config.Send(logserver.NewSubmit(leader, txn.GlobalStream, proposal.BuildRecord(x.submitter.allocateID(), expiry).Encode(), nil))
}

func (x *viewChanger) computeProposalExpiry(now txn.Time, leader txn.NodeID) txn.Time {
	return now.Add(x.delays.homes[x.config.Topology.GetLocation(leader).Region].arrival + proposalLifetime)
}
