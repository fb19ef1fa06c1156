package backup

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

// ProtocolVersion is the version of the Request that a command sends. A node takes each cluster version that it supports.
const ProtocolVersion = clusterversion.Min

// Command names one step of a backup or a restore.
type Command string

// The commands that return when they are done.
const (
	// List returns the fields of Response from Backups on.
	List Command = "list"
	// ListParts returns Response.Parts.
	ListParts Command = "list_parts"
	// FindBoundary returns Response.Boundary: the region's first change of a continuous backup after Until or above Seal.
	FindBoundary Command = "find_boundary"
	// Create makes the region's directory for Name, ID and CreatedAt.
	Create Command = "create"
	// Register puts Name and ID under the cluster's purge, and returns Response.Token.
	Register Command = "register"
	// Complete writes the region's manifest, with Seal, Segments and PartBuckets.
	Complete Command = "complete"
	// MarkDeleted makes the nodes delete the backup with Name and ID, and returns Response.Token.
	MarkDeleted Command = "mark_deleted"
	// Delete removes the region's files of Name and ID. It fails unless they are this cluster's, and no erasure needs them.
	Delete Command = "delete"
	// DeleteEmpty removes the region's directory Name if it satisfies Summary.IsEmpty.
	DeleteEmpty Command = "delete_empty"
	// Unregister undoes Register, and returns Response.Token.
	Unregister Command = "unregister"
	// Forget is Unregister for a backup whose files may remain. The nodes never register it again.
	Forget Command = "forget"
	// CheckRegion fails if the node is cut off from the other zones of its region.
	CheckRegion Command = "check_region"
	// TakeOver puts the read-only backups and Inherited under the cluster's purge, and returns Response.Token.
	TakeOver Command = "take_over"
	// AdvanceSequences moves the region's counters past SequenceBounds.
	AdvanceSequences Command = "advance_sequences"
	// BeginRestore reserves the empty cluster for the restore JobID, and returns Response.Token.
	BeginRestore Command = "begin_restore"
	// AwaitToken waits until the region serves the catalog at Token.
	AwaitToken Command = "await_token"
	// GetStatus returns the progress of the job JobID. A job that is not polled is canceled.
	GetStatus Command = "get_status"
	// Cancel ends the job JobID.
	Cancel Command = "cancel"
	// SetSeal lets the Export job JobID proceed at Seal.
	SetSeal Command = "set_seal"
	// WriteRows lets the Export job JobID write its rows, once every node has reported Response.IsRegistered.
	// Segments joins the subject segments of the region.
	WriteRows Command = "write_rows"
)

// The commands that start the job JobID. A node runs one at a time.
const (
	// Export returns Response.Parts and the lowest Response.Seal at which the node can write them, and writes them after SetSeal.
	Export Command = "export"
	// Verify reads the region's files.
	Verify Command = "verify"
	// FindSequenceBounds returns Response.SequenceBounds: the values that the backups in Newer have drawn from the sequences
	// of the backup Name, or from those of the cluster if Name is "". The latter has the commits through Until.
	FindSequenceBounds Command = "find_sequence_bounds"
	// Import writes the region's rows to the cluster, with its counters past SequenceBounds.
	Import Command = "import"
	// EndRestore writes the global rows, installs the catalog and registers Inherited.
	EndRestore Command = "end_restore"
	// RepeatErasures applies the erasures that have entered the ledger since the restore. With TakesOver, it first makes the
	// cluster the owner of the region's repository.
	RepeatErasures Command = "repeat_erasures"
	// CompleteTakeOver follows TakeOver. It records the cluster's earlier erasures, and returns Response.UndecidedErasures.
	CompleteTakeOver Command = "complete_take_over"
)

// Request is the argument of domicile.backup_command, as JSON.
type Request struct {
	Version clusterversion.Version
	Command Command
	// Name and ID are those of the backup.
	Name, ID  string
	JobID     string
	CreatedAt time.Time
	// Token is a position that the command follows.
	Token txn.Position
	// Seal is the position of a backup, or that to which a continuous one is restored.
	Seal         txn.Seal
	Segments     []archive.Segment
	IsContinuous bool
	// Until is the argument of FindBoundary, and in later commands the time to which the backup is restored.
	Until txn.Time
	// PartBuckets joins Response.PartBuckets of the region. It is nil if a node of an earlier release has reported none.
	PartBuckets []placement.BucketSet `json:",omitempty"`
	// IsStageCommitted is that of the first region's Response to Verify.
	IsStageCommitted bool
	// MaxRowsPerSecond limits Export, unless it is 0.
	MaxRowsPerSecond int
	// Inherited maps the names of the earlier cluster's backups to their IDs.
	Inherited map[string]string
	TakesOver bool
	// IgnoresUnreadableBackups lets a take-over omit the holders of a continuous backup that it cannot read.
	IgnoresUnreadableBackups bool `json:",omitempty"`
	// LedgerNumbers holds, by region, a Summary.LedgerNumber from before Import.
	LedgerNumbers map[string]uint64
	// LegacyOffsets holds Response.LegacyOffsets by region.
	LegacyOffsets map[string]archive.LedgerOffsets
	// IgnoresTentativeErasures makes a restore return the values of deferred erasures whose outcome is unknown.
	IgnoresTentativeErasures bool
	// Newer maps the names of the backups that may hold subjects which the cluster lacks to their IDs, or to "" if those are unknown.
	Newer          map[string]string
	SequenceBounds []SequenceBound
}

