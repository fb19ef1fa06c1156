package purge

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// LogScrubber removes dead values from personal log files that cannot be deleted. While two replicas of some rows
// are down, those files are the only copy of the rows' live values outside one zone.
type LogScrubber struct {
	// ScrubSections is logserver.Runner.ScrubSections.
	ScrubSections func(through txn.Seal, scrub func(section []byte) []byte) error
	// VisitReferences calls visit with every reference that a row of the home has at seal.
	VisitReferences func(seal txn.Seal, visit func(txn.Reference)) error
}

// RemoveDeadValues empties each value of the records through seal that no row refers to at seal. No later transaction can
// store it, unless its own record has the value too. The references stay, so a replay stores the empty values, which
// read as erased, until it reaches the transactions that removed them.
func (s LogScrubber) RemoveDeadValues(seal txn.Seal) error {
	dead := map[txn.Reference]bool{}
	err := s.ScrubSections(seal, func(section []byte) []byte {
		for reference, value := range personal.Values(section).All() {
			if len(value) > 0 {
				dead[reference] = true
			}
		}
		return section
	})
	if err == nil && len(dead) > 0 {
		err = s.VisitReferences(seal, func(reference txn.Reference) { delete(dead, reference) })
	}
	if err != nil || len(dead) == 0 {
		return err
	}
	return s.ScrubSections(seal, func(section []byte) []byte {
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
