package gateway

import (
	"cmp"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/frontend/forwarding"
	"github.com/domicile-db/domicile/internal/net/eventloop"
)

// readGroup is the direct reads of one home that share a read index. It takes them through their stages together, and wakes a
// session only when its rows have arrived or can be read here. So a statement runs once, at a snapshot that is known to be valid.
type readGroup struct {
	gateway *Gateway
	home    txn.Home
	// indexHomes is empty if the reads need no index. All reads had arrived when mark was taken.
	indexHomes txn.HomeSet
	mark       uint64
	index      readclient.ReadIndex
	startedAt  stagetime.Instant
	reads      []*directRead
	// dispatcher runs dispatchReads. onIndex and onFrontier are setIndex and releaseLocalReads, bound once.
	dispatcher, earlySender *eventloop.Task
	onIndex                 func(readclient.ReadIndex)
	onFrontier              func()
}

// readGroups holds the groups that reads can still join, and those that can be reused.
type readGroups struct {
	mutex      sync.Mutex
	open, free []*readGroup
}

func (d *directRead) needsErasureBarrier(region txn.Home) bool {
	return d.location.ReadsPersonal && d.location.Home == region
}

// joinReadGroup hands d to a group. arrivalMark is Settings.ArrivalMark.
func (g *Gateway) joinReadGroup(d *directRead, arrivalMark uint64) {
	groups, home, mark := &g.readGroups, d.location.Home, cmp.Or(arrivalMark, g.Reads.TakeMark())
	var indexHomes txn.HomeSet
	if d.mode == ReadFresh || d.needsErasureBarrier(g.region) {
		indexHomes = txn.NewHomeSet(g.region, home)
	}
	groups.mutex.Lock()
	for _, group := range groups.open {
		if group.home == home && group.indexHomes == indexHomes && group.mark == mark {
			group.reads = append(group.reads, d)
			groups.mutex.Unlock()
			if isSwitchedOn(switchEarlyReads) {
				group.earlySender.Wake()
			}
			return
		}
	}
	var group *readGroup
	if last := len(groups.free) - 1; last >= 0 {
		group, groups.free = groups.free[last], groups.free[:last]
	} else {
		group = &readGroup{gateway: g}
		group.earlySender = d.task.NewCallback(group.sendEarlyReads)
		group.dispatcher, group.onIndex, group.onFrontier = d.task.NewCallback(group.dispatchReads), group.setIndex, group.releaseLocalReads
	}
	group.home, group.indexHomes, group.mark, group.reads = home, indexHomes, mark, append(group.reads, d)
	group.startedAt, groups.open = stagetime.ReadClock(), append(groups.open, group)
	groups.mutex.Unlock()
	if isSwitchedOn(switchEarlyReads) {
		group.earlySender.Wake()
	}
	// Execute would repeat the wait for an unreachable home before it reports that.
	if indexHomes == 0 || g.checkReachable(g.region) != nil {
		group.setIndex(nil)
	} else {
		g.Reads.RequestIndexSince(g.ReadClock(), mark, indexHomes, group.onIndex)
	}
}

func (group *readGroup) setIndex(index readclient.ReadIndex) {
	group.index = index
	group.dispatcher.Wake()
}

// dispatchReads chooses the snapshots, and sends the reads of each other node in one message.
func (group *readGroup) dispatchReads() {
	g, home := group.gateway, group.home
	g.readGroups.mutex.Lock()
	g.readGroups.open = slices.DeleteFunc(g.readGroups.open, func(other *readGroup) bool { return other == group })
	g.readGroups.mutex.Unlock()
	g.DirectReadCounts.Begun.Add(uint64(len(group.reads)))
	if group.index != nil {
		g.waits[stageReadIndex].RecordSince(group.startedAt)
	}
	isReadable := (group.indexHomes == 0 || group.index != nil) && g.Executor.GetRefusedHomes() == 0 && g.checkReachable(home) == nil
	chooser := snapshotChooser{gateway: g, index: group.index, frontier: g.getFrontier(home), homeEra: g.Executor.GetHomeEra()}
	now, needsFlush, localCount := g.ReadClock(), false, 0
	for _, d := range group.reads {
		if d.earlyCount.Load() != 0 {
			if isSwitchedOn(switchEarlyReadsAwaitFeed) && isReadable && chooser.chooseSnapshot(d) {
				group.reads[localCount] = d
				localCount++
			} else {
				d.finishEarlyPart()
			}
		} else if !isReadable || !chooser.chooseSnapshot(d) {
			d.setResult(readclient.StatementResult{Status: readclient.StatementBlocked})
		} else if owner := g.getZoneMap(d.request.Snapshot.Position.Era).GetOwner(d.location.Bucket); !g.isReadInline(owner) {
			needsFlush = g.Reads.QueueStatement(now, owner, &d.request, d.onResult) || needsFlush
		} else {
			group.reads[localCount] = d
			localCount++
		}
	}
	if needsFlush {
		g.Reads.Flush()
	}
	group.reads = slices.Delete(group.reads, localCount, len(group.reads))
	group.awaitFrontier()
}

