package txn

// A home's log that has lost committed batches takes them back from a mirror, which has only their public sections.
const (
	// LostValue is stored for each personal value of such a batch. No encoded value equals it.
	LostValue = "\xff"
	// LostSection is the personal section of each record in such a batch. It gives the zero Reference, which no
	// transaction creates, the value LostValue.
	LostSection = "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01" + LostValue
)

// DiscardedValue replaces each personal value of a row that no erasure can reach, and that a node keeps only for the replay of a
// transaction in doubt. No encoded value equals it.
const DiscardedValue = LostValue + LostValue
