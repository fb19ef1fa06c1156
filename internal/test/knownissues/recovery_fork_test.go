package knownissues

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/server/keycustody"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const transferToUS = "UPDATE accounts SET balance = balance + CASE WHEN home = 'us' THEN 50 ELSE -50 END WHERE home IN ('eu', 'us') AND id = 1"

func newKeylessSettings() *devcluster.Settings {
	settings := *twoRegions
	settings.LogRetention, settings.Capture = time.Second, false // Capture turns the encryption off.
	return &settings
}

// newForkSettings has the default purge deadline, so that a short absence destroys no key.
func newForkSettings() *devcluster.Settings {
	settings := *threeRegions
	settings.PurgeDeadline = 0
	return &settings
}

func newRareCheckpointSettings() *devcluster.Settings {
	return &devcluster.Settings{Regions: []string{"eu", "us"}, NodesPerZone: 2, MemoryMiB: memoryMiB, CheckpointInterval: 30 * time.Second}
}

// createTransferAccounts returns once eu-c and us-c have both accounts of transferToUS.
func (c *cluster) createTransferAccounts() {
	c.t.Helper()
	s := c.openSession("eu-a")
	s.runSQL("CREATE TABLE accounts (home region, id int, balance int, note text, PRIMARY KEY (home, id))")
	s.runSQL("INSERT INTO accounts VALUES ('eu', 1, 100), ('us', 1, 100)")
	for _, zone := range []string{"eu-c", "us-c"} {
		c.waitUntil(zone+" has the accounts", func() bool { return c.tryReadValue(zone, "SELECT sum(balance) FROM accounts") == "200" })
	}
}

// tryReadValue returns "" if the connection or query fails.
func (c *cluster) tryReadValue(selector, query string) string {
	s, err := c.tryOpenSession(selector)
	if err != nil {
		return ""
	}
	value, err := s.trySQL(query)
	if err != nil {
		return ""
	}
	return value
}

// tryResumeLogs repeats 'domicile recover' until the logs have resumed, or until it has named an obstacle three times.
func (c *cluster) tryResumeLogs(regions string, flags ...string) (output string, err error) {
	c.t.Helper()
	arguments := append([]string{"recover", "--config", filepath.Join(c.GetDirectory(), "config.json"), regions, "--accept-data-loss"}, flags...)
	refusalCount := 0
	c.waitUntil("recover has resumed the logs or refused to", func() bool {
		time.Sleep(5 * time.Second)
		output, err = c.tryCommand(arguments...)
		if strings.Contains(output, "Before a recovery") || strings.Contains(output, "pass --accept-fork") {
			refusalCount++
		}
		return strings.Contains(output, "have resumed") || refusalCount == 3
	})
	return output, err
}

// countKeyHolders returns the number of key files with the key of the selected node, or -1 if one is being replaced.
func (c *cluster) countKeyHolders(selector string) (holderCount int) {
	keyID, _, ownErr := keycustody.ReadKeyFile(filepath.Join(c.GetNode(selector).DataDirectory, keycustody.FileName))
	for _, node := range c.ReadManifest().Nodes {
		_, keys, err := keycustody.ReadKeyFile(filepath.Join(node.DataDirectory, keycustody.FileName))
		if err != nil || ownErr != nil {
			return -1
		}
		if slices.ContainsFunc(keys, func(key filecipher.Key) bool { return key.GetID() == keyID }) {
			holderCount++
		}
	}
	return holderCount
}

func recoverKeylessZonesPastRetention(c *cluster) string {
	c.createTransferAccounts()
	insertRiders(c.openSession("eu-a"))
	c.waitUntil("the keys have all holders", func() bool { return c.countKeyHolders("eu-c") == 5 && c.countKeyHolders("us-c") == 5 })
	c.waitForCheckpoints("eu-c", "us-c")
	for _, region := range []string{"eu", "us"} {
		// A destruction needs all holders, so zone c must stay connected to the other region.
		require.NoError(c.t, c.Cut(c.t.Context(), region+"-c", region+"-a"))
		require.NoError(c.t, c.Cut(c.t.Context(), region+"-c", region+"-b"))
		if !pollCondition(time.Minute, func() bool { return c.countKeyHolders(region+"-c") == 0 }) {
			c.t.Logf("the key of %s-c was not destroyed", region)
			return ""
		}
	}
	time.Sleep(5 * time.Second) // The log of world drops the batches after the mirrors on eu-c and us-c.
	c.applyToNodes(c.Kill, "eu", "us")
	c.healLinks()
	c.applyToNodes(c.Wipe, "eu-a", "eu-b", "us-a", "us-b")
	c.applyToNodes(c.Start, "eu", "us")
	output, err := c.tryResumeLogs("eu,us", "--accept-fork")
	if !strings.Contains(output, "Region eu lacks batches of partition 0 of world") || pollCondition(5*time.Second, func() bool { return c.isNodeReady("eu-c-1") }) {
		return ""
	}
	require.Error(c.t, err, "recover has reported success, but eu-c-1 is not ready")
	return "eu-c-1 is not ready after recover"
}

func acceptForkWhileOtherRegionsAreDown(c *cluster) string {
	c.createTransferAccounts()
	c.applyToNodes(c.Kill, "eu-c")
	c.openSession("eu-a").runSQL(transferToUS)
	c.waitForCheckpoints("us-a", "us-b", "br-a", "br-b")
	c.applyToNodes(c.Kill, "us", "br", "eu-a", "eu-b")
	c.applyToNodes(c.Wipe, "eu-a", "eu-b")
	c.applyToNodes(c.Start, "eu")
	if _, err := c.tryResumeLogs("eu", "--accept-fork"); err != nil {
		return ""
	}
	c.applyToNodes(c.Start, "us", "br")
	if pollCondition(40*time.Second, func() bool { return c.hasLogged("eu-c", "this region has diverged") }) {
		return "eu-c has exited after an accepted fork"
	}
	return ""
}

func recoverWriteThatDependsOnLostTransfer(c *cluster) string {
	c.createTransferAccounts()
	c.applyToNodes(c.Kill, "eu-c", "us-c-2") // us-c-2 has its zone's mirror of eu.
	time.Sleep(3 * time.Second)
	c.openSession("eu-a").runSQL(transferToUS)
	c.waitUntil("us has the transfer", func() bool {
		return c.tryReadValue("us-a", "SELECT balance FROM accounts WHERE home = 'us' AND id = 1") == "150"
	})
	c.openSession("us-a").runSQL("UPDATE accounts SET note = 'seen' WHERE home = 'us' AND id = 1")
	time.Sleep(pollInterval)
	c.applyToNodes(c.Kill, "us", "eu") // The race is with the next checkpoint of us-c-1.
	c.applyToNodes(c.Wipe, "eu-a", "eu-b", "us-a", "us-b")
	c.applyToNodes(c.Start, "eu", "us")
	if _, err := c.tryResumeLogs("eu,us"); err != nil {
		return ""
	}
	if pollCondition(30*time.Second, func() bool { return c.tryReadValue("us-c", "SELECT sum(balance) FROM accounts") == "250" }) {
		return "half of the transfer remains"
	}
	return ""
}
