package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

const (
	ledgerAccountCount, ledgerZipfExponent, ledgerCrossBorderPercent = 1000, 1.1, 20
	// poolPollInterval is the time between a payment's requests for a connection.
	poolPollInterval = 10 * time.Millisecond
)

// ledgerOptions determines a ledgerRun.
type ledgerOptions struct {
	name                            string
	nodesPerZone, paymentsPerSecond int
	// duration is the simulated time during which payments arrive. Its first half is the warmup, in which the gateways learn their hints.
	duration time.Duration
	seed     uint64
}

func (o ledgerOptions) String() string {
	return fmt.Sprintf("%s,nodes=%d,rate=%d,seed=%d", o.name, o.nodesPerZone, o.paymentsPerSecond, o.seed)
}

// ledgerPayment is a payment and what its client saw. The node of the transaction is nil if it timed out without a connection.
type ledgerPayment struct {
	workload.LedgerPayment
	*sqlTransaction
	arrivedAt txn.Time
}

// ledgerRun drives a ledger workload of `domicile bench` open-loop through the gateways of three regions, without faults.
type ledgerRun struct {
	*simulation
	t         testing.TB
	generator *workload.LedgerGenerator
	payments  []ledgerPayment
	// reservationHolders has each transaction that has broadcast a reservation.
	reservationHolders map[txn.ID]bool
}

// runLedger fails t if the run violates an invariant or differs from serial execution.
func runLedger(t *testing.T, options ledgerOptions) ledgerCounts {
	// SlowRegion selects the real round trips. Its fault is not scheduled.
	s, err := newSimulation(Options{
		Seed: options.seed, RegionCount: 3, NodesPerZone: options.nodesPerZone, PartitionCount: 1, Scenario: SlowRegion, HasDefaultLimits: true,
	})
	require.NoError(t, err)
	defer s.stopSessions()
	// The payments have their own random stream, so that a change of the server does not change them.
	random := rand.New(rand.NewPCG(options.seed, 1))
	selected := workload.ScenarioOptions{Name: options.name, Size: ledgerAccountCount, ZipfExponent: ledgerZipfExponent}
	r := &ledgerRun{
		simulation: s, t: t, reservationHolders: map[txn.ID]bool{},
		generator: workload.NewLedgerGenerator(selected, s.topology.GetRegionNames(), ledgerCrossBorderPercent, random),
	}
	s.network.heal()
	s.startAllNodes()
	r.loadAccounts()
	r.observeReservations()
	for delay := time.Duration(0); delay < options.duration; delay += time.Duration(random.ExpFloat64() * float64(time.Second) / float64(options.paymentsPerSecond)) {
		s.schedule(delay, r.startPayment)
	}
	s.runFor(options.duration)
	r.runUntil(func() bool {
		return !slices.ContainsFunc(r.payments, func(p ledgerPayment) bool { return !p.isFinished })
	})
	r.awaitExecution()
	r.checkInvariants()
	r.awaitExecution()
	require.NoError(t, s.checkHistory())
	counts := r.countPayments(options.duration / 2)
	t.Log(counts)
	return counts
}

func (r *ledgerRun) runUntil(isFinished func() bool) {
	for deadline := r.now.Add(recoveryTimeout); !isFinished(); r.runFor(10 * time.Millisecond) {
		require.NoError(r.t, r.failure)
		require.Less(r.t, r.now, deadline, "recoveryTimeout has passed")
	}
}

// awaitExecution is awaitQuiescence without its wait for lost records.
func (r *ledgerRun) awaitExecution() {
	r.runUntil(func() bool {
		r.finalSeal = r.nodes[0].executor.GetFrontier(0)
		r.runFor(500 * time.Millisecond)
		return r.finalSeal.Covers(r.lastToken) && r.isQuiescent()
	})
}

// executeRequest returns the fields of the first response of request, after the command tag.
func (r *ledgerRun) executeRequest(region txn.Home, request sqlRequest) []string {
	request.mode, request.timeout = gateway.ReadFresh, statementTimeout
	transaction := &sqlTransaction{sqlRequest: request}
	r.nodes[r.topology.ListRegionNodes(region)[0]-1].startSQLTransaction(transaction)
	r.runUntil(func() bool { return transaction.isFinished })
	require.NoError(r.t, transaction.err)
	return transaction.responses[0].fields[1:]
}

