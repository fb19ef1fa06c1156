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

// Repetition is an erasure of the ledger that another cluster has made since the backup from which this one was restored.
type Repetition struct {
	Request holder.Request
	// Selected holds the targets that it has erased, and Spared those that its caller has excluded.
	Selected, Spared []holder.Target
}

// Encode appends p to w.
func (p Repetition) Encode(w *codec.Writer) {
	p.Request.Encode(w)
	codec.PutList(w, p.Selected, holder.Target.Encode)
	codec.PutList(w, p.Spared, holder.Target.Encode)
}

// DecodeRepetition reads what Repetition.Encode wrote.
func DecodeRepetition(r *codec.Reader) Repetition {
	return Repetition{holder.DecodeRequest(r), codec.GetList(r, holder.DecodeTarget), codec.GetList(r, holder.DecodeTarget)}
}

// Apply erases the live holders of home that p has selected, with their newer values. Each other live holder of the key that p has not
// spared gets a pending row with the answer holder.Unconfirmed. So does an erased one whose rows this cluster cannot all find.
func (p Repetition) Apply(c *eval.Context, home txn.Home) error {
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
	hasRow := false
	err := c.Store.Scan(txn.NewPrefixSpan(append(txn.NewKey(home, t.ID), subject.Key...)), 0, func(txn.Key, row.Row) (bool, error) {
		hasRow = true
		return false, c.ChargeRow()
	})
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
