package sql

import (
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// residencyRoutines tell a client what pg_catalog cannot express: homes and personal columns.
var residencyRoutines = []plpgsql.SystemRoutine{
	{
		Definition: defineSystemRoutine("current_region", value.Text), Group: catalog.PublicGrantee,
		Run: func(c *eval.Context, _ []value.Value) (value.Value, error) {
			return value.NewText(c.GetHomeName(c.Home)), nil
		},
	},
	{
		Definition: defineSystemRoutine("columns", value.Record,
			defineColumn("table_schema", value.Text), defineColumn("table_name", value.Text), defineColumn("table_home", value.Text),
			defineColumn("column_name", value.Text), defineColumn("is_home", value.Bool), defineColumn("is_personal", value.Bool)),
		ScanView: scanColumns, Group: catalog.PublicGrantee,
	},
}

func scanColumns(c *eval.Context, emit func(...value.Value) error) error {
	// This read makes the snapshot cover the catalog.
	if _, err := catalog.ReadVersion(c.Store); err != nil {
		return err
	}
	for _, table := range c.Catalog.ListTables() {
		tableHome := value.Null
		if table.Kind != catalog.HomedByColumn {
			tableHome = value.NewText(c.GetHomeName(table.Home))
		}
		for ordinal, column := range table.GetVisibleColumns() {
			if err := emit(value.NewText(table.Schema), value.NewText(table.Name), tableHome, value.NewText(column.Name),
				value.NewBool(ordinal == table.GetHomeColumn()), value.NewBool(column.Type.IsPersonal)); err != nil {
				return err
			}
		}
	}
	return nil
}