func (r *ledgerRun) loadAccounts() {
	r.runUntil(r.isRecovered)
	// checkSchema and checkZone require the tables of schema.
	r.executeRequest(0, sqlRequest{calls: r.buildSchemaCalls(schema + ";" + r.generator.SchemaSQL), createsSchema: true})
	r.runUntil(func() bool {
		return !slices.ContainsFunc(r.hosts, func(h *gatewayHost) bool { return !h.checkSchema() })
	})
	for region := range r.topology.GetRegions().All() {
		r.executeRequest(region, sqlRequest{calls: r.buildCalls(r.generator.LoadSQL, region, int64(ledgerAccountCount))})
	}
	r.awaitExecution()
}

// startPayment sends the next payment through a node of the payer's region, once that has an idle connection.
func (r *ledgerRun) startPayment() {
	payment := ledgerPayment{LedgerPayment: r.generator.GeneratePayment(), arrivedAt: r.now}
	calls := r.buildCalls(r.generator.PaySQL, payment.Arguments...)
	payment.sqlTransaction = &sqlTransaction{sqlRequest: sqlRequest{calls: calls, mode: gateway.ReadFresh, timeout: statementTimeout}}
	r.payments = append(r.payments, payment)
	nodes := r.topology.ListRegionNodes(txn.Home(payment.Changes[0].RegionIndex))
	var requestConnection func()
	requestConnection = func() {
		r.nodes[nodes[r.random.IntN(len(nodes))]-1].startSQLTransaction(payment.sqlTransaction)
		switch {
		case payment.node != nil:
		case r.now.Sub(payment.arrivedAt) >= statementTimeout:
			payment.isFinished = true
		default:
			r.schedule(poolPollInterval, requestConnection)
		}
	}
	requestConnection()
}

func (r *ledgerRun) parseInteger(text string) int64 {
	number, err := strconv.ParseInt(text, 10, 64)
	require.NoError(r.t, err)
	return number
}

func deleteZeros(values map[int64]int64) map[int64]int64 {
	maps.DeleteFunc(values, func(_, value int64) bool { return value == 0 })
	return values
}

// queryAccounts returns the nonzero values of query for home, by account ID.
func (r *ledgerRun) queryAccounts(query string, home txn.Home) map[int64]int64 {
	values := map[int64]int64{}
	for fields := range slices.Chunk(r.executeRequest(home, sqlRequest{calls: r.buildCalls(query, home)}), 2) {
		values[r.parseInteger(fields[0])] = r.parseInteger(fields[1])
	}
	return deleteZeros(values)
}

// sumAcknowledgedChanges returns the nonzero changes of the balances of home, by account ID.
func (r *ledgerRun) sumAcknowledgedChanges(home txn.Home) map[int64]int64 {
	sums, isPaid := map[int64]int64{}, map[int64]bool{}
	for _, payment := range r.payments {
		if len(payment.responses) == 0 || r.parseInteger(payment.responses[0].fields[1]) <= 0 {
			continue
		}
		require.False(r.t, isPaid[payment.RequestID], "request %d was paid twice", payment.RequestID)
		isPaid[payment.RequestID] = true
		for _, change := range payment.Changes {
			if txn.Home(change.RegionIndex) == home {
				sums[change.AccountID] += change.Cents
			}
		}
	}
	return deleteZeros(sums)
}

func (r *ledgerRun) checkInvariants() {
	hasUnknownOutcome := slices.ContainsFunc(r.payments, ledgerPayment.isOutcomeUnknown)
	var totalCents int64
	for home := range r.topology.GetRegions().All() {
		for _, name := range slices.Sorted(maps.Keys(r.generator.Equalities)) {
			queries := r.generator.Equalities[name]
			require.Equal(r.t, r.queryAccounts(queries[0], home), r.queryAccounts(queries[1], home), "invariant %s in home %d", name, home)
		}
		changes := r.queryAccounts(r.generator.BalanceChangeSQL, home)
		require.NotEmpty(r.t, changes, "no balance of home %d has changed", home)
		for _, cents := range changes {
			totalCents += cents
		}
		if !hasUnknownOutcome {
			require.Equal(r.t, r.sumAcknowledgedChanges(home), changes, "the balance changes of home %d", home)
		}
	}
	require.Zero(r.t, totalCents, "the sum of all balance changes")
}
