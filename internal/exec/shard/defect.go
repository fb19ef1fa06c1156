package shard

// Defect is a rule that an Engine breaks, to show that the simulation notices. A server has the zero value, which breaks none.
type Defect uint8

// These apply to the records that are installed without a transaction.
const (
	// InstallUnderPlaceholder ignores the lower placeholders of a written key.
	InstallUnderPlaceholder Defect = iota + 1
	// InstallUnderSpanWriter ignores the lower transactions that may write a span with the key.
	InstallUnderSpanWriter
	// InstallWithoutOutcome omits the call of Config.OnExecuted.
	InstallWithoutOutcome
)

// These apply to cross-border records.
const (
	// AcceptOneVerdict validates a record for which any home has a verdict.
	AcceptOneVerdict Defect = iota + 16
	// ForgetVerdicts restores the pending records of a checkpoint without their verdicts.
	ForgetVerdicts
	// ForgetDetachedParts omits the detached parts from a checkpoint.
	ForgetDetachedParts
	// RepeatFinishedParts restores a detached part in all homes of its record.
	RepeatFinishedParts
	// DetachWithoutSection gives a detached part no personal section.
	DetachWithoutSection
	// DetachWithoutOutcome omits the call of Config.OnExecuted for a validated record, except at its responder.
	DetachWithoutOutcome
	// UndoUnderSpanWriter takes the version below a placeholder from a verdict although a lower transaction has yet to write it.
	UndoUnderSpanWriter
)

// These apply to moves of buckets.
const (
	// ExecuteWithoutHandoff lets a new owner use its rows before the old one has sent their last versions.
	ExecuteWithoutHandoff Defect = iota + 32
	// SkipChangedRows makes a source track no write.
	SkipChangedRows
	// ScanForeignRows makes scans return the rows that a node stores and does not own.
	ScanForeignRows
)
