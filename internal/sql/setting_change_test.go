package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func TestSetConfigChangesItsStatementFromClusterVersion5(t *testing.T) {
	statements, err := parser.Parse(`DO $$ BEGIN
		PERFORM set_config('TimeZone', 'Asia/Tokyo', true);
		RAISE '%', to_timestamp(0);
	EXCEPTION WHEN OTHERS THEN
		RAISE NOTICE '% %', sqlerrm, to_timestamp(0);
	END $$`)
	require.NoError(t, err)
	for version, expected := range map[clusterversion.Version][]string{
		4: {"set_config", "1970-01-01 00:00:00+00 1970-01-01 00:00:00+00"},
		5: {"set_config", eval.TimeZoneFunction, eval.SettingRollbackFunction, "1970-01-01 09:00:00+09 1970-01-01 00:00:00+00"},
	} {
		var events []string
		d := newTestDatabaseAt(t, version)
		transaction := d.gateway.NewTransaction(Environment{RunAtGateway: func(call *eval.GatewayCall) (value.Value, error) {
			events = append(events, call.Function)
			return value.NewText("Asia/Tokyo"), nil
		}})
		call, err := d.bindStatement(transaction, d.loadCatalog(), statements[0], nil)
		require.NoError(t, err)
		result, err := transaction.Run(d.loadCatalog(), d.cloneStore(0), call, Reconnaissance)
		require.NoError(t, err)
		require.Equal(t, expected, append(events, result.Notices[0].Message))
	}
}
