package purge

import (
	"context"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// LogScrubber removes dead values from personal log files that cannot be deleted. While two replicas of some rows
// are down, those files are the only copy of the rows' live values outside one zone.
type LogScrubber struct {
	// ScrubSections is logserver.Runner.ScrubSections.
	ScrubSections func(through txn.Seal, scrub func(header *txn.Header, section []byte) []byte) error
	// CoversRecord reports whether VisitReferences sees all rows that a record may have written.
	CoversRecord func(*txn.Header) bool
	// VisitReferences calls visit with every reference that a row of the home has at seal.
	VisitReferences func(ctx context.Context, seal txn.Seal, visit func(txn.Reference)) error
}

// mayScrubRecord excludes the records of origin 0. Those are no transactions: their personal section is a
// command of package hometransfer, and holds no personal value.
func (s LogScrubber) mayScrubRecord(header *txn.Header) bool {
	return header.ID.Origin != 0 && s.CoversRecord(header)
}

// RemoveDeadValues empties each value of the records through seal that no row refers to at seal. No later transaction can
// store it, unless its own record has the value too. The references stay, so a replay stores the empty values, which
// read as erased, until it reaches the transactions that removed them.
func (s LogScrubber) RemoveDeadValues(ctx context.Context, seal txn.Seal) error {
	dead := map[txn.Reference]bool{}
	err := s.ScrubSections(seal, func(header *txn.Header, section []byte) []byte {
		isCovered := s.mayScrubRecord(header)
		for reference, value := range personal.Values(section).All() {
			if isCovered && len(value) > 0 {
				dead[reference] = true
			}
		}
		return section
	})
	if err == nil && len(dead) > 0 {
		err = s.VisitReferences(ctx, seal, func(reference txn.Reference) { delete(dead, reference) })
	}
	if err != nil || len(dead) == 0 {
		return err
	}
	return s.ScrubSections(seal, func(header *txn.Header, section []byte) []byte {
		if !s.mayScrubRecord(header) {
			return section
		}
		var scrubbed personal.Values
		for reference, value := range personal.Values(section).All() {
			if dead[reference] {
				value = nil
			}
			scrubbed = scrubbed.Append(reference, value)
		}
		return scrubbed
	})
}
