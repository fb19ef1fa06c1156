package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALostLinkHidesDroppedValuesFromErasures(t *testing.T) {
	const schema = `CREATE TABLE people (home region, id bigint, name personal.text, PRIMARY KEY (home, id));
		CREATE TABLE rides (home region, person_id bigint, id bigint, PRIMARY KEY (home, person_id, id),
			CONSTRAINT person FOREIGN KEY (home, person_id) REFERENCES people);
		CREATE TABLE stops (home region, person_id bigint, ride_id bigint, address personal.text, PRIMARY KEY (home, person_id, ride_id),
			CONSTRAINT ride FOREIGN KEY (home, person_id, ride_id) REFERENCES rides)`
	for script, expected := range map[string]bool{
		"ALTER TABLE stops RENAME TO halts; ALTER TABLE halts RENAME TO stops": false,
		"ALTER TABLE people DROP COLUMN name":                                  false,
		"ALTER TABLE stops DROP CONSTRAINT ride":                               true,
		"ALTER TABLE rides DROP CONSTRAINT person":                             true,
		"DROP TABLE people CASCADE":                                            true,
		"ALTER TABLE rides DROP CONSTRAINT person; ALTER TABLE rides ADD FOREIGN KEY (home, person_id) REFERENCES people": true,
		"ALTER TABLE stops DROP CONSTRAINT ride; TRUNCATE stops":                                                          false,
	} {
		d := newDatabase(t, schema)
		require.NoError(t, d.executeScript("ALTER TABLE stops DROP COLUMN address"))
		require.NoError(t, d.executeScript(script))
		require.Equal(t, expected, d.catalog.MayMissDroppedValues(d.findTable("stops")), script)
	}
}

func TestUnenforcedLinkHidesDroppedValuesFromErasures(t *testing.T) {
	const schema = `CREATE TABLE people (home region, id bigint, name personal.text, PRIMARY KEY (home, id));
		CREATE TABLE rides (home region, person_id bigint, id bigint, PRIMARY KEY (home, person_id, id), FOREIGN KEY (home, person_id) REFERENCES people);
		CREATE TABLE stops (home region, person_id bigint, ride_id bigint, address personal.text, PRIMARY KEY (home, person_id, ride_id),
			FOREIGN KEY (home, person_id, ride_id) REFERENCES rides)`
	for _, scripts := range [][]string{
		{"ALTER TABLE rides DISABLE TRIGGER ALL"},
		{"ALTER TABLE stops DISABLE TRIGGER ALL", "ALTER TABLE stops ENABLE TRIGGER ALL"},
	} {
		d := newDatabase(t, schema)
		require.NoError(t, d.executeScript("ALTER TABLE stops DROP COLUMN address"))
		for _, script := range scripts {
			require.NoError(t, d.executeScript(script))
		}
		require.True(t, d.catalog.MayMissDroppedValues(d.findTable("stops")), scripts)
	}

	d := newDatabase(t, schema)
	d.catalog.ClusterVersion = 4
	require.NoError(t, d.executeScript("ALTER TABLE stops DROP COLUMN address"))
	require.True(t, d.catalog.MayMissDroppedValues(d.findTable("stops")), "cluster version 4 does not count DISABLE TRIGGER ALL")
	require.NoError(t, d.executeScript("ALTER TABLE stops DISABLE TRIGGER ALL; ALTER TABLE stops ENABLE TRIGGER ALL"))
	d.catalog.ClusterVersion = 5
	require.True(t, d.catalog.MayMissDroppedValues(d.findTable("stops")), "the finalization does not restore the link of an orphan")
}
