// Package erasure implements domicile.erase and the other routines that read and write the rows of erasures.
//
// An erasure clears the live values of the last holder of a key, and writes one pending row with a holder.Request. It never reads
// the repository, whose contents are no function of the logs: the gateway passes the row there before and after the commit.
// Once every node and backup of the home has purged the position of that row, a gateway moves it to the purged relation, where it expires.
package erasure

import (
	"math"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

const (
	// PendingRelation has the key (AcknowledgedAt, SubjectTable, SubjectID).
	PendingRelation txn.RelationID = 32
	// PurgedRelation has the same key.
	PurgedRelation txn.RelationID = 33
	// PurgedRetention is how long domicile.erasures lists an erasure after its purge.
	PurgedRetention = 48 * time.Hour
)

// Row is a decoded row of either relation.
type Row struct {
	// AcknowledgedAt is the start time of the transaction, so it is never later than the acknowledgement.
	AcknowledgedAt txn.Time
	// PurgedAt is 0 in the pending relation.
	PurgedAt                txn.Time
	SubjectTable, SubjectID string
	// Requests has an element for each call of the transaction, in order. It is nil before program version 4, and in a purged
	// row unless AwaitsTakeOver is true.
	Requests []holder.Request
	// InsertionPositions has, at the index of each of Requests, the position of the insertion of its Last. A later insertion of the
	// key replaces the holder row that has it. An element is zero or absent if that is unknown, as before cluster version 5.
	InsertionPositions []txn.Position
	// isReopened means that a take-over has made the row pending again.
	isReopened bool
}

// NewPendingSpan returns the erasures of home that are not purged yet, oldest first.
func NewPendingSpan(home txn.Home) txn.Span {
	return txn.NewPrefixSpan(txn.NewKey(home, PendingRelation))
}

// NewPurgedSpan returns the other erasures of home.
func NewPurgedSpan(home txn.Home) txn.Span {
	return txn.NewPrefixSpan(txn.NewKey(home, PurgedRelation))
}

// The fields of a row.
const (
	// expiryField matters only in the purged relation.
	expiryField = iota
	acknowledgedAtField
	purgedAtField
	subjectTableField
	subjectIDField
	// LegacyField is NULL from program version 4.
	LegacyField
	requestsField
	isReopenedField
	insertionPositionsField
	fieldCount
)

// DecodeRow decodes a row of either relation and any program version.
func DecodeRow(stored row.Row) Row {
	var fields [fieldCount]row.Field
	for i := expiryField; i < fieldCount && len(stored) > 0; i++ {
		stored = stored.DecodeNext(&fields[i])
	}
	e := Row{
		AcknowledgedAt: txn.Time(fields[acknowledgedAtField].Int), PurgedAt: txn.Time(fields[purgedAtField].Int),
		SubjectTable: string(fields[subjectTableField].Bytes), SubjectID: string(fields[subjectIDField].Bytes), isReopened: fields[isReopenedField].Int != 0,
	}
	if fields[requestsField].Tag != row.TagNull {
		r := codec.NewReader(fields[requestsField].Bytes)
		e.Requests = codec.GetList(&r, holder.DecodeRequest)
	}
	if fields[insertionPositionsField].Tag != row.TagNull {
		r := codec.NewReader(fields[insertionPositionsField].Bytes)
		e.InsertionPositions = codec.GetList(&r, txn.DecodePosition)
	}
	return e
}

// Encode returns the stored form of e. Without Requests, it ends before LegacyField.
func (e Row) Encode() row.Row {
	expiry := e.PurgedAt.Add(PurgedRetention)
	if e.AwaitsTakeOver() {
		expiry = math.MaxInt64
	}
	stored := row.Row{}.AppendInt(int64(expiry)).AppendInt(int64(e.AcknowledgedAt)).AppendInt(int64(e.PurgedAt)).AppendString(e.SubjectTable).AppendString(e.SubjectID)
	if e.Requests == nil {
		return stored
	}
	var w codec.Writer
	codec.PutList(&w, e.Requests, holder.Request.Encode)
	if stored = stored.AppendNull().AppendString(string(w)); e.isReopened {
		stored = stored.AppendInt(1)
	} else if e.InsertionPositions != nil {
		stored = stored.AppendInt(0)
	}
	if e.InsertionPositions == nil {
		return stored
	}
	var positions codec.Writer
	codec.PutList(&positions, e.InsertionPositions, txn.Position.Encode)
	return stored.AppendString(string(positions))
}

// AwaitsTakeOver reports whether a drill has made the erasure, so that the repository may lack it.
func (e Row) AwaitsTakeOver() bool {
	return !e.isReopened && slices.ContainsFunc(e.Requests, func(request holder.Request) bool { return request.IsFromDrill })
}

// BuildKey returns the key of e in relation. A reopened row has another pending key than before, so that a report of its
// purge in the drill cannot move it.
func (e Row) BuildKey(home txn.Home, relation txn.RelationID) txn.Key {
	key := txn.NewKey(home, relation).AppendInt(int64(e.AcknowledgedAt)).AppendString(e.SubjectTable).AppendString(e.SubjectID)
	if e.isReopened && relation == PendingRelation {
		return key.AppendNull()
	}
	return key
}

// DrillKey has a row from the restore of a cluster until its take-over.
var DrillKey = txn.NewKey(txn.Global, catalog.LineageRelation).AppendInt(3)

// addRequest adds request to the transaction's pending row of its arguments. Home world holds no personal value and has no gateway.
// insertedAt is its element of Row.InsertionPositions.
func addRequest(c *eval.Context, home txn.Home, request holder.Request, insertedAt txn.Position) error {
	return addRequestToRow(c, home, Row{AcknowledgedAt: c.Now, SubjectTable: request.TableName, SubjectID: request.KeyText}, request, insertedAt)
}

// addRequestToRow is addRequest for the pending row with the key of e.
func addRequestToRow(c *eval.Context, home txn.Home, e Row, request holder.Request, insertedAt txn.Position) error {
	if home == c.GetWorld() {
		return nil
	}
	drillRow, err := c.Store.Get(DrillKey, 0)
	if request.IsFromDrill = drillRow != nil; err != nil {
		return err
	}
	key := e.BuildKey(home, PendingRelation)
	stored, err := c.Store.Get(key, kv.ForWrite)
	if err != nil {
		return err
	}
	earlier := DecodeRow(stored)
	e.Requests, e.InsertionPositions = append(earlier.Requests, request), earlier.InsertionPositions
	if insertedAt != (txn.Position{}) {
		e.InsertionPositions = make([]txn.Position, len(earlier.Requests), len(e.Requests))
		copy(e.InsertionPositions, earlier.InsertionPositions)
		e.InsertionPositions = append(e.InsertionPositions, insertedAt)
	}
	return c.PutSystemRow(key, e.Encode())
}
