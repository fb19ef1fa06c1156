package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// NoSlot is the slot of an Operand that is a constant.
const NoSlot = -1

// Operand is a value that is known before execution: the parameter in Slot, or Constant.
type Operand struct {
	Slot     int
	Constant value.Value
}

// GetValue returns the value of o in an execution with slots.
func (o *Operand) GetValue(slots []value.Value) value.Value {
	if o.Slot == NoSlot {
		return o.Constant
	}
	return slots[o.Slot]
}

// Partition names the rows with one home and one partition value.
type Partition struct {
	// HomeName is nil for a table without a home column, whose rows are in TableHome.
	HomeName  *Operand
	TableHome txn.Home
	Value     Operand
}

// Locality is what a SELECT reads, if its arguments determine that. Such a statement also needs nothing of its
// session but the role and the time zone, and its steps bound its time. So any node can run it.
type Locality struct {
	// Partitions has an element for each scan of a table that is not global.
	Partitions                 []Partition
	ReadsGlobal, ReadsPersonal bool
	// Flat is nil unless the statement also has that form.
	Flat *FlatRead
}

// localityBuilder collects the Locality of a statement while it is compiled.
type localityBuilder struct {
	Locality
	// fixedColumns holds the home and partition columns of the scans so far.
	fixedColumns map[*column]*Operand
	scans        []generatedScan
	// isUnknown means that the statement has no Locality.
	isUnknown bool
}

// findOperand returns nil unless k compares its column with one value that is known before execution.
func (l *localityBuilder) findOperand(k *constraint) *Operand {
	if k == nil || !k.isSingleValue() || k.isRounded || k.conjunct.isPersonal() {
		return nil
	}
	e := k.operands[0]
	for e.isCall(castName) && haveSameEncoding(e.typ.Kind, e.args[0].typ.Kind) {
		e = e.args[0]
	}
	switch e.op {
	case opConstant:
		return &Operand{Slot: NoSlot, Constant: e.constant}
	case opParameter:
		return &Operand{Slot: e.slot}
	case opColumn:
		return l.fixedColumns[e.column]
	default:
		return nil
	}
}

// staysInPartition reports whether every branch of path has the home and the first equality of first, and needs no other partition.
func (path *accessPath) staysInPartition(first *accessPath) bool {
	return !slices.ContainsFunc(path.listBranches(), func(b branch) bool {
		return len(b.prefix) == 0 || b.prefix[0] != first.prefix[0] || b.prefix[0].isNullTest || b.home != first.home || b.index != nil && b.index.HasExpressions() ||
			!b.item.table.NewReader(b.index, b.item.relation.listUsedOrdinals()).StaysInPartition()
	})
}

func (l *localityBuilder) addScan(path *accessPath, scan *tableScan) {
	l.scans = append(l.scans, generatedScan{path, scan})
	scanned := path.item.table
	homeOrdinal := scanned.Definition.GetHomeColumn()
	if homeOrdinal < 0 && scanned.Definition.Home == txn.Global {
		l.ReadsGlobal = true
		return
	}
	first := path.listBranches()[0].accessPath
	if !path.staysInPartition(first) {
		l.isUnknown = true
		return
	}
	path = first
	homeName, partitionValue := l.findOperand(path.home), l.findOperand(path.prefix[0])
	if partitionValue == nil || homeName == nil && homeOrdinal >= 0 {
		l.isUnknown = true
		return
	}
	l.Partitions = append(l.Partitions, Partition{HomeName: homeName, TableHome: scanned.Definition.Home, Value: *partitionValue})
	l.ReadsPersonal = l.ReadsPersonal || scan.flags&kv.WithPersonal != 0
	if l.fixedColumns == nil {
		l.fixedColumns = map[*column]*Operand{}
	}
	l.fixedColumns[scan.relation.columns[path.prefix[0].ordinal]] = partitionValue
	if homeName != nil {
		l.fixedColumns[scan.relation.columns[homeOrdinal]] = homeName
	}
}

// getLocality returns nil if the statement with effects has none.
func (l *localityBuilder) getLocality(effects Effects) *Locality {
	if l.isUnknown || len(l.Partitions) == 0 || effects.HasWrites() || effects.LocksRows || effects.IsVolatile || effects.CallsSessionFunction {
		return nil
	}
	return new(l.Locality)
}
