package gateway

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
)

// errRestart stops a read-only execution whose snapshot has turned out wrong for a home that it
// touched later. The snapshot's bounds have moved, and the execution starts again.
var errRestart = errors.New("read needs another snapshot")

// snapshot chooses the one position at which a read-only transaction runs. Which homes it reads is
// known only as it runs, and a position that is higher than necessary would wait for another region's
// log. So the first home touched sets the position, and a later one may force a restart.
type snapshot struct {
	position txn.Position
	// mode is shard.ReadWithoutWaiting while the position is chosen so that nothing waits.
	mode shard.ReadMode
	// covered is the homes for which position is valid. It is empty until position is chosen.
	covered txn.HomeSet
	// floor and ceiling are what earlier executions have learned. A zero ceiling is no bound.
	floor, ceiling txn.Position
	// seals holds, for each home in sealed, its read index in mode fresh and otherwise its frontier.
	seals  []txn.Seal
	sealed txn.HomeSet
	// barrier is the read index of this region's home, once the current statement has needed it.
	barrier    txn.Seal
	hasBarrier bool
	// isFixed is set if a client has seen results, so that no restart is possible.
	isFixed bool
	// refusesWrites is set if plans may write, unlike those of the current era. A write that is reached ends the snapshot.
	refusesWrites bool
	// skippedErasures has the positions that skipQuarantinedErasure has passed over.
	skippedErasures []txn.Position
	// plans is the statements that are running.
	plans       []*sql.Prepared
	inlinePlans [1]*sql.Prepared
}

func (p *snapshot) restartBelow(position txn.Position) error {
	p.ceiling = position.GetPredecessor()
	return errRestart
}

// replaceTooOld is for a snapshot whose versions are gone from a node that has reached frontier. That
// need not mean that it is old: a node that restarts keeps only the newest versions. The next snapshot
// then waits for every home to reach frontier, in mode stale too, since no lower one can be served.
func (p *snapshot) replaceTooOld(frontier txn.Position) error {
	if p.isFixed || p.mode == shard.ReadWithoutWaiting && frontier.Time.Sub(p.position.Time) > shard.MaxSnapshotAge {
		return newSnapshotTooOldError()
	}
	p.mode, p.floor, p.ceiling = shard.ReadWaiting, txn.MaxPosition(p.floor, frontier), txn.Position{}
	return errRestart
}

// loadSeals makes seals hold homes. The first call includes the region's own home. A seal is loaded
// only once, so that restarts end.
func (src *source) loadSeals(homes txn.HomeSet) error {
	s, p := src.session, src.snapshot
	if homes &^= p.sealed; homes == 0 {
		return nil
	}
	if s.settings.ReadMode != ReadFresh {
		if p.seals == nil {
			p.seals = make([]txn.Seal, s.gateway.Topology.GetHomes().Count())
		}
		for home := range homes.All() {
			p.seals[home] = s.gateway.getFrontier(home)
		}
		p.sealed |= homes
		return nil
	}
	index, err := s.reader.fetchReadIndex(homes)
	if err != nil {
		return err
	}
	if p.seals == nil {
		p.seals, p.barrier, p.hasBarrier = index, index[s.gateway.region], true
	} else {
		// An index is shared between sessions.
		p.seals = slices.Clone(p.seals)
		for home := range homes.All() {
			p.seals[home] = index[home]
		}
	}
	p.sealed |= homes
	return nil
}

// getErasureBarrier returns a seal that covers every erasure acknowledged before the statement began.
func (src *source) getErasureBarrier() (txn.Seal, error) {
	if p, region := src.snapshot, src.session.gateway.region; !p.hasBarrier {
		index, err := src.session.reader.fetchReadIndex(txn.NewHomeSet(region))
		if err != nil {
			return txn.Seal{}, err
		}
		p.barrier, p.hasBarrier = index[region], true
	}
	return src.snapshot.barrier, nil
}

// coverHome makes the snapshot valid for reading home, or returns errRestart.
func (src *source) coverHome(home txn.Home) error {
	s, p := src.session, src.snapshot
	if p.covered.Contains(home) {
		return nil
	}
	region := s.gateway.region
	eraStart := txn.Position{Era: src.era.number}
	if err := src.loadSeals(txn.NewHomeSet(region, home).Without(txn.Global)); err != nil {
		return err
	}
	seal := p.seals[region]
	switch {
	case home == txn.Global:
	case s.settings.ReadMode == ReadFresh:
		// The read index of the region's own home covers every write that the region has acknowledged.
		seal = txn.MaxSeal(seal, p.seals[home])
	default:
		seal = p.seals[home]
	}
	var err error
	switch {
	case p.mode == shard.ReadWithoutWaiting:
		err = src.lowerSnapshot(home, seal.GetLastPosition())
	case home != txn.Global:
		err = src.raiseSnapshot(seal.GetLastPosition())
	case p.covered == 0:
		// The seal is from the first execution, and this one may read the global rows of a later era.
		err = src.raiseSnapshot(txn.MaxPosition(seal.GetLastPosition(), eraStart))
	default:
		err = src.raiseSnapshot(eraStart)
	}
	p.covered = p.covered.With(home)
	s.snapshotTime.Store(int64(max(p.position.Time, 1)))
	return err
}

// raiseSnapshot makes the position at least required, the token and the floor.
func (src *source) raiseSnapshot(required txn.Position) error {
	p := src.snapshot
	if ownEra := p.seals[src.session.gateway.region].Era; ownEra > src.era.number {
		p.floor = txn.MaxPosition(p.floor, txn.Position{Era: ownEra})
		return errRestart
	}
	if p.covered == 0 {
		p.position = txn.MaxPosition(txn.MaxPosition(required, p.floor), src.session.token)
		if p.position.Era < src.era.number && !src.arePlansCurrent(p.position.Era) {
			p.position = txn.Position{Era: src.era.number}
		}
	}
	if p.position.Less(required) || p.position.Era > src.era.number {
		p.floor = txn.MaxPosition(p.position, required)
		return errRestart
	}
	return nil
}

// lowerSnapshot makes the position at most frontier and the ceiling, so that nothing waits.
func (src *source) lowerSnapshot(home txn.Home, frontier txn.Position) error {
	p := src.snapshot
	if p.covered == 0 {
		if p.position = frontier; p.ceiling != (txn.Position{}) {
			p.position = txn.MinPosition(frontier, p.ceiling)
		}
	} else if home != txn.Global && frontier.Less(p.position) {
		p.ceiling = frontier
		return errRestart
	}
	if p.position.Era != src.era.number && (home == txn.Global || !src.arePlansCurrent(p.position.Era)) {
		p.ceiling = p.position
		return errRestart
	}
	return nil
}

// arePlansCurrent reports whether the running statements mean the same in another era.
func (src *source) arePlansCurrent(number txn.Era) bool {
	era, err := src.session.loadEra(number)
	if err != nil {
		return false
	}
	for _, plan := range src.snapshot.plans {
		if !plan.IsCurrent(era.catalog) {
			return false
		}
	}
	return true
}
