package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
)

// ArchiveEnd describes the ends of chains of a continuous backup.
type ArchiveEnd struct {
	// Seal is the lowest through which a chain is complete, and Time the earliest. They may be of different chains.
	Seal txn.Seal
	Time txn.Time
	// Reason says why the backup gets no further changes, or is "".
	Reason string `json:",omitempty"`
	// Damage names the damaged file that follows Seal, or is "" if the archive ends there.
	Damage string            `json:",omitempty"`
	Loss   archive.ValueLoss `json:",omitzero"`
}

// Merge returns the end of the chains of both e and other. e may be nil.
func (e *ArchiveEnd) Merge(other ArchiveEnd) *ArchiveEnd {
	if e == nil {
		return &other
	}
	first := slices.MinFunc([]ArchiveEnd{*e, other}, func(a, b ArchiveEnd) int { return cmp.Or(a.Seal.Compare(b.Seal), cmp.Compare(a.Damage, b.Damage)) })
	return &ArchiveEnd{first.Seal, min(e.Time, other.Time), max(e.Reason, other.Reason), first.Damage, e.Loss.Merge(other.Loss)}
}

// Boundary is the first change that a restore omits.
type Boundary struct {
	// Seal covers the earlier changes, and not this one.
	Seal txn.Seal
	Time txn.Time
	// Damage, unless it is "", names a damaged file at which the search has ended instead.
	Damage string `json:",omitempty"`
}

// newBoundary places a change of home Global before all others of its era, whatever their times.
func newBoundary(change *archive.Row) Boundary {
	if isGlobal(change.Key.GetHome()) {
		return Boundary{Seal: changelog.GetEraEnd(change.Position.Era - 1), Time: change.Position.Time}
	}
	return Boundary{Seal: txn.Seal{Era: change.Position.Era, Time: change.Position.Time - 1}, Time: change.Position.Time}
}

// SelectFirstBoundary returns the earlier of a and b, either of which may be nil. One with Damage precedes the others.
func SelectFirstBoundary(a, b *Boundary) *Boundary {
	switch {
	case a == nil || b == nil:
		return cmp.Or(a, b)
	case a.Damage == "" && b.Damage != "", (a.Damage == "") == (b.Damage == "") && b.Seal.Less(a.Seal):
		return b
	}
	return a
}

// isCovered reports whether a restore at seal has change.
func isCovered(seal txn.Seal, change *archive.Row) bool { return newBoundary(change).Seal.Less(seal) }

// FormatTime returns t in RFC 3339.
func FormatTime(t txn.Time) string { return time.UnixMicro(int64(t)).UTC().Format(time.RFC3339Nano) }

// listChains returns the region's chains of b.
func (a *Agent) listChains(b *archive.Backup) (chains []archive.Chain, _ error) {
	seal, err := b.ReadCatalogSeal()
	for home := range a.listOwnHomes().All() {
		chains = append(chains, b.OpenChain(home, seal))
	}
	return chains, err
}

func (a *Agent) readArchiveEnd(b *archive.Backup) (end *ArchiveEnd, _ error) {
	chains, err := a.listChains(b)
	if err != nil {
		return nil, err
	}
	r := a.openRepository(b.Lineage)
	if r.FindBackup(b.ID).Phase == repository.Unknown {
		_ = r.Refresh() // a restore meets the same error, and a listing must work without the repository
	}
	for _, chain := range chains {
		recordedNumber, _ := r.ReadChainEnd(r.FindBackup(b.ID), chain.GetHome())
		found, err := readChainEnd(chain, recordedNumber)
		if err != nil {
			return nil, err
		}
		found.Reason = cmp.Or(found.Reason, findLedgerEndReason(r, b.ID))
		end = end.Merge(found)
	}
	return end, nil
}

