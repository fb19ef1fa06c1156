package ddl

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// checkPersonalTables refuses the definitions under which an erasure could miss rows, or a referential action would need personal values.
func (e *execution) checkPersonalTables() error {
	for _, t := range e.Catalog.ListTables() {
		feature := ""
		for _, key := range t.ForeignKeys {
			writes := key.OnDelete == catalog.SetNull || key.OnUpdate != catalog.NoAction
			switch {
			case key.NamesSubject() && (key.IsDeferrable || t.SkipsForeignKeys || e.Catalog.GetTable(key.Parent).SkipsForeignKeys):
				feature = fmt.Sprintf(`deferring or disabling foreign key "%s", which names a data subject,`, key.Name)
			case writes && (key.NamesSubject() || movesPersonalValues(t, key)):
				feature = fmt.Sprintf(`SET NULL or ON UPDATE CASCADE in foreign key "%s", on which personal values depend,`, key.Name)
			}
		}
		if t.Schema != catalog.PublicSchema {
			feature = fmt.Sprintf(`a data subject or a personal column in schema "%s"`, t.Schema)
		}
		if feature != "" && slices.ContainsFunc(e.Catalog.ListErasedTables(t), (*catalog.Table).HasPersonalColumn) {
			return sqlerr.NewUnsupported("%s", feature)
		}
	}
	return nil
}

// movesPersonalValues reports whether a column of key, other than the home, is in the primary key of t, in a personal index
// or in a key that names its data subject.
func movesPersonalValues(t *catalog.Table, key catalog.ForeignKey) bool {
	ordinals := slices.Clone(t.PrimaryKey)
	for _, index := range t.Indexes {
		if index.IsPersonal {
			ordinals = append(ordinals, index.Columns...)
		}
	}
	for _, other := range t.ForeignKeys {
		if other.NamesSubject() {
			ordinals = append(ordinals, other.Columns...)
		}
	}
	return slices.ContainsFunc(key.Columns, func(ordinal int) bool { return ordinal != t.GetHomeColumn() && slices.Contains(ordinals, ordinal) })
}
