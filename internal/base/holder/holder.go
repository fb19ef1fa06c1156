// Package holder names data subjects across the cluster and its backups.
//
// A holder is one insertion of a subject's key. Entering a person again and reusing their key are the same statements, so
// the cluster never infers that two holders are one person: an erasure that finds several asks its caller.
package holder

import (
	"encoding/base64"
	"fmt"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Table identifies a table in every catalog. It converts to and from catalog.TableIdentity.
type Table struct {
	OriginalID txn.RelationID
	CreatedAt  txn.Time
}

// Encode appends t to w.
func (t Table) Encode(w *codec.Writer) {
	w.PutUint(uint64(t.OriginalID))
	w.PutInt(int64(t.CreatedAt))
}

// DecodeTable reads what Table.Encode wrote.
func DecodeTable(r *codec.Reader) Table {
	return Table{OriginalID: txn.RelationID(r.GetUint()), CreatedAt: txn.Time(r.GetInt())}
}

// Subject is a key of one table, whoever holds it.
type Subject struct {
	Table Table
	// Key is the result of txn.Key.PartitionValue. Each home has its own repository, so it lacks the home.
	Key string
}

// Encode appends s to w.
func (s Subject) Encode(w *codec.Writer) {
	s.Table.Encode(w)
	w.PutString(s.Key)
}

// DecodeSubject reads what Subject.Encode wrote.
func DecodeSubject(r *codec.Reader) Subject {
	return Subject{Table: DecodeTable(r), Key: r.GetString()}
}

// ID identifies a holder within its home.
type ID struct {
	// Table is the subject table. Generation is renewed whenever it becomes one.
	Table      Table
	Generation uint64
	// Key is as in Subject.
	Key string
	// Insertion is zero if the key has no holder row.
	Insertion Insertion
}

// Insertion identifies the transaction that has inserted a key.
type Insertion struct {
	// Time is the start of that transaction. From cluster version 5, it is at least the catalog.BackupSummary.StartedAt of each
	// backup that precedes the insertion. Nonce is random.
	Time  txn.Time
	Nonce uint32
}

// Encode appends id to w.
func (id ID) Encode(w *codec.Writer) {
	id.Table.Encode(w)
	w.PutUint(id.Generation)
	w.PutString(id.Key)
	w.PutInt(int64(id.Insertion.Time))
	w.PutUint(uint64(id.Insertion.Nonce))
}

// DecodeID reads what ID.Encode wrote.
func DecodeID(r *codec.Reader) ID {
	return ID{Table: DecodeTable(r), Generation: r.GetUint(), Key: r.GetString(), Insertion: Insertion{txn.Time(r.GetInt()), uint32(r.GetUint())}}
}

// String returns the text that errors show and that the answer ListedHolders takes.
func (id ID) String() string {
	var w codec.Writer
	id.Encode(&w)
	return base64.RawURLEncoding.EncodeToString(w)
}

// ParseID is the inverse of ID.String.
func ParseID(text string) (ID, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	r := codec.NewReader(data)
	if id := DecodeID(&r); err == nil && r.Finish() == nil {
		return id, nil
	}
	return ID{}, fmt.Errorf("%q is not a holder ID", text)
}

// Target is the unit of erasure: the rows of a holder in one table, and the rows that belong to those. Each target has one
// secret in the key store. Table is Holder.Table, or a table whose key prefix leads to it.
type Target struct {
	Holder ID
	Table  Table
}

// GetSubject returns the key that t holds.
func (t Target) GetSubject() Subject { return Subject{Table: t.Table, Key: t.Holder.Key} }

// Encode appends t to w.
func (t Target) Encode(w *codec.Writer) {
	t.Holder.Encode(w)
	t.Table.Encode(w)
}

// DecodeTarget reads what Target.Encode wrote.
func DecodeTarget(r *codec.Reader) Target { return Target{Holder: DecodeID(r), Table: DecodeTable(r)} }
