package holder

import "github.com/domicile-db/domicile/internal/base/codec"

// Answer says which holders of a key an erasure means. The values are stored.
type Answer string

const (
	// NoAnswer is that of domicile.erase: the last holder, if the repository has no other.
	NoAnswer Answer = ""
	// Current selects the last holder.
	Current Answer = "current"
	// Former selects the only other holder.
	Former Answer = "former"
	// Both selects every holder in the table and the related ones.
	Both Answer = "both"
	// ListedBackups selects the holders that the backups of Request.BackupIDs have.
	ListedBackups Answer = "backups"
	// ListedHolders selects Request.Holders.
	ListedHolders Answer = "holders"
	// Repeated marks a restored cluster's repetition of an erasure that the ledger has. It selects nothing.
	Repeated Answer = "repeated"
	// Unconfirmed marks such a repetition that has found a live holder, Request.Last, which the ledger's erasure does not
	// name. It erases nothing, and stays pending until a later erasure of the key.
	Unconfirmed Answer = "unconfirmed"
)

// Request is what a pending erasure asks of the repository. It is a function of the logs.
type Request struct {
	// TableName and KeyText are the caller's arguments.
	TableName, KeyText string
	// Subject is the key in the table that TableName resolves to.
	Subject Subject
	// KeyValue is that key as an encoded SQL value, from which the keys of other tables derive.
	KeyValue string
	// Related holds the key in the tables that the transaction knew to be related.
	Related []Subject
	// Last is the last holder of Subject in the cluster, or zero if the cluster knows none.
	Last Target
	// Erased holds the targets whose live values the transaction has cleared. The repository always selects them.
	Erased    []Target
	Answer    Answer
	BackupIDs []string
	Holders   []ID
	// ReachedTables holds the other tables whose rows may belong to Subject in the cluster.
	ReachedTables []Table
	// IsFromDrill means that the cluster was restored and had not taken over.
	IsFromDrill bool
}

// IsRepetition reports whether q has no caller, and so selects no holder in the repository.
func (q Request) IsRepetition() bool { return q.Answer == Repeated || q.Answer == Unconfirmed }

// Encode appends q to w.
func (q Request) Encode(w *codec.Writer) {
	w.PutString(q.TableName)
	w.PutString(q.KeyText)
	q.Subject.Encode(w)
	w.PutString(q.KeyValue)
	codec.PutList(w, q.Related, Subject.Encode)
	q.Last.Encode(w)
	codec.PutList(w, q.Erased, Target.Encode)
	w.PutString(string(q.Answer))
	codec.PutList(w, q.BackupIDs, func(id string, w *codec.Writer) { w.PutString(id) })
	codec.PutList(w, q.Holders, ID.Encode)
	codec.PutList(w, q.ReachedTables, Table.Encode)
	w.PutBool(q.IsFromDrill)
}

// DecodeRequest reads what Request.Encode wrote.
func DecodeRequest(r *codec.Reader) Request {
	return Request{
		TableName: r.GetString(), KeyText: r.GetString(), Subject: DecodeSubject(r), KeyValue: r.GetString(), Related: codec.GetList(r, DecodeSubject),
		Last: DecodeTarget(r), Erased: codec.GetList(r, DecodeTarget), Answer: Answer(r.GetString()),
		BackupIDs: codec.GetList(r, (*codec.Reader).GetString), Holders: codec.GetList(r, DecodeID),
		ReachedTables: codec.GetList(r, DecodeTable), IsFromDrill: r.GetBool(),
	}
}
