package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
)

// A cluster at version 5 would give these calls to the routine.
func TestExportedDefinitionsOfVersion4KeepTheirBuiltinCalls(t *testing.T) {
	d := newTestDatabaseAt(t, 4)
	d.mustExecute(`CREATE FUNCTION to_char(amount numeric, currency text) RETURNS text LANGUAGE sql AS 'SELECT amount || currency';
		CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
		CREATE VIEW prices AS SELECT to_char(12.5, '99.9'::text), get_fee();
		CREATE TABLE orders (amount numeric);
		CREATE FUNCTION flag_order() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE TRIGGER flags BEFORE INSERT ON orders FOR EACH ROW WHEN (to_char(NEW.amount + get_fee(), '99'::text) = ' 12') EXECUTE FUNCTION flag_order()`)
	definitions := d.loadCatalog()
	query, err := pgcatalog.FormatViewQuery(definitions, definitions.FindObject(catalog.ViewObject, "", "prices"))
	require.NoError(t, err)
	require.Equal(t, "SELECT pg_catalog.to_char(12.5, '99.9'::text), get_fee()", query)
	orders := definitions.ListTables()[0]
	condition, err := pgcatalog.FormatTriggerCondition(definitions, orders, &orders.Triggers[0])
	require.NoError(t, err)
	require.Equal(t, "pg_catalog.to_char(NEW.amount + get_fee(), '99'::text) = ' 12'", condition)
}
