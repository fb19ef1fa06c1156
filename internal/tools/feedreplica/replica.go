// Package feedreplica is a consumer of a replication slot for tests, built on jackc/pglogrepl. It keeps the rows in memory, and fails on a
// change that is repeated, missing or out of order.
package feedreplica

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pglogrepl"
)

// ErrInconsistent means that the stream has broken a promise.
var ErrInconsistent = errors.New("the change feed is inconsistent")

// table maps the replica identity of each row to its copies, of which only a table without a primary key has several. A row maps the names
// of columns to text, and lacks those that are NULL.
type table map[string][]map[string]string

// Replica is the rows that one or more slots have sent. Its methods are goroutine-safe, and its zero value is empty.
type Replica struct {
	mutex sync.Mutex
	// tables is keyed by OID, and oids by the name in the newest Relation message.
	tables map[uint32]table
	oids   map[string]uint32
}

// ListRows returns the sorted rows of a table, each with the texts of columns joined by '|'. NULL is the empty text.
func (r *Replica) ListRows(tableName string, columns ...string) (lines []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	texts := make([]string, len(columns))
	for copies := range maps.Values(r.tables[r.oids[tableName]]) {
		for _, row := range copies {
			for i, column := range columns {
				texts[i] = row[column]
			}
			lines = append(lines, strings.Join(texts, "|"))
		}
	}
	slices.Sort(lines)
	return lines
}

// applyTransaction adds the Relation messages among messages to relations.
func (r *Replica) applyTransaction(relations map[uint32]*pglogrepl.RelationMessage, messages []pglogrepl.Message) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.tables == nil {
		r.tables, r.oids = map[uint32]table{}, map[string]uint32{}
	}
	for i := 0; i < len(messages) && err == nil; i++ {
		switch m := messages[i].(type) {
		case *pglogrepl.RelationMessage:
			if relations[m.RelationID], r.oids[m.RelationName] = m, m.RelationID; r.tables[m.RelationID] == nil {
				r.tables[m.RelationID] = table{}
			}
		case *pglogrepl.InsertMessage:
			err = r.replaceRow(relations[m.RelationID], nil, m.Tuple)
		case *pglogrepl.UpdateMessage:
			previous := m.OldTuple
			if previous == nil {
				previous = m.NewTuple
			}
			err = r.replaceRow(relations[m.RelationID], previous, m.NewTuple)
		case *pglogrepl.DeleteMessage:
			err = r.replaceRow(relations[m.RelationID], m.OldTuple, nil)
		case *pglogrepl.TruncateMessage:
			for _, oid := range m.RelationIDs {
				clear(r.tables[oid])
			}
		}
	}
	return err
}

// replaceRow removes previous and adds next. Either may be nil.
func (r *Replica) replaceRow(relation *pglogrepl.RelationMessage, previous, next *pglogrepl.TupleData) error {
	if relation == nil {
		return fmt.Errorf("%w: a change precedes its Relation message", ErrInconsistent)
	}
	rows := r.tables[relation.RelationID]
	var previousRow map[string]string
	if previous != nil {
		identity, _ := decodeTuple(relation, previous, nil)
		if len(rows[identity]) == 0 {
			return fmt.Errorf("%w: it changes the absent row %s of %s", ErrInconsistent, identity, relation.RelationName)
		} else if previousRow, rows[identity] = rows[identity][0], rows[identity][1:]; len(rows[identity]) == 0 {
			delete(rows, identity)
		}
	}
	if next != nil {
		identity, row := decodeTuple(relation, next, previousRow)
		if rows[identity] = append(rows[identity], row); len(rows[identity]) > 1 && relation.ReplicaIdentity != 'f' {
			return fmt.Errorf("%w: it inserts the row %s of %s twice", ErrInconsistent, identity, relation.RelationName)
		}
	}
	return nil
}

// decodeTuple takes the unchanged columns from previous.
func decodeTuple(relation *pglogrepl.RelationMessage, tuple *pglogrepl.TupleData, previous map[string]string) (identity string, row map[string]string) {
	row = make(map[string]string, len(tuple.Columns))
	for i, column := range relation.Columns {
		text, hasValue := previous[column.Name]
		if field := tuple.Columns[i]; field.DataType != pglogrepl.TupleDataTypeToast {
			text, hasValue = string(field.Data), field.DataType != pglogrepl.TupleDataTypeNull
		}
		if hasValue {
			if row[column.Name] = text; column.Flags != 0 {
				identity += fmt.Sprintf("%d=%q ", i, text)
			}
		}
	}
	return identity, row
}
