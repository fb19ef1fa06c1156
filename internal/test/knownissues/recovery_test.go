package knownissues

import (
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const (
	noCheckpointPattern   = `No running node has a usable checkpoint`
	lastCheckpointPattern = `no other zone has its rows without them|` + noCheckpointPattern
)

// probeRecover repeats 'domicile recover' for eu. It returns "" once eu has resumed or the command names a repair,
// and the command's output once that matches refusalPattern.
func probeRecover(c *cluster, refusalPattern string) (violation string) {
	c.t.Helper()
	c.waitUntil("recover has revived eu or refused to", func() bool {
		time.Sleep(3 * time.Second)
		output, err := c.tryCommand("recover", "--config", filepath.Join(c.GetDirectory(), "config.json"), "eu", "--accept-data-loss", "--accept-fork")
		if err != nil && regexp.MustCompile(refusalPattern).MatchString(output) {
			violation = output
			return true
		}
		return c.isNodeReady("eu-b-1") || strings.Contains(output, "have resumed") || strings.Contains(output, "move rows/ and personal/")
	})
	return violation
}

// recoverWithAllNodes runs 'domicile recover' for eu once its plan gives up no node, and returns once every node is ready.
func (c *cluster) recoverWithAllNodes() {
	c.t.Helper()
	arguments := []string{"recover", "--config", filepath.Join(c.GetDirectory(), "config.json"), "eu"}
	c.waitUntil("the plan of recover has all nodes", func() bool {
		output, _ := c.tryCommand(arguments...) // It fails without --accept-data-loss.
		return strings.Contains(output, "pass --accept-data-loss") && !strings.Contains(output, "not answer") && !strings.Contains(output, "may fork")
	})
	c.runCommand(append(arguments, "--accept-data-loss")...)
	c.startAllNodes()
}

func newShortRetentionSettings() *devcluster.Settings {
	settings := *twoNodesPerZone
	settings.LogRetention = 5 * time.Second
	return &settings
}

func recoverFromZoneWithNodeDown(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	logNode, otherNode := c.findLogNode("eu-c")
	c.applyToNodes(c.Kill, otherNode)
	s.runSQL("UPDATE riders SET state = 'busy' WHERE home = 'eu'")
	time.Sleep(30 * time.Second) // The log on logNode drops the batches after the checkpoint of otherNode.
	c.waitForCheckpoints(logNode)
	c.applyToNodes(c.Wipe, "eu-a", "eu-b")
	c.applyToNodes(c.Start, "eu")
	return probeRecover(c, lastCheckpointPattern)
}

func rebootZoneWhileAnotherIsDown(c *cluster) string {
	c.openSession("eu").runSQL(createRiders)
	c.applyToNodes(c.PowerOff, "eu-c")
	if !pollCondition(time.Minute, func() bool { return c.hasLogged("eu-a", "has excluded a silent peer") }) {
		return "" // Without the exclusion, a rebooted zone is meant to wait.
	}
	time.Sleep(probeTimeout)
	c.applyToNodes(c.PowerOff, "eu-a")
	c.isolateNodes("eu")
	c.applyToNodes(c.Start, "eu-a")
	hasCommitted := pollCondition(30*time.Second, func() bool {
		s, err := c.tryOpenSession("eu-a")
		if err == nil {
			_, err = s.trySQL("INSERT INTO riders VALUES ('eu', 1) ON CONFLICT DO NOTHING")
		}
		return err == nil
	})
	if !hasCommitted {
		return "eu commits nothing through eu-a 30 s after its reboot"
	}
	return ""
}