// Response is the result of domicile.backup_command, as JSON. It holds no personal value.
type Response struct {
	Token txn.Position
	Seal  txn.Seal
	Parts []Part
	// Boundary is nil if there is no such change.
	Boundary *Boundary

	IsDone   bool
	RowCount int64
	// IsRegistered means that the key store has the holders of an Export.
	IsRegistered bool
	// Segments holds the subject segments of an Export with IsRegistered, and its other segments once it is done.
	Segments []archive.Segment
	// PartBuckets holds the buckets that each part of an Export has written, once that is done.
	PartBuckets []placement.BucketSet `json:",omitempty"`
	// LegacyOffsets says how much of its own ledger an Import of a backup from before format version 4 has applied.
	LegacyOffsets archive.LedgerOffsets
	// TentativeErasures describes the deferred erasures whose outcome a restore does not know.
	TentativeErasures []string
	// UndecidedErasures describes the erasures that stay pending after a CompleteTakeOver.
	UndecidedErasures []string
	// MissingValues is set once a Verify is done.
	MissingValues []MissingValues
	// IsStageCommitted is set by a Verify in the first region if a schema change has committed its rows, but is not published yet.
	IsStageCommitted bool
	// SequenceBounds and UnreadableBackups are set once a FindSequenceBounds is done.
	SequenceBounds    []SequenceBound
	UnreadableBackups []UnreadableBackup `json:",omitempty"`
	// ExhaustedSequences names the sequences in which SequenceBounds skips all values of the region.
	ExhaustedSequences []string `json:",omitempty"`

	Backups []Summary
	// DeletedByOwner holds the names in ReadOnly whose owner has deleted them.
	DeletedByOwner []string
	// DirectoryError says why the region's backup directory cannot be listed, or is "".
	DirectoryError string
	// IsReadingLedger means that DirectoryError is a timeout during which the node has worked through a long ledger, as it still does.
	IsReadingLedger bool `json:",omitempty"`
	// Registered maps the names of the backups that the cluster knows in Era to their IDs. It purges all but those in
	// ReadOnly and Deleted.
	Registered        map[string]string
	ReadOnly, Deleted []string
	Era               txn.Era
	// Lineage and WriterID are those of the backups that the cluster writes. Lineage is "" before its first backup or restore.
	Lineage, WriterID string
	// IsSuperseded means that another cluster has taken over the region's repository from this one.
	IsSuperseded bool
	// RestoredTime is the time of the position of the backup from which the cluster was restored, or 0 if that is unknown.
	RestoredTime txn.Time
	// IsRestored means that the cluster is known to be restored, even if RestoredTime is unknown.
	IsRestored bool
	// CatalogError says why the cluster cannot take a restore, or is "".
	CatalogError string
	// Region and Regions are the node's and the cluster's.
	Region  string
	Regions []string
}

// SequenceBound says that a sequence must continue after Last.
type SequenceBound struct {
	CounterID, Last int64
	// Home is the only region that may draw the values up to Last again, or txn.Global if every region may.
	Home txn.Home
}

// UnreadableBackup is a backup in Request.Newer whose keys the bounds may not cover.
type UnreadableBackup struct {
	Name, Error string
	// IsDamaged means that files are corrupt or missing. Otherwise they may be intact, but unreachable or of a later release.
	IsDamaged bool
}

// Part is the rows of one virtual node: share Index of the Count that make up a zone.
type Part struct{ Index, Count int }

// Summary describes one region's part of a backup.
type Summary struct {
	archive.Header
	Seal                txn.Seal
	RowCount, ByteCount int64
	// End is nil unless the backup is continuous and complete.
	End *ArchiveEnd `json:",omitempty"`
	// Error says why it cannot be restored, as far as its header and manifest show, or is "".
	Error string
	// LedgerNumber is that of the last batch in the ledger of its repository.
	LedgerNumber uint64
	// IsUnconverted means that it precedes format version 4, and that no cluster has started its conversion.
	IsUnconverted bool `json:",omitempty"`
	// IsDeleted means that the ledger has its deletion.
	IsDeleted bool `json:",omitempty"`
	// IsEmpty means that its directory has no file of any backup.
	IsEmpty bool `json:",omitempty"`
	// ForeignFile is a file in its directory that no backup has, or is "".
	ForeignFile string `json:",omitempty"`
}

// MissingValues counts the values of one column that a backup lacks, although its ledger has no erasure of them.
// A cluster that wrote format version 1 kept no ledger, and removed overwritten and deleted values too.
type MissingValues struct {
	Column    string
	IsNotNull bool
	// UnerasedCount is the part of Count that no erasure can explain.
	Count, UnerasedCount int64
	// LostCount is the number of further values, which the node that wrote the backup had lost.
	LostCount int64
}
