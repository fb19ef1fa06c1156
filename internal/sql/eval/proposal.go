package eval

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A client's personal value has no data subject until a row stores it, and a BEFORE trigger can still change that row's key.
// So the copies that such a trigger makes are recorded, and compared with the row afterwards.

// getProposalBit gives all triggers beyond the last bit the same one, which can only add refusals.
func getProposalBit(index int) uint32 { return 1 << min(index, 31) }

// TrackCopies calls run, which may replace elements of values. It returns the rows that have received one of values that had no
// data subject, or a value that derives from it. Only their Key and Subject are set.
func (c *Context) TrackCopies(values []value.Value, run func() error) ([]value.Reference, error) {
	index, originals := len(c.ProposalCopies), map[value.Value]value.Value{}
	for ordinal, v := range values {
		if v.IsReference() && len(v.GetReference().Key) == 0 {
			marked := v.GetReference()
			marked.Proposals |= getProposalBit(index)
			values[ordinal] = value.NewReference(marked)
			originals[values[ordinal]] = v
		}
	}
	if len(originals) == 0 {
		return nil, run()
	}
	c.ProposalCopies = append(c.ProposalCopies, nil)
	defer func() { c.ProposalCopies = c.ProposalCopies[:index] }()
	err := run()
	for ordinal, v := range values {
		if original, isUnchanged := originals[v]; isUnchanged {
			values[ordinal] = original
		} else if v.IsReference() {
			unmarked := v.GetReference()
			unmarked.Proposals &= 1<<min(index, 32) - 1
			values[ordinal] = value.NewReference(unmarked)
		}
	}
	return c.ProposalCopies[index], err
}

// RecordCopy notes that the row at key, whose subject table is subject, receives source. A branch that is not taken has no effect.
func (c *Context) RecordCopy(source value.Reference, key txn.Key, subject txn.RelationID) {
	for index := 0; index < len(c.ProposalCopies) && c.probeDepth == 0; index++ {
		if source.Proposals&getProposalBit(index) != 0 {
			c.ProposalCopies[index] = append(c.ProposalCopies[index], value.Reference{Key: slices.Clone(key), Subject: subject})
		}
	}
}
