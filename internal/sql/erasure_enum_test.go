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
