package sql

import (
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
