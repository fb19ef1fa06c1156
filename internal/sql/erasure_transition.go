package sql

import (
	"encoding/json"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The backup package is dropping its uses of this file.

// NewKeyReleaseSweep returns the query of table.DeleteObsoleteKeyReleases.
func NewKeyReleaseSweep(start txn.Key) InternalCall {
	return InternalCall{"SELECT domicile.sweep_key_releases($1)", []value.Value{value.NewBytea(start)}}
}

// FormatTableName returns the name of t as Erasure.SubjectTable has it.
func FormatTableName(t *catalog.Table) string { return catalog.FormatName(t.Schema, t.Name) }

func encodeKeyLoss(t legacy.AdoptedTable, backupTime txn.Time) []value.Value {
	encoded, _ := json.Marshal(t) // it has only numbers and strings
	return []value.Value{value.NewBytea(encoded), value.NewInt(int64(backupTime))}
}

// NewKeyLoss returns the call that makes the cluster look up the lost keys of t, a table of the backup at backupTime.
func NewKeyLoss(t catalog.TableSummary, backupTime txn.Time, isDescendant bool) InternalCall {
	return InternalCall{"CALL domicile.add_key_loss($1, $2)", encodeKeyLoss(legacy.AdoptedTable{TableSummary: t, IsDescendant: isDescendant}, backupTime)}
}

// NewLostKeyMarking returns the call of table.MarkKeyLost for each of rowKeys, which have one home.
func NewLostKeyMarking(t catalog.TableSummary, backupTime txn.Time, origin table.KeyOrigin, rowKeys []txn.Key) InternalCall {
	return InternalCall{"CALL domicile.mark_lost_keys($1, $2, $3, $4)", append(encodeKeyLoss(legacy.AdoptedTable{TableSummary: t}, backupTime), encodeKeyList(rowKeys), value.NewInt(int64(origin)))}
}

// NewLostHolderRecording returns the call that makes writes, which are results of table.EncodeLostHolder in one home. Those
// rows never change, so the call is idempotent. The empty ID requires that no restore is in progress.
func NewLostHolderRecording(writes []workspace.Write) InternalCall { return NewRowRestore("", writes) }

// NewUndecidedErasureMarking returns the call that leaves undecided on an adopted backup those of the pending erasures at keys whose
// subject's key is reused there. It must follow the calls of NewLostKeyMarking for that backup, and precede its registration.
// The ledgers of the cluster's own backups must have those erasures, because a rewritten row has a later position.
func NewUndecidedErasureMarking(backupID string, backupTime txn.Time, keys []txn.Key) InternalCall {
	return InternalCall{"CALL domicile.mark_undecided_erasures($1, $2, $3)", []value.Value{value.NewText(backupID), value.NewInt(int64(backupTime)), encodeKeyList(keys)}}
}

// NewDivergence returns the call of catalog.Catalog.AddDivergence.
func NewDivergence(backupTime txn.Time) InternalCall {
	return InternalCall{"CALL domicile.add_divergence($1)", []value.Value{value.NewInt(int64(backupTime))}}
}

// BackedUpRow has moved.
type BackedUpRow = legacy.BackedUpRow

// These have moved.
var (
	DecodeErasure         = legacy.DecodeErasure
	AddVersion1Reach      = legacy.AddVersion1Reach
	NewPendingErasureSpan = erasure.NewPendingSpan
)

// These have moved.
const (
	LineageRelation        = erasure.LineageRelation
	PurgedErasureRetention = erasure.PurgedRetention
)
