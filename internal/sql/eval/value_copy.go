package eval

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// foreignCopySerialBit gives a foreign copy another Owner than the values in the gateway's own personal section, which
// can be stored only in the gateway's home.
const foreignCopySerialBit = 1 << 63

// IsCreatedBy reports whether reference belongs to the transaction whose txn.Record.ReferenceOwner is owner, in any home.
func IsCreatedBy(reference txn.Reference, owner txn.ID) bool {
	return reference.Owner.Origin == owner.Origin && (reference.Owner.Serial^owner.Serial)&^foreignCopySerialBit == 0
}

var copySite = NewSite("copy to another partition")

// CopyValue returns a new reference to the value of source, for the row at target. Nodes exchange no personal value, so one that moves to
// another bucket must pass through the record's personal section. For another home than the gateway's, a node of that
// home adds it there (see Oracle.ListForeignCopies).
func (c *Context) CopyValue(source value.Value, target txn.Key) (value.Value, error) {
	inputs := []value.Value{source}
	if c.CheckResidency(source) == nil {
		if c.Mode != Replay {
			c.Oracle.addCopyTarget(target)
		}
		return c.Compute(copySite, inputs, func() (Outcome, error) {
			plain, err := c.Resolve(source)
			return Outcome{Personal: EncodePersonal(plain)}, err
		})
	}
	var added *txn.ValueCopy
	entry, err := c.findOutcome(copySite, inputs, func() (Outcome, error) {
		added = &txn.ValueCopy{Key: slices.Clone(source.GetReference().Key), Source: source.GetReference().Reference, Target: c.Oracle.allocateReference(nil)}
		added.Target.Owner.Serial ^= foreignCopySerialBit
		return Outcome{Disclosed: value.NewReference(value.Reference{Reference: added.Target})}, nil
	})
	if err != nil {
		return value.Null, err
	}
	if added != nil {
		entry.foreignCopy = added
	}
	return c.deriveValue(entry.result.GetReference().Reference, inputs), nil
}

func (o *Oracle) addCopyTarget(target txn.Key) {
	if o.copyTargets == nil {
		o.copyTargets = map[string]bool{}
	}
	o.copyTargets[string(target.PartitionValue())] = true
}

// HasCopies reports whether the transaction has copied a value of the gateway's home to another partition.
func (o *Oracle) HasCopies() bool { return o.copyTargets != nil }

// FindOrigin returns a key in the partition whose stored values reference may derive from, or nil if it may derive from
// several partitions. reference.Key is not nil.
func (o *Oracle) FindOrigin(reference value.Reference) txn.Key {
	if reference.Subject == SeveralSubjects || o != nil && reference.Owner == o.owner && o.copyTargets[string(reference.Key.PartitionValue())] {
		return nil
	}
	return reference.Key
}

// ListForeignCopies returns the copies of the current attempt whose values other homes have. A copy of a copy follows it.
func (o *Oracle) ListForeignCopies() (copies []txn.ValueCopy) {
	if o == nil {
		return nil
	}
	for _, entry := range o.used {
		if entry.foreignCopy != nil {
			copies = append(copies, *entry.foreignCopy)
		}
	}
	return copies
}
