package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With eu-a down, the pass over the rows starts 2 s after the drop. The payment is in doubt by then, unless the machine is slow.
func TestRowInDoubtDoesNotKeepTheDroppedValuesOfLaterRows(t *testing.T) {
	t.Parallel()
	const dropped, payment = "canary-dropped-phone", "UPDATE riders SET balance = balance + 1 WHERE home IN ('eu', 'br') AND id = 2000"
	c, zones := startPurgeCluster(t, "eu", "br"), []string{"eu-b", "eu-c"}
	c.writer.query("CREATE TABLE riders (home region, id bigint, phone personal.text, balance bigint DEFAULT 0, PRIMARY KEY (home, id))")
	c.writer.query("INSERT INTO riders (home, id, phone) SELECT 'eu', n, 'phone' FROM generate_series(1, 3999) n")
	// The sweep leaves a row of this size to the pass.
	c.writer.query(fmt.Sprintf("INSERT INTO riders (home, id, phone) VALUES ('eu', 4000, '%s' || repeat('x', 20000))", dropped))
	waitUntil(t, "eu-b stores the value", func() bool { return len(c.findCanaries("eu-b", dropped)) > 0 })
	payer := connect(t, c.Cluster, "eu-b")
	payer.continueSession(c.writer)
	applyFault(t, c.Kill, "eu-a")
	// A record that is sent to the killed leader of the global log has no outcome.
	payer.query("SET statement_timeout = '3s'")
	waitUntil(t, "the global log has a leader", func() bool {
		_, err := payer.tryQuery("COMMENT ON TABLE riders IS 'probe'")
		return err == nil
	})
	payer.query("RESET statement_timeout")
	require.NoError(t, c.Delay(t.Context(), "br", 400*time.Millisecond))
	payer.query(payment)
	payer.query("ALTER TABLE riders DROP COLUMN phone")
	payer.query("SET statement_timeout = '3s'")
	paymentErrors := make(chan error, 1)
	go func() {
		_, err := payer.queryAvailable(payment)
		paymentErrors <- err
	}()
	waitUntil(t, "the payment is sequenced in eu", func() bool {
		return readMetric(t, c.GetNode("eu-b"), "domicile_pending_transactions") > 0 || len(paymentErrors) > 0
	})
	require.NoError(t, c.Cut(t.Context(), "eu", ""))
	t.Logf("payment: %v", <-paymentErrors)

	for _, zone := range zones {
		waitUntil(t, zone+" has purged the last row", func() bool { return len(c.findCanaries(zone, dropped)) == 0 })
	}
	c.requirePurged([]string{dropped}, zones...)
	require.NoError(t, c.Heal(t.Context()))
	applyFault(t, c.Start, "eu-a")
	c.writer = connect(t, c.Cluster, "eu-b")
	c.erase(1)
	c.waitForErasure(1, "t|")
	c.writer.requireRows("4000", "SELECT count(*) FROM riders WHERE home = 'eu'")
	requireEqualDigests(t, c.Cluster)
}
