package workload_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

// Each case changes the database between the opening state and the run, and expects exactly the listed violations.
func TestScenarioInvariants(t *testing.T) {
	server := pgtest.Start(t)
	wallets := workload.ScenarioOptions{Name: "transfers", Size: 1000, ZipfExponent: 1.1}
	orders := workload.ScenarioOptions{Name: "tpcc", Size: 1}
	runScenario := func(t *testing.T, target workload.Target, scenario workload.ScenarioOptions, onStart func()) workload.Report {
		options := newRunOptions()
		options.Rate, options.Duration, options.OnStart = 100, 500*time.Millisecond, onStart
		report, err := workload.RunScenario(t.Context(), target, scenario, options)
		require.NoError(t, err)
		require.Positive(t, report.Transactions.Completed)
		return report
	}
	loadedURL := server.CreateEmptyDatabase()
	for _, scenario := range []workload.ScenarioOptions{wallets, {Name: "hot-account", Size: 1000}, orders, {Name: "tpcc-interactive", Size: 1}} {
		require.Empty(t, runScenario(t, newTarget(loadedURL, "eu", "jp"), scenario, nil).ListViolated(), scenario.Name)
	}

	for name, test := range map[string]struct {
		scenario        workload.ScenarioOptions
		sql, violations string
	}{
		"created_money": {wallets, "UPDATE wallets SET balance = balance + 1 WHERE id = 7", "conserved_balance acknowledged_writes"},
		"moved_money":   {wallets, "UPDATE wallets SET balance = balance + 2 * id - 3 WHERE id <= 2", "acknowledged_writes"},
		"lost_wallet":   {wallets, "DELETE FROM wallets WHERE id = 2", "conserved_balance acknowledged_writes no_unexpected_errors"},
		"payments":      {orders, "UPDATE warehouses SET paid = paid + 1", "district_payments payment_history acknowledged_writes"},
		"skipped_id":    {orders, "UPDATE districts SET next_order_id = next_order_id + 1", "highest_order_id order_count acknowledged_writes"},
		"lost_order":    {orders, "DELETE FROM new_orders WHERE order_id = 99", "undelivered_orders"},
		"balance":       {orders, "UPDATE customers SET balance = balance + 1 WHERE id = 1", "customer_balances"},
		"line_count":    {orders, "UPDATE orders SET line_count = line_count + 1, customer_id = 0 WHERE id = 1", "order_line_count"},
		"wrong_answer": {workload.ScenarioOptions{Name: "hot-account", Size: 1000},
			"DO $d$ BEGIN EXECUTE replace(pg_get_functiondef('debit_wallet'::regproc), 'RETURN p_cents', 'RETURN -1'); END $d$", "plausible_answers"},
	} {
		t.Run(name, func(t *testing.T) {
			url := cloneDatabase(t, loadedURL, name)
			report := runScenario(t, newTarget(url, "eu", "jp"), test.scenario, func() { executeSQL(t, url, test.sql) })
			require.Equal(t, strings.Fields(test.violations), report.ListViolated())
		})
	}
}
