package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var erasedRiderSetup = []string{
	`CREATE TABLE riders (home region, id int, name personal.text NOT NULL, phone personal.text, balance int, PRIMARY KEY (home, id));
	CREATE TABLE notes (home region, rider_id int, id int, body personal.text NOT NULL, PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders)`,
	"INSERT INTO riders VALUES ('eu', 1, 'canary-name', 'canary-phone', 0); INSERT INTO notes VALUES ('eu', 1, 1, 'canary-body')",
	"CALL domicile.erase('riders', 'eu', 1)",
}

func TestErasedValueBlocksNoDDLOnOtherColumns(t *testing.T) {
	for _, migration := range []string{
		"CREATE INDEX ON riders (home, balance)",
		"ALTER TABLE riders ALTER balance SET NOT NULL",
		"ALTER TABLE riders ADD COLUMN public_id uuid DEFAULT gen_random_uuid()",
	} {
		newStagedDatabase(t, migration, erasedRiderSetup...).publishStage()
	}
	d := newStagedDatabase(t, "ALTER TABLE riders ALTER phone SET NOT NULL", erasedRiderSetup...)
	require.Contains(t, d.executeInternal(NewStageStep(testStageID, d.home)), `ERROR 23502: column "phone"`)
}

func TestErasedValueBlocksNoUpdateOfOtherColumns(t *testing.T) {
	const upsert, keyChange = "INSERT INTO riders VALUES ('eu', 1, 'canary-other') ON CONFLICT (home, id) DO UPDATE SET ", "UPDATE notes SET id = 2"
	d := newTestDatabase(t)
	for _, script := range erasedRiderSetup {
		d.mustExecute(script)
	}
	require.Contains(t, d.replayAsVersion2(keyChange), "ERROR 23502")
	d.mustExecute(upsert + "balance = 1")
	d.mustExecute(keyChange)
	require.Contains(t, d.executeScript(upsert+"name = NULL"), "ERROR 23502")
	require.Contains(t, d.executeScript("UPDATE notes SET id = 3, body = NULL"), "ERROR 23502")
}
