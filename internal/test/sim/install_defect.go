package sim

import "github.com/domicile-db/domicile/internal/exec/shard"

// These are the values of shard.Defect.
const (
	InstallUnderPlaceholder Defect = iota + 200
	InstallUnderSpanWriter
	InstallWithoutOutcome
	AcceptOneVerdict
	ForgetVerdicts
	ForgetDetachedParts
	RepeatFinishedParts
	DetachWithoutSection
	DetachWithoutOutcome
	UndoUnderSpanWriter
	ExecuteWithoutHandoff
	SkipChangedRows
	ScanForeignRows
)

var shardDefects = map[Defect]shard.Defect{
	InstallUnderPlaceholder: shard.InstallUnderPlaceholder, InstallUnderSpanWriter: shard.InstallUnderSpanWriter,
	InstallWithoutOutcome: shard.InstallWithoutOutcome, AcceptOneVerdict: shard.AcceptOneVerdict, ForgetVerdicts: shard.ForgetVerdicts,
	ForgetDetachedParts: shard.ForgetDetachedParts, RepeatFinishedParts: shard.RepeatFinishedParts,
	DetachWithoutSection: shard.DetachWithoutSection, DetachWithoutOutcome: shard.DetachWithoutOutcome, UndoUnderSpanWriter: shard.UndoUnderSpanWriter,
	ExecuteWithoutHandoff: shard.ExecuteWithoutHandoff, SkipChangedRows: shard.SkipChangedRows, ScanForeignRows: shard.ScanForeignRows,
}
