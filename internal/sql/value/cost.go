package value

import (
	"strings"

	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

// One step, the unit of a transaction's work budget, reads this much of a value.
const (
	comparedBytesPerStep = 4096
	parsedBytesPerStep   = 8
	elementsPerStep      = 16
)

// minLargeSize is the number of bytes, or of fractional digits, from which reading a value can cost a step.
const minLargeSize = 64

// IsLarge is false if CountReadSteps would be negligible.
func (v Value) IsLarge() bool { return len(v.data) >= minLargeSize || v.extra >= minLargeSize }

// CountReadSteps returns the work of comparing v, of encoding it as a key, or of one arithmetic operation on it.
// Replicas must agree on it, so it is part of the program format.
func (v Value) CountReadSteps() int {
	switch v.kind {
	case Numeric:
		return decimal.CountArithmeticSteps(8*len(v.data) + 4*int(max(v.extra, 0)))
	case JSONB, JSON, Record:
		return len(v.data) / parsedBytesPerStep
	case Array:
		return v.GetLength()/elementsPerStep + len(v.data)/comparedBytesPerStep
	}
	return len(v.data) / comparedBytesPerStep
}

// Clone returns v in memory of its own, so that it does not retain a larger value that it is a part of.
func (v Value) Clone() Value {
	v.data = strings.Clone(v.data)
	return v
}
