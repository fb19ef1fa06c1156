package ddl

import (
	"errors"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// getSubjectColumns returns the columns that identify a row's data subject: the home column, if any,
// and the partition column. It returns nil if t has no partition column.
func getSubjectColumns(t *catalog.Table) []int {
	keyColumnCount := len(t.GetKeyColumns())
	if keyColumnCount == 0 {
		return nil
	}
	return t.PrimaryKey[:len(t.PrimaryKey)-keyColumnCount+1]
}

func hasPrefix(ordinals, prefix []int) bool {
	return len(prefix) > 0 && len(ordinals) >= len(prefix) && slices.Equal(ordinals[:len(prefix)], prefix)
}

// isSubjectLink reports whether key makes the rows of b.table belong to the subjects of parent. That
// needs both rows in one home with one partition value, so that a subject is on one shard.
func (b *tableBuilder) isSubjectLink(parent *catalog.Table, key *catalog.ForeignKey) (bool, error) {
	child := b.table
	if b.closesCycle(parent) || !hasPrefix(key.Columns, getSubjectColumns(child)) {
		return false, nil
	}
	if child.Kind == parent.Kind && child.Home == parent.Home && hasPrefix(key.ParentColumns, getSubjectColumns(parent)) {
		return true, nil
	}
	if child.HasPersonalColumn() {
		return false, sqlerr.NewUnsupported(`a data subject that foreign key "%s" does not reference by its home and partition column`, key.Name)
	}
	return false, nil
}

// listSubjects returns the distinct ends of all chains of subject links from t, or t itself if it
// has no link. c holds the tables that t references.
func listSubjects(c *catalog.Catalog, t *catalog.Table) []txn.RelationID {
	var subjects []txn.RelationID
	reached := []*catalog.Table{t}
	for i := 0; i < len(reached); i++ {
		hasLink := false
		for _, key := range reached[i].ForeignKeys {
			if !key.IsSubjectLink {
				continue
			}
			hasLink = true
			if parent := c.GetTable(key.Parent); !slices.Contains(reached, parent) {
				reached = append(reached, parent)
			}
		}
		if !hasLink {
			subjects = append(subjects, reached[i].ID)
		}
	}
	return subjects
}

// assignSubject sets the table's Subject, and refuses personal columns that have no clear one.
func (b *tableBuilder) assignSubject() error {
	if err := b.applyDeclaration(); err != nil {
		return err
	}
	t := b.table
	subjects := listSubjects(b.Catalog, t)
	t.Subject = subjects[0]
	if !t.HasPersonalColumn() {
		return nil
	}
	if len(subjects) > 1 {
		return b.newSeveralSubjectsError(t, subjects)
	}
	if t.Subject == t.ID && (len(t.GetKeyColumns()) != 1 || !t.HasPrimaryKey()) {
		if err := b.checkDumpedWithoutSubject(); err != nil {
			return err
		}
	}
	b.reportSubject(t)
	for i := range t.Columns {
		b.warnOfNotNull(&t.Columns[i])
	}
	return nil
}

// checkDumpedWithoutSubject refuses personal columns without a data subject, unless a dump states that b.table had them. A table outlasts
// the drop of its subject: see reassignSubjects.
func (b *tableBuilder) checkDumpedWithoutSubject() error {
	t := b.table
	// A replay lacks the settings if its dry run saw a subject, which a concurrent change has removed.
	if isLoadingDump, err := b.ctx.IsLoadingDump(); err != nil && !errors.Is(err, kv.ErrStaleGuess) {
		return err
	} else if isLoadingDump && t.HasPrimaryKey() && len(t.GetKeyColumns()) > 1 {
		searchPath, err := b.ctx.ReadSetting([]value.Value{value.NewText("search_path")})
		if err != nil || strings.Contains(searchPath.GetText(), t.FormatDumpMarker()) {
			return err
		}
	}
	return sqlerr.New(sqlerr.InvalidTableDefinition, `table "%s" has personal columns and no data subject`, t.Name).
		WithHint("Use the primary key (home, id), or add a foreign key from the first two key columns to the table of the subject.")
}

func (b *tableBuilder) warnOfNotNull(column *catalog.Column) {
	if column.Type.IsPersonal && (column.IsNotNull || column.IsValidatingNotNull) {
		b.ctx.AddNotice(sqlerr.New(sqlerr.Warning, `personal column "%s" of "%s" is NOT NULL, but domicile.erase still sets it to NULL`, column.Name, b.table.Name))
	}
}

func (e *execution) newSeveralSubjectsError(t *catalog.Table, subjects []txn.RelationID) error {
	return sqlerr.New(sqlerr.InvalidTableDefinition, `table "%s" has personal columns and more than one data subject`, t.Name).
		WithDetail(`Its key prefix references both "%s" and "%s".`, e.Catalog.GetTable(subjects[0]).Name, e.Catalog.GetTable(subjects[1]).Name)
}

// checkSubjects refuses a new subject link that gives the personal columns of any table a second subject.
func (e *execution) checkSubjects() error {
	for _, t := range e.Catalog.ListTables() {
		if subjects := listSubjects(e.Catalog, t); len(subjects) > 1 && t.HasPersonalColumn() {
			return e.newSeveralSubjectsError(t, subjects)
		}
	}
	return nil
}

func (e *execution) reportSubject(t *catalog.Table) {
	subject := t
	if t.Subject != t.ID {
		subject = e.Catalog.GetTable(t.Subject)
	}
	for owner, _ := e.Catalog.FindOwner(subject); owner != nil; owner, _ = e.Catalog.FindOwner(subject) {
		subject = e.Catalog.GetTable(listSubjects(e.Catalog, owner)[0])
	}
	e.addNotice(`the data subject of table "%s" is "%s" (%s)`, t.Name, subject.Name, strings.Join(subject.GetColumnNames(getSubjectColumns(subject)), ", "))
}

// reassignSubjects updates the tables whose subject links have been dropped. Their rows stay
// erasable: by partition value, through the highest table that remains.
func (e *execution) reassignSubjects() {
	for _, t := range e.Catalog.ListTables() {
		if subject := listSubjects(e.Catalog, t)[0]; subject != t.Subject {
			t = t.Clone()
			t.Subject = subject
			e.change.PutTable(t)
			if t.HasPersonalColumn() {
				e.reportSubject(t)
			}
		}
	}
}