// readChainEnd passes over damaged increments at the end of chain, so that the earlier ones can be restored. chain is known to have
// had the increment recordedNumber.
func readChainEnd(chain archive.Chain, recordedNumber uint64) (ArchiveEnd, error) {
	number, err := chain.FindLastNumber()
	if err != nil {
		return ArchiveEnd{}, err
	}
	var damage error
	if number == 0 {
		if damage = chain.CheckMarker(); damage != nil && !archive.IsDamage(damage) {
			return ArchiveEnd{}, damage
		}
	}
	if number < recordedNumber && damage == nil {
		// The error of this increment names the first missing file.
		number++
	}
	for ; ; number-- {
		last, err := chain.ReadIncrement(number)
		switch {
		case err == nil && damage == nil:
			return ArchiveEnd{Seal: last.Through.GetCompleteSeal(), Time: last.Time, Reason: last.EndReason, Loss: last.Loss}, nil
		case err == nil:
			return ArchiveEnd{Seal: last.Through.GetCompleteSeal(), Time: last.Time, Reason: damage.Error(), Damage: damage.Error(), Loss: last.Loss}, nil
		// Two files in a row with an unknown version are those of a later release.
		case !archive.IsDamage(err) || errors.Is(err, archive.ErrUnknownVersion) && errors.Is(damage, archive.ErrUnknownVersion):
			return ArchiveEnd{}, err
		}
		damage = err
	}
}

// findBoundary returns the region's first change that is later than request.Until or above request.Seal, or nil.
func (a *Agent) findBoundary(request *Request) (first *Boundary, _ error) {
	err := a.useBackup(request, func(b *archive.Backup) error {
		chains, err := a.listChains(b)
		for i := 0; i < len(chains) && err == nil; i++ {
			var found *Boundary
			found, err = findChainBoundary(chains[i], request.Until, request.Seal)
			first = SelectFirstBoundary(first, found)
		}
		return err
	})
	return first, err
}

// findChainBoundary fails if a file that until needs is damaged. If until is txn.NoDeadline, it returns that as Boundary.Damage.
func findChainBoundary(chain archive.Chain, until txn.Time, seal txn.Seal) (first *Boundary, err error) {
	lastNumber, err := chain.FindLastNumber()
	if err != nil {
		return nil, err
	}
	end := changelog.NewSealCursor(seal)
	// A damaged increment turns the search toward the start, so it matters only if the restore needs it.
	index := sort.Search(int(lastNumber), func(index int) bool {
		found, readErr := chain.ReadIncrement(uint64(index) + 1)
		if !archive.IsDamage(readErr) {
			err = cmp.Or(err, readErr)
		}
		return readErr != nil || found.MaxTime > until || end.Less(found.Through)
	})
	if err != nil {
		return nil, err
	}
	previous, err := chain.ReadIncrement(uint64(index))
	for err == nil && previous.Number < lastNumber {
		var next archive.Increment
		var changes []archive.Row
		if next, err = chain.ReadSuccessor(previous); err == nil {
			changes, err = chain.ReadChanges(next)
		}
		if archive.IsDamage(err) {
			return newDamageBoundary(previous, until, seal, err)
		}
		for i := range changes {
			if changes[i].Position.Time > until || !isCovered(seal, &changes[i]) {
				first = SelectFirstBoundary(first, new(newBoundary(&changes[i])))
			}
		}
		if previous = next; first != nil || err != nil {
			break
		}
		// The remaining increments are all above seal. Those of an idle home are empty, however long another has been down.
		if previous, err = chain.SkipEmptyIncrements(next, lastNumber); archive.IsDamage(err) {
			return newDamageBoundary(next, until, seal, err)
		}
	}
	return first, err
}

// newDamageBoundary is the result of findChainBoundary if damage follows previous.
func newDamageBoundary(previous archive.Increment, until txn.Time, seal txn.Seal, damage error) (*Boundary, error) {
	found := &Boundary{Seal: previous.Through.GetCompleteSeal(), Time: previous.Time + 1}
	switch {
	case until <= previous.Time || !found.Seal.Less(seal):
	case until == txn.NoDeadline:
		found.Damage = damage.Error()
	default:
		return nil, fmt.Errorf("cannot read the changes after %s: %w", FormatTime(previous.Time), damage)
	}
	return found, nil
}

// visitChain calls visit with each change of chain that seal covers. It fails if the chain ends before seal.
func visitChain(chain archive.Chain, seal txn.Seal, visit func(changes []archive.Row) error) error {
	increment, err := chain.ReadIncrement(0)
	for err == nil && increment.Through.GetCompleteSeal().Less(seal) {
		previous := increment
		var changes []archive.Row
		if increment, err = chain.ReadSuccessor(previous); err == nil {
			changes, err = chain.ReadChanges(increment)
		}
		if err != nil {
			return fmt.Errorf("cannot read the changes after %s: %w", FormatTime(previous.Time), err)
		}
		err = visit(slices.DeleteFunc(changes, func(change archive.Row) bool { return !isCovered(seal, &change) }))
	}
	return err
}
