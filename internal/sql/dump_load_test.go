package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func TestOnlyTheLoadOfADumpRestoresErasedRowsAndOptionsFromClusterVersion5(t *testing.T) {
	for _, test := range []struct {
		version     clusterversion.Version
		rowSecurity string
		isRestored  bool
	}{{4, "off", false}, {5, "on", false}, {5, "off", true}} {
		d := newTestDatabaseAt(t, test.version)
		definitions, store := d.loadCatalog(), d.cloneStore(d.home)
		runStatement := func(text string) error {
			statements, err := parser.Parse(text)
			require.NoError(t, err)
			transaction := d.gateway.NewTransaction(Environment{Home: d.home, RunAtGateway: func(call *eval.GatewayCall) (value.Value, error) {
				return value.NewText(map[string]string{"check_function_bodies": "off", "row_security": test.rowSecurity}[call.Arguments[0].GetText()]), nil
			}})
			call, err := d.bindStatement(transaction, definitions, statements[0], nil)
			require.NoError(t, err)
			if _, err = transaction.Run(definitions, store, call, Reconnaissance); err == nil {
				definitions = transaction.attempt.catalog
			}
			return err
		}
		require.NoError(t, runStatement("CREATE TABLE riders (id int PRIMARY KEY, name personal.text NOT NULL, fare int NOT NULL)"))
		require.NoError(t, runStatement("CREATE PUBLICATION half FOR ALL TABLES"))
		require.NoError(t, runStatement("COMMENT ON PUBLICATION half IS 'Options of Domicile: slice = 2/2, copy_data = true\n'"))
		publication := definitions.FindObject(catalog.PublicationObject, "", "half").Publication
		require.Equal(t, test.isRestored, publication.CopiesData, "%+v", test)
		require.Equal(t, test.isRestored, publication.Slice.String() == "2/2", "%+v", test)
		require.Equal(t, !test.isRestored, sqlerr.HasCode(runStatement("INSERT INTO riders VALUES (1, NULL, 5)"), sqlerr.NotNullViolation), "%+v", test)
		require.True(t, sqlerr.HasCode(runStatement("INSERT INTO riders VALUES (2, NULL, NULL)"), sqlerr.NotNullViolation), "%+v", test)
	}
}

func TestOnlyTheLoadOfItsDumpCreatesATableWhoseSubjectWasDropped(t *testing.T) {
	source := newTestDatabase(t)
	source.mustExecute("CREATE TABLE drivers (id int PRIMARY KEY)")
	source.mustExecute("CREATE TABLE shifts (driver_id int REFERENCES drivers, id int, note personal.text, PRIMARY KEY (driver_id, id))")
	source.mustExecute("DROP TABLE drivers CASCADE")
	marker := source.loadCatalog().ListTables()[0].FormatDumpMarker()
	for _, test := range []struct {
		version    clusterversion.Version
		searchPath string
		isCreated  bool
	}{{4, marker, false}, {5, catalog.DumpMarker, false}, {5, marker, true}} {
		d := newTestDatabaseAt(t, test.version)
		statements, err := parser.Parse("CREATE TABLE shifts (driver_id int, id int, note personal.text, PRIMARY KEY (driver_id, id))")
		require.NoError(t, err)
		transaction := d.gateway.NewTransaction(Environment{Home: d.home, RunAtGateway: func(call *eval.GatewayCall) (value.Value, error) {
			return value.NewText(buildDumpSettings(test.searchPath)[call.Arguments[0].GetText()]), nil
		}})
		call, err := d.bindStatement(transaction, d.loadCatalog(), statements[0], nil)
		require.NoError(t, err)
		if _, err = transaction.Run(d.loadCatalog(), d.cloneStore(d.home), call, Reconnaissance); test.isCreated {
			require.NoError(t, err)
		} else {
			require.True(t, sqlerr.HasCode(err, sqlerr.InvalidTableDefinition), "%+v: %v", test, err)
		}
	}
}

func buildDumpSettings(searchPath string) map[string]string {
	return map[string]string{"check_function_bodies": "off", "row_security": "off", "search_path": searchPath}
}

func TestOnlyUnchangedTablesOfADumpSkipTheCheckForRepeatedValues(t *testing.T) {
	const copiedWord, copiedValue = "INSERT INTO public.riders VALUES (1, 'Florence', 'Florence')", "INSERT INTO public.riders VALUES (2, 'Ada Lovelace', 'Ada Lovelace')"
	createRiders := func(nameType string) (*testDatabase, string) {
		d := newTestDatabase(t)
		d.mustExecute("CREATE TABLE riders (id int PRIMARY KEY, name " + nameType + ", label text, phone personal.text)")
		d.mustExecute("CREATE ROLE clerk; GRANT ALL ON riders TO clerk")
		return d, "public, domicile_dump, " + d.loadCatalog().ListTables()[0].FormatDumpMarker()
	}
	_, unchangedPath := createRiders("personal.text")
	_, changedPath := createRiders("text")
	for _, test := range []struct {
		searchPath, role        string
		loadsWords, loadsValues bool
	}{
		{"", "", false, false},
		{`"$user", public`, "", false, false},
		{changedPath, "", false, false},
		{unchangedPath, "", true, true},
		{unchangedPath, "clerk", false, false},
		{"public", "", true, false},
		{"public", "clerk", false, false},
	} {
		d, _ := createRiders("personal.text")
		if d.settings = buildDumpSettings(test.searchPath); test.role != "" {
			d.role = test.role
		}
		require.Equal(t, test.loadsWords, !strings.Contains(d.executeScript(copiedWord), repetitionRefusal), "%+v", test)
		require.Equal(t, test.loadsValues, !strings.Contains(d.executeScript(copiedValue), repetitionRefusal), "%+v", test)
		unqualified := "INSERT INTO riders VALUES (4, 'Ada Lovelace', 'Ada Lovelace')"
		require.Contains(t, d.executeScript(unqualified), repetitionRefusal, "%+v", test)
		updated := "INSERT INTO public.riders VALUES (5, 'Ada Lovelace'); UPDATE public.riders SET label = 'Ada Lovelace' WHERE id = 5"
		require.Contains(t, d.executeScript(updated), repetitionRefusal, "%+v", test)
		d.settings = nil
		require.Contains(t, d.executeScript(strings.Replace(copiedWord, "1", "3", 1)), repetitionRefusal, "%+v", test)
	}
}

func TestSettingsOfADumpKeepNotNullForARoleThatCannotErase(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE riders (id int PRIMARY KEY, name personal.text NOT NULL);
		CREATE ROLE clerk; CREATE ROLE eraser IN ROLE domicile_erase; GRANT ALL ON riders TO clerk, eraser;
		CREATE PROCEDURE add_rider() LANGUAGE sql SECURITY DEFINER AS $$ INSERT INTO riders VALUES (2, NULL) $$; GRANT EXECUTE ON PROCEDURE add_rider TO clerk`)
	d.settings, d.role = buildDumpSettings("public"), "clerk"
	require.Contains(t, d.executeScript("INSERT INTO riders VALUES (1, NULL)"), "ERROR 23502")
	require.Contains(t, d.executeScript("CALL add_rider()"), "ERROR 23502")
	d.role = "eraser"
	d.mustExecute("INSERT INTO riders VALUES (1, NULL)")
}