// awaitFrontier releases each read, which is of this node's rows, once the log has reached its snapshot. They wait together, and
// only for the lowest snapshot: Execute serves a session whose token is further ahead.
func (group *readGroup) awaitFrontier() {
	g := group.gateway
	frontier := g.getFrontier(group.home)
	var lowest txn.Position
	group.reads = slices.DeleteFunc(group.reads, func(d *directRead) bool {
		required := forwarding.GetRequiredPosition(&d.request.Snapshot)
		if frontier.Covers(required) {
			d.releaseLocally()
			return true
		}
		lowest = txn.MinPosition(cmp.Or(lowest, required), required)
		return false
	})
	if len(group.reads) == 0 {
		group.releaseLocalReads()
	} else {
		forwarding.AwaitPosition(g.Executor, group.home, lowest, group.onFrontier)
	}
}

// releaseLocalReads ends group.
func (group *readGroup) releaseLocalReads() {
	for _, d := range group.reads {
		d.releaseLocally()
	}
	clear(group.reads)
	group.reads, group.index = group.reads[:0], nil
	groups := &group.gateway.readGroups
	groups.mutex.Lock()
	defer groups.mutex.Unlock()
	groups.free = append(groups.free, group)
}

// snapshotChooser gives the reads of one group the snapshots at which source.coverHome and its restarts would arrive. It needs
// no restart, since each read's home is known beforehand.
type snapshotChooser struct {
	gateway *Gateway
	index   readclient.ReadIndex
	// frontier is that of the reads' home on this node, and homeEra the era of the region's own.
	frontier txn.Seal
	homeEra  txn.Era
	// era is that of the previous read, or nil.
	era *eraState
}

// chooseSnapshot sets the snapshot of d, or returns false if only Execute can choose it.
func (c *snapshotChooser) chooseSnapshot(d *directRead) bool {
	g, location := c.gateway, d.location
	snapshot := readclient.Snapshot{
		Home: location.Home, Era: c.homeEra, Position: c.frontier.GetLastPosition(),
		CoversGlobal: location.ReadsGlobal, CoversErasures: d.needsErasureBarrier(g.region),
	}
	if d.mode == ReadFresh {
		// The read index of the region's own home covers every write that the region has acknowledged.
		snapshot.Position = txn.MaxSeal(c.index[g.region], c.index[location.Home]).GetLastPosition()
	}
	if d.mode != ReadStale {
		snapshot.Position = txn.MaxPosition(snapshot.Position, d.token)
		snapshot.Era = max(snapshot.Era, snapshot.Position.Era)
	}
	if snapshot.CoversErasures {
		snapshot.Barrier = c.index[g.region]
	}
	if c.era == nil || c.era.number != snapshot.Era {
		c.era = g.findEra(snapshot.Era)
	}
	// With a barrier in a later era, each read needs checkNotDropped.
	if c.era == nil || snapshot.Barrier.Era > snapshot.Era {
		return false
	}
	if number := snapshot.Position.Era; number != snapshot.Era {
		if other := g.findEra(number); location.ReadsGlobal || other == nil || !d.prepared.IsCurrent(other.catalog) {
			if d.mode == ReadStale {
				return false
			}
			snapshot.Position = txn.Position{Era: snapshot.Era}
		}
	}
	d.request.Snapshot, d.definitionsAt = snapshot, c.era.getDefinitionsPosition(snapshot.Position)
	return true
}
