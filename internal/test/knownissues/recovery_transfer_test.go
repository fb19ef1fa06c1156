package knownissues

import (
	"path/filepath"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const (
	transferPriceToUS = `UPDATE accounts SET balance = balance + (SELECT amount FROM global.prices WHERE id = 1) * CASE WHEN home = 'us' THEN 1 ELSE -1 END
		WHERE home IN ('eu', 'us') AND id = 1`
	updateCreditedRow = "UPDATE accounts SET note = 'seen' WHERE home = 'us' AND id = 1"
)

func newFencedRecoverySettings() *devcluster.Settings {
	settings := newRareCheckpointSettings()
	settings.Regions = append(settings.Regions, "br")
	return settings
}

// preparePriceTransfer creates the rows of transferPriceToUS, kills absentNodes, and returns a session in us.
func (c *cluster) preparePriceTransfer(absentNodes ...string) session {
	c.t.Helper()
	s := c.openSession("us-a")
	s.runSQL("CREATE TABLE global.prices (id int PRIMARY KEY, amount int)")
	s.runSQL("INSERT INTO global.prices VALUES (1, 10)")
	c.createTransferAccounts()
	time.Sleep(3 * time.Second)
	c.applyToNodes(c.Kill, absentNodes...)
	time.Sleep(3 * time.Second)
	return s
}

// tryRequests reports whether all requests succeeded. After a fault, load can cause 40003, which must not fail the test.
func (s session) tryRequests(requests ...string) bool {
	for _, request := range requests {
		if failure := s.probeSQL(request); failure != "" {
			s.cluster.t.Logf("set-up: %q: %s", request, failure)
			return false
		}
	}
	return true
}

// tryRecoverWithoutFork reports whether 'domicile recover' exited 0 without --accept-fork. It retries for 30 s.
func (c *cluster) tryRecoverWithoutFork(regions string) (isRecovered bool) {
	pollCondition(30*time.Second, func() bool {
		time.Sleep(8 * time.Second)
		output, err := c.tryCommand("recover", "--config", filepath.Join(c.GetDirectory(), "config.json"), regions, "--accept-data-loss")
		isRecovered = err == nil
		return isRecovered || strings.Contains(output, "pass --accept-fork")
	})
	return isRecovered
}

// probeBalanceSum returns a violation if the first sum of the balances that us-c returns is not 200.
func (c *cluster) probeBalanceSum() string {
	var sum string
	pollCondition(30*time.Second, func() bool {
		sum = c.tryReadValue("us-c", "SELECT sum(balance) FROM accounts HAVING count(*) = 2")
		return sum != ""
	})
	if sum == "" || sum == "200" {
		return ""
	}
	return "the sum of the balances is " + sum + " instead of 200"
}

func fenceTransferAfterMirrorRecovery(c *cluster) string {
	s := c.preparePriceTransfer("us-c-2") // us-c-2 has its zone's mirror of eu.
	c.applyToNodes(c.Kill, "br")
	if !s.tryRequests("SET domicile.read_mode = 'session'", transferPriceToUS, updateCreditedRow) {
		return ""
	}
	time.Sleep(50 * time.Millisecond)
	c.applyToNodes(c.Kill, "us", "eu")
	c.applyToNodes(c.Wipe, "us-a", "us-b")
	c.applyToNodes(c.Start, "eu-a-2", "eu-b-2", "eu-c-2", "us", "br")
	if !c.tryRecoverWithoutFork("us") {
		return ""
	}
	time.Sleep(8 * time.Second) // The fence of eu closes while its log replicas are down.
	c.applyToNodes(c.Start, "eu")
	return c.probeBalanceSum()
}

func recoverRegionsInSeparateCommands(c *cluster) string {
	if !c.preparePriceTransfer("eu-c-1", "us-c-2").tryRequests(transferPriceToUS, updateCreditedRow) {
		return ""
	}
	time.Sleep(pollInterval)
	c.applyToNodes(c.Kill, "us", "eu")
	c.applyToNodes(c.Wipe, "eu-a-1", "eu-b-1", "us-a-2", "us-b-2") // These have the log of eu and its mirror.
	c.applyToNodes(c.Start, "eu", "us")
	if !c.tryRecoverWithoutFork("us") || !c.tryRecoverWithoutFork("eu") {
		return ""
	}
	return c.probeBalanceSum()
}

func recoverTransferThatReadLostGlobalWrite(c *cluster) string {
	s := c.preparePriceTransfer("eu-c-2", "us-c-2") // These have their zones' replicas of the global log.
	if !s.tryRequests("UPDATE global.prices SET amount = 50", transferPriceToUS, updateCreditedRow) {
		return ""
	}
	time.Sleep(pollInterval)
	c.applyToNodes(c.Kill, "us", "eu")
	c.applyToNodes(c.Wipe, "eu-a", "eu-b", "us-a", "us-b")
	c.applyToNodes(c.Start, "eu", "us")
	if !c.tryRecoverWithoutFork("eu,us") {
		return ""
	}
	return c.probeBalanceSum()
}
