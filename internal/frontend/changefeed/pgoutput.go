package changefeed

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// postgresEpoch is 2000-01-01, from which the protocol counts microseconds.
const postgresEpoch txn.Time = 946_684_800_000_000

// encoder builds CopyData messages, each with one XLogData that holds a message of pgoutput's protocol version 1.
type encoder struct {
	// homeNames is regionNames and that of world.
	regionNames, homeNames []string
	isBinary               bool
	buffer                 []byte
	// lengthOffset locates the length of the open CopyData.
	lengthOffset int
	// commitTime is that of the current transaction.
	commitTime txn.Time
	fields     []row.Field
	// described has the last Relation message of each OID.
	described map[uint32]*relation
}

func (e *encoder) putByte(v byte)     { e.buffer = append(e.buffer, v) }
func (e *encoder) putUint16(v int)    { e.buffer = binary.BigEndian.AppendUint16(e.buffer, uint16(v)) }
func (e *encoder) putUint32(v uint32) { e.buffer = binary.BigEndian.AppendUint32(e.buffer, v) }
func (e *encoder) putLSN(v value.LSN) {
	e.buffer = binary.BigEndian.AppendUint64(e.buffer, uint64(v))
}
func (e *encoder) putString(v string) { e.buffer = append(append(e.buffer, v...), 0) }

func (e *encoder) putTime(v txn.Time) {
	e.buffer = binary.BigEndian.AppendUint64(e.buffer, uint64(v-postgresEpoch))
}

func (e *encoder) putChoice(condition bool, ifTrue, ifFalse byte) {
	if condition {
		e.putByte(ifTrue)
	} else {
		e.putByte(ifFalse)
	}
}

func (e *encoder) beginCopyData(messageType byte) {
	e.lengthOffset = len(e.buffer) + 1
	e.buffer = append(e.buffer, 'd', 0, 0, 0, 0, messageType)
}

func (e *encoder) beginMessage(lsn value.LSN, messageType byte) {
	e.beginCopyData('w')
	e.putLSN(lsn)
	e.putLSN(lsn)
	e.putTime(e.commitTime)
	e.putByte(messageType)
}

func (e *encoder) endMessage() {
	binary.BigEndian.PutUint32(e.buffer[e.lengthOffset:], uint32(len(e.buffer)-e.lengthOffset))
}

// appendKeepalive asks for a status update, and says that all transactions that commit below lsn have been sent.
func (e *encoder) appendKeepalive(lsn value.LSN, now txn.Time) {
	e.beginCopyData('k')
	e.putLSN(lsn)
	e.putTime(now)
	e.putByte(1)
	e.endMessage()
}

func (e *encoder) appendBegin(beginLSN, commitLSN value.LSN) {
	// PostgreSQL reserves the transaction IDs below firstID.
	const firstID, idCount = 3, 1<<32 - 3
	e.beginMessage(beginLSN, 'B')
	e.putLSN(commitLSN)
	e.putTime(e.commitTime)
	e.putUint32(uint32(firstID + commitLSN%idCount))
	e.endMessage()
}

func (e *encoder) appendCommit(commitLSN value.LSN) {
	e.beginMessage(commitLSN+1, 'C')
	e.putByte(0)
	e.putLSN(commitLSN)
	e.putLSN(commitLSN + 1)
	e.putTime(e.commitTime)
	e.endMessage()
}

// describeRelation appends the Type and Relation messages of r, unless the client has them.
func (e *encoder) describeRelation(r *relation) {
	if e.described[r.GetClassOID()] == r {
		return
	}
	e.described[r.GetClassOID()] = r
	columns := r.GetVisibleColumns()
	for _, column := range columns {
		if enum := r.definitions.FindEnum(column.Type); enum != nil {
			e.beginMessage(0, 'Y')
			e.putUint32(column.Type.OID())
			if e.putString(enum.Schema); column.Type.Kind != value.Enum {
				e.putByte('_')
			}
			e.putString(enum.Name)
			e.endMessage()
		}
	}
	e.beginMessage(0, 'R')
	e.putUint32(r.GetClassOID())
	e.putString(r.Schema)
	e.putString(r.Name)
	e.putChoice(r.HasPrimaryKey(), 'd', 'f')
	e.putUint16(len(columns))
	for ordinal, column := range columns {
		e.putChoice(r.isInIdentity(ordinal), 1, 0)
		e.putString(column.Name)
		e.putUint32(column.Type.OID())
		e.putUint32(uint32(column.Type.GetTypmod()))
	}
	e.endMessage()
}

// isInIdentity reports whether a column is part of the replica identity, which is the primary key or else the whole row.
func (r *relation) isInIdentity(ordinal int) bool {
	return !r.HasPrimaryKey() || slices.Contains(r.PrimaryKey, ordinal)
}

