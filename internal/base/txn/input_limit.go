package txn

// Replicas must agree on these limits, so they are part of the record format.
const (
	// MaxSpanRowCount bounds InputSize.SpanRowCount in every record.
	MaxSpanRowCount = 1_000_000
	// maxKeyInputBytes bounds InputSize.KeyBytes in a record with an InputLimit. Those rows are never streamed.
	maxKeyInputBytes = 256 << 20
	maxInputLimit    = 62
)

// InputSize measures the rows in a footprint just below a position. It does not depend on the placement.
type InputSize struct {
	// KeyBytes counts the rows at Footprint.Keys, except for mode Add, whose exact rows a replica may not know.
	KeyBytes int
	// SpanBytes counts the rows in Footprint.Spans, with their keys.
	SpanBytes, SpanRowCount int
}

// AddKeyRow counts the row of rowLength bytes at a key with mode.
func (s *InputSize) AddKeyRow(mode Mode, rowLength int) {
	if mode != Add {
		s.KeyBytes += rowLength
	}
}

// AddSpanRow counts the row of rowLength bytes at a key in a span.
func (s *InputSize) AddSpanRow(key Key, rowLength int) {
	s.SpanBytes += len(key) + rowLength
	s.SpanRowCount++
}

// InputLimit is the base-2 logarithm of the bytes that a record's footprint may hold when it executes.
type InputLimit uint8

// NoInputLimit leaves only MaxSpanRowCount. Every record of batch version 1 has it.
const NoInputLimit InputLimit = 0

// GetMaxBytes returns the bounds on KeyBytes + SpanBytes, and on KeyBytes. l is not NoInputLimit.
func (l InputLimit) GetMaxBytes() (totalBytes, keyBytes int) {
	return 1 << l, min(1<<l, maxKeyInputBytes)
}

// IsExceededBy reports whether a record with inputs of size fails. It then also fails with any larger size.
func (l InputLimit) IsExceededBy(size InputSize) bool {
	totalBytes, keyBytes := l.GetMaxBytes()
	return size.SpanRowCount > MaxSpanRowCount || l != NoInputLimit && (size.KeyBytes+size.SpanBytes > totalBytes || size.KeyBytes > keyBytes)
}
