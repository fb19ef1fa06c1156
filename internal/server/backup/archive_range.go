package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

// ArchiveEnd describes the ends of chains of a continuous backup.
type ArchiveEnd struct {
	// Seal is the lowest through which a chain is complete, and Time the earliest. They may be of different chains.
	Seal txn.Seal
	Time txn.Time
	// Reason says why the backup gets no further changes, or is "".
	Reason string `json:",omitempty"`
}

// Merge returns the end of the chains of both e and other. e may be nil.
func (e *ArchiveEnd) Merge(other ArchiveEnd) *ArchiveEnd {
	if e == nil {
		return &other
	}
	return &ArchiveEnd{txn.MinSeal(e.Seal, other.Seal), min(e.Time, other.Time), max(e.Reason, other.Reason)}
}

// Boundary is the first change that a restore omits.
type Boundary struct {
	// Seal covers the earlier changes, and not this one.
	Seal txn.Seal
	Time txn.Time
}

// newBoundary places a change of home Global before all others of its era, whatever their times.
func newBoundary(change *archive.Row) Boundary {
	if isGlobal(change.Key.GetHome()) {
		return Boundary{changelog.GetEraEnd(change.Position.Era - 1), change.Position.Time}
	}
	return Boundary{txn.Seal{Era: change.Position.Era, Time: change.Position.Time - 1}, change.Position.Time}
}

// SelectFirstBoundary returns the earlier of a and b, either of which may be nil.
func SelectFirstBoundary(a, b *Boundary) *Boundary {
	if a == nil || b != nil && b.Seal.Less(a.Seal) {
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

// readArchiveEnd ignores damaged increments at the end of a chain, so that the earlier ones can be restored.
func (a *Agent) readArchiveEnd(b *archive.Backup) (end *ArchiveEnd, _ error) {
	chains, err := a.listChains(b)
	if err != nil {
		return nil, err
	}
	for _, chain := range chains {
		last, err := chain.ReadLast()
		for number := last.Number; errors.Is(err, archive.ErrCorrupt); number-- {
			reason := err.Error()
			last, err = chain.ReadIncrement(number - 1)
			last.EndReason = reason
		}
		if err != nil {
			return nil, err
		}
		end = end.Merge(ArchiveEnd{last.Through.GetCompleteSeal(), last.Time, cmp.Or(last.EndReason, findLedgerEndReason(a.openRepository(b.Lineage), b.ID))})
	}
	return end, nil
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

func findChainBoundary(chain archive.Chain, until txn.Time, seal txn.Seal) (first *Boundary, _ error) {
	lastNumber, err := chain.FindLastNumber()
	if err != nil {
		return nil, err
	}
	// A damaged increment turns the search toward the start, so it matters only if the restore needs it.
	index := sort.Search(int(lastNumber), func(index int) bool {
		found, err := chain.ReadIncrement(uint64(index) + 1)
		return err != nil || found.MaxTime > until || changelog.NewSealCursor(seal).Less(found.Through)
	})
	previous, err := chain.ReadIncrement(uint64(index))
	for err == nil && first == nil && previous.Number < lastNumber {
		var next archive.Increment
		var changes []archive.Row
		if next, err = chain.ReadSuccessor(previous); err == nil {
			changes, err = chain.ReadChanges(next)
		}
		if (errors.Is(err, archive.ErrCorrupt) || errors.Is(err, fs.ErrNotExist)) && (until <= previous.Time || !previous.Through.Less(changelog.NewSealCursor(seal))) {
			return &Boundary{previous.Through.GetCompleteSeal(), previous.Time + 1}, nil
		}
		for i := range changes {
			if changes[i].Position.Time > until || !isCovered(seal, &changes[i]) {
				first = SelectFirstBoundary(first, new(newBoundary(&changes[i])))
			}
		}
		previous = next
	}
	return first, err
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
