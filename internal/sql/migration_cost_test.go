package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func TestCreateTableDoesNotAllocateForUnrelatedTables(t *testing.T) {
	const tableCount = 300
	d := newTestDatabase(t)
	countAllocations := func() float64 {
		c := d.loadCatalog()
		run := d.runStatements("CREATE TABLE added (id int PRIMARY KEY)", Reconnaissance)
		return testing.AllocsPerRun(10, func() {
			run.Restart()
			_, err := run.Run(c, run.store, run.calls[0], Reconnaissance)
			require.NoError(t, err)
		})
	}
	baseCount, script := countAllocations(), ""
	for i := range tableCount {
		script += fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY, name personal.text);", i)
	}
	d.mustExecute(script)
	assert.Less(t, countAllocations(), baseCount+tableCount)
}

func TestExtendedCatalogEqualsTheStoredOne(t *testing.T) {
	run := newTestDatabase(t).runStatements(`CREATE TABLE a (id int PRIMARY KEY, next int UNIQUE REFERENCES a);
		CREATE TABLE b (id serial PRIMARY KEY, x int REFERENCES a, y int REFERENCES a);
		CREATE TABLE c (x int UNIQUE REFERENCES b); CREATE TABLE d (x int REFERENCES a); CREATE ROLE r`, Reconnaissance)
	require.NoError(t, run.err)
	stored, err := catalog.Load(run.store)
	require.NoError(t, err)
	extended := run.GetCatalog()
	require.Len(t, extended.ListTables(), len(stored.ListTables()))
	for i, expected := range stored.ListTables() {
		table := extended.GetTable(expected.ID)
		assert.Same(t, table, extended.ListTables()[i])
		assert.Same(t, table, extended.FindTable("", expected.Name))
		for _, index := range expected.Indexes {
			owner, _ := extended.GetIndex(index.ID)
			assert.Same(t, table, owner)
		}
		require.Len(t, extended.ListChildren(table.ID), len(stored.ListChildren(table.ID)))
		for j, child := range stored.ListChildren(table.ID) {
			assert.Same(t, extended.GetTable(child.ID), extended.ListChildren(table.ID)[j])
		}
	}
}
