package executor

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
)

const (
	monitorInterval = 100 * time.Millisecond
	// removalSilence is the time without a batch after which a home counts as silent. It outlasts a
	// leader election in the home.
	removalSilence = time.Second
	// A home counts as current while its silence and its lag are below these limits.
	readmissionSilence = 300 * time.Millisecond
	readmissionLag     = 2 * time.Second
	// observationLifetime is how long another region's observation is used.
	observationLifetime = 3 * monitorInterval
)

// observation is which homes one node hears.
type observation struct {
	view            txn.ViewNumber
	silent, current txn.HomeSet
	receivedAt      txn.Time
}

// regionMonitor is the failure detector. It runs on the replicas of each region's mirror of the global
// log, which exchange observations only while a view change is due. A wrong proposal costs
// availability and never changes an outcome.
type regionMonitor struct {
	timer periodicTimer
	// observations holds the newest one from each other region.
	observations [txn.MaxRegionCount]observation
}

func (x *viewChanger) observeHomes(now txn.Time) observation {
	own := observation{view: x.GetNewestView().Number}
	for home := range x.config.Topology.GetRegions().All() {
		switch health := x.published.Load().getHomeHealth(now, home); {
		case health.IsPaused:
		case health.Silence >= removalSilence:
			own.silent = own.silent.With(home)
		case health.IsKnown && health.Silence < readmissionSilence && health.Lag < readmissionLag:
			own.current = own.current.With(home)
		}
	}
	return own
}

// monitorRegions proposes to remove a member that every other audible member finds silent, and to
// readmit a region once it and this region are current with each other's logs. It also raises the quorum of the initial view.
func (x *viewChanger) monitorRegions(now txn.Time) {
	topology, region := x.config.Topology, x.location.Region
	if !x.monitor.timer.fire(now, monitorInterval) || !slices.Contains(topology.ListReplicas(region, txn.GlobalStream), x.config.Self) {
		return
	}
	own, view := x.observeHomes(now), x.GetNewestView()
	// A node that does not hear a majority is itself on the wrong side of a cut.
	if heard := topology.GetRegions() &^ own.silent; !heard.Contains(region) || 2*heard.Count() <= topology.GetRegions().Count() {
		return
	}
	removable := own.silent & view.Members
	if view.Members.Count() <= commit.MinMemberCount {
		removable = 0
	}
	if removable != 0 || !view.Members.Contains(region) && x.transfers.IsRegionSettled(now) {
		x.sendObservation(own, view.Members.Without(region)&^own.silent)
	}
	if !view.Members.Contains(region) {
		return
	}
	if view.Quorum < topology.GetWitnessQuorum() {
		x.sendProposal(now, commit.Proposal{Kind: commit.RaiseQuorum, View: view.Number})
	}
	for peer := range topology.GetRegions().Without(region).All() {
		theirs := x.monitor.observations[peer]
		if theirs.view != view.Number || now.HasElapsed(theirs.receivedAt, observationLifetime) {
			theirs = observation{}
		}
		if view.Members.Contains(peer) {
			if !own.silent.Contains(peer) {
				removable &= theirs.silent
			}
		} else if own.current.Contains(peer) && theirs.current.Contains(region) {
			x.sendProposal(now, commit.Proposal{Kind: commit.Readmit, Home: peer, View: view.Number})
		}
	}
	// Each removal replaces the view that the previous one installs, so that their fences open together.
	replaced := view.Number
	for home := range removable.All() {
		x.sendProposal(now, commit.Proposal{Kind: commit.Remove, Home: home, View: replaced})
		replaced++
	}
}

func (x *viewChanger) sendObservation(own observation, regions txn.HomeSet) {
	var w codec.Writer
	w.PutUint(uint64(own.view))
	w.PutUint(uint64(own.silent))
	w.PutUint(uint64(own.current))
	for region := range regions.All() {
		for _, monitor := range x.config.Topology.ListReplicas(region, txn.GlobalStream) {
			x.config.Send(message.Message{To: monitor, Kind: message.RegionObservation, Public: w})
		}
	}
}

func (x *viewChanger) receiveObservation(now txn.Time, m message.Message) error {
	r := codec.NewReader(m.Public)
	theirs := observation{view: txn.ViewNumber(r.GetUint()), silent: txn.HomeSet(r.GetUint()), current: txn.HomeSet(r.GetUint()), receivedAt: now}
	if err := r.Finish(); err != nil {
		return err
	}
	x.monitor.observations[x.config.Topology.GetLocation(m.From).Region] = theirs
	return nil
}
