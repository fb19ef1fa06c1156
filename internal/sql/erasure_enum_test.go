package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
)

const officerSchema = `CREATE TYPE officer AS ENUM ('chair', 'treasurer'); CREATE TYPE requester AS ENUM ('treasurer', 'chair', 'clerk');
	CREATE TABLE officers (id officer PRIMARY KEY, name personal.text)`

func TestErasureFindsAnEnumKeyByItsLabel(t *testing.T) {
	for version, expected := range map[clusterversion.Version]string{4: "treasurer", 5: "chair"} {
		d := newTestDatabaseAt(t, version)
		d.mustExecute(officerSchema)
		d.mustExecute("INSERT INTO officers VALUES ('chair', 'Ada'), ('treasurer', 'Bob')")
		export := d.mustExecute("SELECT domicile.export_subject('officers', 'eu', 'chair'::requester)")
		require.Contains(t, export, expected)
		d.mustExecute("CALL domicile.erase('officers', 'eu', 'chair'::requester)")
		require.Contains(t, d.mustExecute("SELECT string_agg(id::text, ',') || '.' FROM officers WHERE name IS NULL"), "> "+expected+".")
		if version >= 5 {
			require.Contains(t, d.executeScript("CALL domicile.erase('officers', 'eu', 'clerk'::requester)"), "22P02")
			d.mustExecute("CALL domicile.erase('officers', 'eu', 'treasurer')")
			require.False(t, d.hasName("officers"))
		}
	}
}

func TestErasureFindsTheEnumKeyOfAReplacedTableByItsLabel(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute(officerSchema)
	d.registerBackup("first", "id")
	d.mustExecute("CALL domicile.erase('officers', 'eu', 'chair'::officer)")
	expected := d.takeRequests()[0].Subject
	d.mustExecute("DROP TABLE officers; DROP TYPE officer")
	d.mustExecute("CALL domicile.erase('officers', 'eu', 'chair'::requester)")
	require.Equal(t, expected, d.takeRequests()[0].Subject)
	d.mustExecute("CREATE TABLE officers (id requester PRIMARY KEY, name personal.text)")
	d.mustExecute("CALL domicile.erase('officers', 'eu', 'chair'::requester)")
	require.Equal(t, expected, d.takeRequests()[0].Related[0])
	d.mustExecute("CALL domicile.erase('officers', 'eu', 'clerk'::requester)")
	require.Empty(t, d.takeRequests()[0].Related)
}

func TestBothReachesAKeyThatOnlyTheReplacedTableCanHave(t *testing.T) {
	for _, testCase := range []struct{ oldType, newType, key, expectedCode string }{
		{"requester", "officer", "'clerk'", "22P02"}, {"text", "int", "'clerk'", "22P02"}, {"bigint", "int", "'5000000000'", "22003"},
		{"text", "date", "'clerk'", "22007"}, {"text", "date", "'2027-02-30'", "22008"}, {"bigint", "text", "42", "42804"},
	} {
		for _, version := range []clusterversion.Version{4, 5} {
			d := newTestDatabaseAt(t, version)
			d.mustExecute(officerSchema + "; CREATE TABLE members (id " + testCase.oldType + " PRIMARY KEY, name personal.text)")
			d.mustExecute("INSERT INTO members VALUES (" + testCase.key + ", 'canary-name')")
			d.registerBackup("first", "id")
			d.mustExecute("ALTER TABLE members RENAME TO old; CREATE TABLE members (id " + testCase.newType + " PRIMARY KEY, name personal.text)")
			call := "CALL domicile.erase_reused_key('members', 'eu', " + testCase.key
			require.Contains(t, d.executeScript(call+", 'current')"), "ERROR")
			if version < 5 {
				require.Contains(t, d.executeScript(call+", 'both')"), "ERROR")
				continue
			}
			require.Contains(t, d.executeScript(call+", 'current')"), testCase.expectedCode)
			d.mustExecute(call + ", 'both')")
			require.False(t, d.hasName("old"))
			require.Equal(t, d.loadCatalog().FindTable("", "old").GetIdentity().OriginalID, d.takeRequests()[0].Erased[0].Table.OriginalID)
		}
	}
}