func classifyChange(change *changelog.Change) (operation string, messageType byte) {
	switch {
	case change.Previous == nil:
		return catalog.InsertOperation, 'I'
	case change.Row == nil:
		return catalog.DeleteOperation, 'D'
	}
	return catalog.UpdateOperation, 'U'
}

// rowChange is the content of an Insert, Update or Delete message.
type rowChange struct {
	*changelog.Change
	relation *relation
	// unconverted, unless it is nil, is the definition of Previous. An update leaves the columns that were converted since unchanged.
	unconverted *catalog.Table
	// isKeyUpdate is that of catalog.OrderedChange.
	isKeyUpdate bool
	// followsOwnDeletion marks the insertion of a key update whose deletion is the slot's previous change.
	followsOwnDeletion bool
}

// isPublished reports whether the operations of c.relation select c. A key update can move a row into or out of the part that an
// initial copy has yet to read, so while isCopying, each half also counts as what it is.
func (c rowChange) isPublished(isCopying bool) bool {
	if c.relation == nil {
		return false
	}
	operation, _ := classifyChange(c.Change)
	return c.isKeyUpdate && slices.Contains(c.relation.operations, catalog.UpdateOperation) ||
		(!c.isKeyUpdate || isCopying) && slices.Contains(c.relation.operations, operation)
}

func (e *encoder) appendChange(lsn value.LSN, change rowChange) {
	r := change.relation
	_, messageType := classifyChange(change.Change)
	e.beginMessage(lsn, messageType)
	e.putUint32(r.GetClassOID())
	if change.Row == nil || change.Previous != nil && !r.HasPrimaryKey() {
		e.putChoice(r.HasPrimaryKey(), 'K', 'O')
		e.putTuple(change, change.Previous, true)
	}
	if change.Row != nil {
		e.putByte('N')
		e.putTuple(change, change.Row, false)
	}
	e.endMessage()
}

// decodeFields precedes decodeColumn.
func (e *encoder) decodeFields(stored row.Row) {
	for e.fields = e.fields[:0]; len(stored) > 0; {
		e.fields = append(e.fields, row.Field{})
		stored = stored.DecodeNext(&e.fields[len(e.fields)-1])
	}
}

// decodeColumn returns what a consumer gets of the column at ordinal in the row at key, and the type that it was stored with.
func (e *encoder) decodeColumn(r *relation, key txn.Key, ordinal int) (value.Value, value.Type) {
	column, field := r.findStoredColumn(ordinal, len(e.fields)), row.Field{}
	if column.Field < len(e.fields) {
		field = e.fields[column.Field]
	} else {
		row.Row(column.MissingField).DecodeNext(&field)
	}
	switch {
	case ordinal == r.GetHomeColumn():
		return value.NewText(e.homeNames[key.GetHome()]), column.Type
	case field.Tag != row.TagReference:
		return value.ConvertField(column.Type, &field), column.Type
	case column.Type.Kind == value.Text:
		return value.NewText(eval.FormatReference(e.regionNames, value.Reference{Reference: field.Reference, Key: key})), column.Type
	}
	return value.Null, column.Type
}

func (e *encoder) putTuple(change rowChange, stored row.Row, isIdentityOnly bool) {
	r := change.relation
	columns := r.GetVisibleColumns()
	e.decodeFields(stored)
	e.putUint16(len(columns))
	for ordinal := range columns {
		switch datum, storedType := e.decodeColumn(r, change.Key, ordinal); {
		case !isIdentityOnly && change.unconverted != nil && r.isConverted(change.unconverted, ordinal) && !slices.Contains(r.PrimaryKey, ordinal):
			e.putByte('u')
		case datum.IsNull() || isIdentityOnly && !r.isInIdentity(ordinal):
			e.putByte('n')
		default:
			// The client would read the bytes of an earlier type as the described one.
			isBinary := e.isBinary && storedType.Kind == columns[ordinal].Type.Kind
			e.putChoice(isBinary, 'b', 't')
			e.buffer = datum.AppendWireField(e.buffer, storedType, isBinary, time.UTC)
		}
	}
}

func (e *encoder) appendTruncate(lsn value.LSN, relations []*relation) {
	const restartIdentityFlag = 2
	e.beginMessage(lsn, 'T')
	e.putUint32(uint32(len(relations)))
	e.putChoice(slices.ContainsFunc(relations, func(r *relation) bool { return !r.restartsIdentity() }), 0, restartIdentityFlag)
	for _, r := range relations {
		e.putUint32(r.GetClassOID())
	}
	e.endMessage()
}
