package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

var stagedWriteSetup = []string{
	`CREATE TABLE parents (id int PRIMARY KEY);
	CREATE TABLE children (id int PRIMARY KEY, parent_id int, amount int, note text);
	CREATE TABLE people (id int PRIMARY KEY, phone personal.text)`,
	"INSERT INTO parents VALUES (1), (2); INSERT INTO children VALUES (1, 1, 5); INSERT INTO people VALUES (1, 'canary-1')",
}

const addCascadingKey = "ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES parents ON DELETE CASCADE"

func TestWriteThatConflictsWithAStagedChangeWaits(t *testing.T) {
	for _, c := range []struct{ migration, write, afterDiscard, afterPublication string }{
		{addCascadingKey, "DELETE FROM parents WHERE id = 1; SELECT count(*) FROM children", "> 1", "> 0"},
		{addCascadingKey, "INSERT INTO children VALUES (2, 9, 6)", "INSERT 0 1", "ERROR 23503"},
		{"ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES parents", "UPDATE parents SET id = 3 WHERE id = 1", "UPDATE 1", "ERROR 23503"},
		{"ALTER TABLE children ALTER amount SET NOT NULL", "INSERT INTO children VALUES (2, 1)", "INSERT 0 1", "ERROR 23502"},
		{"ALTER TABLE children ADD CHECK (amount > 0)", "UPDATE children SET amount = amount - 9 WHERE id = 1", "UPDATE 1", "ERROR 23514"},
		{"ALTER TABLE children ADD CHECK (5 / amount > 0)", "INSERT INTO children VALUES (2, 1, 0)", "INSERT 0 1", "ERROR 22012"},
		{
			"ALTER TABLE children ADD CHECK (amount > 0)",
			`DO $$ BEGIN INSERT INTO children VALUES (2, 1, 0); EXCEPTION WHEN others THEN DELETE FROM children; END $$; SELECT count(*) FROM children`,
			"> 2", "> 0",
		},
		{"ALTER TABLE children ADD UNIQUE (amount)", "INSERT INTO children VALUES (2, 1, 6), (3, 1, 6) ON CONFLICT DO NOTHING", "INSERT 0 2", "INSERT 0 1"},
		{"ALTER TABLE people ADD UNIQUE (phone)", "INSERT INTO people VALUES (2, 'canary-2'), (3, 'canary-2')", "INSERT 0 2", "ERROR 23505"},
	} {
		t.Run(c.write, func(t *testing.T) {
			d := newStagedDatabase(t, c.migration, stagedWriteSetup...)
			require.Contains(t, d.executeScript(c.write), "is locked by a schema change")
			d.mustExecute("DELETE FROM parents WHERE id = 2; UPDATE children SET amount = 4")
			staged := d.store.Clone()
			d.discardStage()
			require.Contains(t, d.executeScript(c.write), c.afterDiscard)
			d.store = staged
			d.publishStage()
			require.Contains(t, d.executeScript(c.write), c.afterPublication)
		})
	}
}

func TestPublishedConstraintsApplyDuringAStagedChange(t *testing.T) {
	d := newStagedDatabase(t, "ALTER TABLE children VALIDATE CONSTRAINT children_parent_id_fkey, VALIDATE CONSTRAINT children_amount_check",
		stagedWriteSetup[0], stagedWriteSetup[1], addCascadingKey+" NOT VALID, ADD CHECK (amount > 0) NOT VALID")
	require.Contains(t, d.executeScript("INSERT INTO children VALUES (2, 9, 6)"), "ERROR 23503")
	require.Contains(t, d.executeScript("INSERT INTO children VALUES (2, 1, 0)"), "ERROR 23514")
	require.Contains(t, d.mustExecute("DELETE FROM parents; SELECT count(*) FROM children"), "> 0")
}

func TestRefusalByAStagedIndexIsMarked(t *testing.T) {
	d := newStagedDatabase(t, "CREATE INDEX ON children (note)", stagedWriteSetup...)
	err := d.startTransaction("UPDATE children SET note = $1", Reconnaissance, strings.Repeat("n", 1<<16)).err
	require.True(t, sqlerr.HasCode(err, sqlerr.ProgramLimitExceeded), "%v", err)
	require.True(t, catalog.IsStagedError(err))
}

func TestVersion2AppliesAStagedConstraint(t *testing.T) {
	d := newStagedDatabase(t, addCascadingKey, stagedWriteSetup...)
	require.Contains(t, d.replayAsVersion2("INSERT INTO children VALUES (2, 9, 6)"), "ERROR 23503")
	require.Equal(t, "DELETE 1", d.replayAsVersion2("DELETE FROM parents WHERE id = 1"))
	require.Contains(t, d.mustExecute("SELECT count(*) FROM children"), "> 0")
}

func TestStagedForeignKeyIsEnforcedDespiteDisabledTriggers(t *testing.T) {
	for _, write := range []string{"INSERT INTO children VALUES (2, 9)", "DELETE FROM parents"} {
		for version, isWaiting := range map[clusterversion.Version]bool{4: false, 5: true} {
			d := newStagedDatabaseAt(t, version, "ALTER TABLE children ENABLE TRIGGER ALL; ALTER TABLE parents ENABLE TRIGGER ALL; "+addCascadingKey,
				stagedWriteSetup[0], stagedWriteSetup[1], "ALTER TABLE children DISABLE TRIGGER ALL; ALTER TABLE parents DISABLE TRIGGER ALL")
			require.Equal(t, isWaiting, strings.Contains(d.executeScript(write), "is locked by a schema change"), "%s at version %d", write, version)
		}
	}
}
