package workload_test

import (
	"fmt"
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
	auction, fulfillment := workload.ScenarioOptions{Name: "auction", Size: 100}, workload.ScenarioOptions{Name: "fulfillment", Size: 1}
	ledger := workload.ScenarioOptions{Name: "ledger", Size: 100, ZipfExponent: 1.1}
	runScenario := func(t *testing.T, target workload.Target, scenario workload.ScenarioOptions, onStart func()) workload.Report {
		options := newRunOptions()
		options.Rate, options.Duration, options.OnStart = 100, 500*time.Millisecond, onStart
		report, err := workload.RunScenario(t.Context(), target, scenario, options)
		require.NoError(t, err)
		require.Positive(t, report.Transactions.Completed)
		return report
	}
	loadedURL := server.CreateEmptyDatabase()
	for _, scenario := range []workload.ScenarioOptions{wallets, {Name: "hot-account", Size: 1000}, orders, {Name: "tpcc-interactive", Size: 1}, auction, fulfillment} {
		require.Empty(t, runScenario(t, newTarget(loadedURL, "eu", "jp"), scenario, nil).ListViolated(), scenario.Name)
	}
	for _, name := range workload.ListScenarios() {
		if strings.HasPrefix(name, "ledger") {
			report := runScenario(t, newTarget(loadedURL, "eu", "jp"), workload.ScenarioOptions{Name: name, Size: 100}, nil)
			require.Empty(t, report.ListViolated(), name)
			require.Positive(t, report.PaymentCounts["paid"], name)
			require.Equal(t, name == "ledger-resends", report.PaymentCounts["duplicate"] > 0, name)
			require.True(t, name != "ledger-declines" || report.PaymentCounts["declined"] > 0, name)
		}
	}
	replaceInRoutine := func(name, old, replacement string) string {
		return fmt.Sprintf("DO $d$ BEGIN EXECUTE replace(pg_get_functiondef('%s'::regproc), '%s', '%s'); END $d$", name, old, replacement)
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
		"lost_bid":      {auction, "UPDATE lots SET bid_count = bid_count + 1 WHERE bid_count = 0", "bid_numbers acknowledged_writes"},
		"lost_refund":   {auction, "UPDATE bidders SET balance = balance - 1, held = held + 1 WHERE id = 1", "held_funds"},
		"extra_charge":  {auction, "UPDATE bidders SET balance = balance - 1, spent = spent + 1 WHERE id = 1", "spent_funds"},
		"number_gap": {fulfillment, "UPDATE depot_orders SET number = number + 1000; UPDATE depots SET order_count = order_count + 1000; " +
			"UPDATE units SET order_number = order_number + 1000 WHERE order_number > 0", "order_numbers acknowledged_writes"},
		"orphan_unit": {fulfillment, "UPDATE units SET order_number = 999999 WHERE product_id = 50 AND serial_number = 50", "allocated_units"},
		"lost_unit":   {fulfillment, "DELETE FROM units WHERE product_id = 50 AND serial_number = 50", "shipped_units"},
		"buyer_total": {fulfillment, "UPDATE buyers SET unit_count = unit_count + 1 WHERE id = 1", "buyer_totals acknowledged_writes"},
		"wrong_answer": {workload.ScenarioOptions{Name: "hot-account", Size: 1000},
			replaceInRoutine("debit_wallet", "RETURN p_cents", "RETURN -1"), "plausible_answers"},
		"skipped_number": {ledger, "UPDATE ledger_accounts SET entry_count = entry_count + 1", "gapless_numbers entry_counters"},
		"changed_entry":  {ledger, "UPDATE ledger_entries SET cents = cents + 1", "entry_sums"},
		"wrong_number":   {ledger, replaceInRoutine("ledger_pay", "RETURN v_payer_number", "RETURN v_payer_number + 1"), "entries_exactly_once"},
		"paid_decline":   {ledger, replaceInRoutine("ledger_pay", "RETURN v_payer_number", "RETURN 0"), "entries_exactly_once acknowledged_writes"},
		"foreign_entry":  {ledger, replaceInRoutine("ledger_pay", "v_payee_number, p_request_id", "v_payee_number, 2 * p_request_id"), "entries_exactly_once"},
		"paid_twice": {workload.ScenarioOptions{Name: "ledger-resends", Size: 100},
			replaceInRoutine("ledger_resends_pay", "RETURN -1", "NULL"), "entries_exactly_once acknowledged_writes plausible_answers"},
	} {
		t.Run(name, func(t *testing.T) {
			url := cloneDatabase(t, loadedURL, name)
			report := runScenario(t, newTarget(url, "eu", "jp"), test.scenario, func() { executeSQL(t, url, test.sql) })
			require.Equal(t, strings.Fields(test.violations), report.ListViolated())
		})
	}
}
