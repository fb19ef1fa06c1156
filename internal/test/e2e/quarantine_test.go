package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func countPendingInFirstZone(t *testing.T, cluster *devtest.Cluster) (count float64) {
	for _, node := range cluster.ReadManifest().Nodes {
		if node.Zone == "eu-a" {
			count += readMetric(t, node, "domicile_pending_transactions")
		}
	}
	return count
}

// cutDuringPayment cuts eu off with a transaction in doubt there, which runs request and credits account 1 of br.
func cutDuringPayment(t *testing.T, cluster *devtest.Cluster, payer client, request string) {
	require.Equal(t, "40003", getCode(<-startPaymentAndCut(t, cluster, payer, request)))
}

// startPaymentAndCut is cutDuringPayment without the wait for the payment's error.
func startPaymentAndCut(t *testing.T, cluster *devtest.Cluster, payer client, request string) <-chan error {
	// The cut must follow the payment's submission and precede its certificate. The delay is the slack.
	require.NoError(t, cluster.Delay(t.Context(), "br", 400*time.Millisecond))
	payer.query("UPDATE accounts SET balance = 0 WHERE home = 'br' AND id = 1")
	payer.query("SET statement_timeout = '3s'")
	paymentErrors := make(chan error, 1)
	go func() {
		_, err := payer.queryAvailable(request + "; UPDATE accounts SET balance = balance + 60 WHERE home = 'br' AND id = 1")
		paymentErrors <- err
	}()
	waitUntil(t, "the payment is sequenced in eu", func() bool { return countPendingInFirstZone(t, cluster) > 0 })
	require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
	return paymentErrors
}

// A cut leaves a payment of eu in doubt. It debits account 1 with a bounded add and overwrites account
// 2. Transactions that would wait for it are refused at every gateway of a zone with two nodes.
func TestQuarantineRefusesOnlyWhatWouldWaitForATransactionInDoubt(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}, NodesPerZone: 2}})
	payer := connect(t, cluster, "eu-a-1")
	gateways := []client{connect(t, cluster, "eu-a-1"), connect(t, cluster, "eu-a-2")}
	payer.query(schema)
	payer.query("INSERT INTO accounts SELECT 'eu', id, 100 FROM generate_series(1, 20) id; INSERT INTO accounts VALUES ('br', 1, 0)")
	for _, c := range gateways {
		c.continueSession(payer)
	}
	formatDebit := func(id, amount int) string {
		return fmt.Sprintf("UPDATE accounts SET balance = balance - %d WHERE home = 'eu' AND id = %d AND balance >= %[1]d", amount, id)
	}
	cutDuringPayment(t, cluster, payer, formatDebit(1, 60)+"; UPDATE accounts SET balance = 0 WHERE home = 'eu' AND id = 2; INSERT INTO accounts VALUES ('eu', 21, 0)")

	for _, c := range gateways {
		c.requireCode("55P03", "SELECT balance FROM accounts WHERE home = 'eu' AND id = 1")
		c.requireCode("55P03", "SELECT sum(balance) FROM accounts WHERE home = 'eu'")
		c.requireCode("55P03", "UPDATE accounts SET balance = 0 WHERE home = 'eu' AND id = 1")
		c.requireCode("55P03", "UPDATE accounts SET balance = 0 WHERE home = 'eu'")
		c.requireCode("55P03", "INSERT INTO accounts VALUES ('eu', 21, 0)")
		c.requireCode("55P03", formatDebit(2, 1))
		c.requireCode("55P03", formatDebit(1, 50))
		c.query(formatDebit(1, 15))
		c.query(formatDebit(1, 1000))
		c.query("UPDATE accounts SET balance = balance * 2 WHERE home = 'eu' AND id BETWEEN 3 AND 20")
	}
	// The two debits that committed have made a smaller one ambiguous.
	gateways[1].requireCode("55P03", formatDebit(1, 11))
	waitUntil(t, "only the payment is pending", func() bool { return countPendingInFirstZone(t, cluster) <= float64(len(gateways)) })

	require.NoError(t, cluster.Heal(t.Context()))
	waitUntil(t, "the quarantine has ended", func() bool {
		_, err := gateways[0].queryAvailable("UPDATE accounts SET balance = balance WHERE home = 'eu'")
		return err == nil
	})
	require.Contains(t, []string{"10;0;400", "70;100;400"}, gateways[0].query("SELECT balance FROM accounts WHERE home = 'eu' AND id <= 3 ORDER BY id"))
	requireEqualDigests(t, cluster)
}
