package erasure

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// Repetition is an erasure of the ledger that another cluster has made since the backup from which this one was restored, or
// whose commit a recovery has lost.
type Repetition struct {
	Request holder.Request
	// Selected holds the targets that it has erased, and Spared those that its caller has excluded.
	Selected, Spared []holder.Target
	// Lost is zero unless a recovery has lost the erasure, and before cluster version 5.
	Lost LostErasure
}

// LostErasure makes a Repetition idempotent, so that every node may send it while clients write new values.
type LostErasure struct {
	// RowKey holds the elements of the key of the erasure's own row.
	RowKey string
	// RepeatedAt is the Row.AcknowledgedAt of the rows of the repetition.
	RepeatedAt txn.Time
}

// EncodeRepetitions appends repetitions to w. A second list follows only if one of them has Lost.
func EncodeRepetitions(w *codec.Writer, repetitions []Repetition) {
	codec.PutList(w, repetitions, func(p Repetition, w *codec.Writer) {
		p.Request.Encode(w)
		codec.PutList(w, p.Selected, holder.Target.Encode)
		codec.PutList(w, p.Spared, holder.Target.Encode)
	})
	if slices.ContainsFunc(repetitions, Repetition.isLost) {
		for _, p := range repetitions {
			w.PutString(p.Lost.RowKey)
			w.PutInt(int64(p.Lost.RepeatedAt))
		}
	}
}

// DecodeRepetitions reads all that EncodeRepetitions wrote.
func DecodeRepetitions(r *codec.Reader) []Repetition {
	repetitions := codec.GetList(r, func(r *codec.Reader) Repetition {
		return Repetition{Request: holder.DecodeRequest(r), Selected: codec.GetList(r, holder.DecodeTarget), Spared: codec.GetList(r, holder.DecodeTarget)}
	})
	for i := 0; i < len(repetitions) && len(r.GetRemaining()) > 0; i++ {
		repetitions[i].Lost = LostErasure{r.GetString(), txn.Time(r.GetInt())}
	}
	return repetitions
}

func (p Repetition) isLost() bool { return p.Lost != LostErasure{} }

// NewLostRow returns the row that takes all requests of p, which has Lost.
func (p Repetition) NewLostRow() Row {
	return Row{AcknowledgedAt: p.Lost.RepeatedAt, SubjectTable: p.Request.TableName, SubjectID: p.Request.KeyText}
}

// applyOnce does nothing if either relation has the row of the lost erasure, or that of its repetition.
func (p Repetition) applyOnce(c *eval.Context, home txn.Home) error {
	for _, elements := range []string{p.Lost.RowKey, string(p.NewLostRow().BuildKey(home, PurgedRelation)[txn.KeyPrefixLength:])} {
		for _, relation := range []txn.RelationID{PendingRelation, PurgedRelation} {
			if exists, err := hasRowWithPrefix(c, append(txn.NewKey(home, relation), elements...)); exists || err != nil {
				return err
			}
		}
	}
	// The row must exist even if no table has the subject now.
	request := holder.Request{TableName: p.Request.TableName, KeyText: p.Request.KeyText, KeyValue: p.Request.KeyValue, Subject: p.Request.Subject, Answer: holder.Repeated}
	if err := addRequestToRow(c, home, p.NewLostRow(), request, txn.Position{}); err != nil {
		return err
	}
	return p.applyToTables(c, home)
}

func hasRowWithPrefix(c *eval.Context, prefix txn.Key) (exists bool, _ error) {
	err := c.Store.Scan(txn.NewPrefixSpan(prefix), 0, func(txn.Key, row.Row) (bool, error) {
		exists = true
		return false, c.ChargeRow()
	})
	return exists, err
}

// Apply erases the live holders of home that p has selected, with their newer values. Each other live holder of the key that p has not
// spared gets a pending row with the answer holder.Unconfirmed. So does an erased one whose rows this cluster cannot all find.
func (p Repetition) Apply(c *eval.Context, home txn.Home) error {
	if p.isLost() {
		return p.applyOnce(c, home)
	}
	return p.applyToTables(c, home)
}

func (p Repetition) applyToTables(c *eval.Context, home txn.Home) error {
	backups, err := catalog.ListBackups(c.Store)
	if err != nil {
		return err
	}
	subjects := ListRelatedSubjects(c.Catalog, p.Request, listBackupTables(c.Catalog, backups))
	for _, target := range slices.Concat(p.Selected, p.Spared) {
		subjects = append(subjects, target.GetSubject())
	}
	for _, t := range c.Catalog.ListTables() {
		if !p.mayHaveSubject(c.Catalog, t, subjects) {
			continue
		}
		for _, subject := range appendSubjects(c.Catalog, nil, []catalog.TableSummary{t.GetSummary()}, p.Request) {
			if err := p.applyToSubject(c, home, t, subject); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayHaveSubject reports whether t has the erased name, or is the table of one of subjects, or may have replaced that in this cluster.
func (p Repetition) mayHaveSubject(c *catalog.Catalog, t *catalog.Table, subjects []holder.Subject) bool {
	summary := t.GetSummary()
	if summary.Name == p.Request.TableName {
		return true
	}
	predecessors := c.FindPossiblePredecessors(summary)
	return slices.ContainsFunc(subjects, func(subject holder.Subject) bool {
		live := c.FindTableByIdentity(catalog.TableIdentity(subject.Table))
		return live == t || predecessors[catalog.TableIdentity(subject.Table)] && (live == nil || live.GetSummary().Name != p.Request.TableName)
	})
}

func (p Repetition) applyToSubject(c *eval.Context, home txn.Home, t *catalog.Table, subject holder.Subject) error {
	hasRow, err := hasRowWithPrefix(c, append(txn.NewKey(home, t.ID), subject.Key...))
	if !hasRow || err != nil {
		return err
	}
	last, err := findLastHolder(c, home, subject)
	if err != nil || slices.Contains(p.Spared, last) {
		return err
	}
	request := holder.Request{
		TableName: t.GetSummary().Name, KeyText: p.Request.KeyText, KeyValue: p.Request.KeyValue, Subject: subject, Last: last, Answer: holder.Unconfirmed,
	}
	if slices.Contains(p.Selected, last) {
		request.Answer, request.Erased = holder.Repeated, []holder.Target{last}
		if err := eraseLiveRows(c, home, subject, request); err != nil {
			return err
		}
		if request.ReachedTables = p.listUnreachedTables(c.Catalog, t); len(request.ReachedTables) > 0 {
			request.Answer = holder.Unconfirmed
		}
	}
	if p.isLost() {
		return addRequestToRow(c, home, p.NewLostRow(), request, txn.Position{})
	}
	return addRequest(c, home, request, txn.Position{})
}

// listUnreachedTables returns the tables in which an erasure in t may leave values of p, because c lacks a subject key that p has followed.
func (p Repetition) listUnreachedTables(c *catalog.Catalog, t *catalog.Table) []holder.Table {
	reached := listReachedTables(c, t.GetIdentity())
	return slices.DeleteFunc(slices.Clone(p.Request.ReachedTables), func(identity holder.Table) bool {
		other := c.FindTableByIdentity(catalog.TableIdentity(identity))
		return other == nil || other == t || !other.MayHoldValues() || slices.Contains(reached, identity)
	})
}
