package knownissues

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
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

func corruptAllCheckpoints(c *cluster) string {
	insertRiders(c.openSession("eu"))
	time.Sleep(25 * time.Second) // The logs are truncated.
	c.waitForCheckpoints("eu-a", "eu-b", "eu-c")
	c.applyToNodes(c.Kill, "eu")
	for _, zone := range []string{"eu-a", "eu-b", "eu-c"} {
		paths, err := filepath.Glob(filepath.Join(c.GetNode(zone).DataDirectory, "rows", "*.sst"))
		require.NoError(c.t, err)
		require.NotEmpty(c.t, paths)
		for _, path := range paths {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(c.t, err)
			_, err = file.WriteAt([]byte("corrupt"), 20)
			require.NoError(c.t, err)
			require.NoError(c.t, file.Close())
		}
	}
	c.applyToNodes(c.Start, "eu")
	return probeRecover(c, noCheckpointPattern)
}

func recoverFromZoneWithNodeDown(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	logNode, otherNode := c.findLogNode("eu-c")
	time.Sleep(25 * time.Second) // The logs are truncated.
	c.applyToNodes(c.Kill, logNode)
	s.runSQL("UPDATE riders SET state = 'busy' WHERE home = 'eu'")
	c.waitForCheckpoints(otherNode)
	c.applyToNodes(c.Wipe, "eu-a", "eu-b")
	c.applyToNodes(c.Start, "eu")
	return probeRecover(c, lastCheckpointPattern)
}

func restartGivenUpNodePastRetention(c *cluster) string {
	s := c.openSession("eu-a")
	s.runSQL(createRiders)
	c.waitForCheckpoints("eu-c")
	c.isolateNodes("eu-c")
	s.runSQL("INSERT INTO riders VALUES ('eu', 1, '" + canary + "')")
	c.waitForCheckpoints("eu-a")
	c.applyToNodes(c.Kill, "eu-a")
	c.applyToNodes(c.Wipe, "eu-b")
	c.applyToNodes(c.Start, "eu-b")
	c.healLinks()
	require.Empty(c.t, probeRecover(c, noCheckpointPattern))
	time.Sleep(c.GetSettings().LogRetention + 25*time.Second) // The logs are truncated.
	c.applyToNodes(c.Start, "eu-a")
	if pollCondition(3*purgeDeadline, func() bool { return c.isNodeReady("eu-a-1") && !c.containsText(c.GetDirectory(), canary) }) {
		return "eu-a rejoined, and no file has the acknowledged values"
	}
	return ""
}

func rebootZoneWhileAnotherIsDown(c *cluster) string {
	c.applyToNodes(c.PowerOff, "eu-c")
	if !pollCondition(time.Minute, func() bool { return c.hasLogged("eu-a", "has excluded a silent peer") }) {
		return "" // Without the exclusion, a rebooted zone is meant to wait.
	}
	time.Sleep(probeTimeout)
	c.applyToNodes(c.PowerOff, "eu-a")
	c.applyToNodes(c.Kill, "eu-b")
	c.applyToNodes(c.Start, "eu-b", "eu-a")
	if !pollCondition(30*time.Second, func() bool { return c.isNodeReady("eu-a-1") }) {
		return "eu-a is not ready 30 s after its reboot"
	}
	return ""
}

func eraseWithTwoReplicasDown(c *cluster) (violation string) {
	s := c.openSession("eu-a-1")
	insertRiders(s)
	eraser := c.openSessionWithTimeout("eu-a-1", probeTimeout)
	c.applyToNodes(c.Kill, "eu-a-2", "eu-b-2")
	time.Sleep(probeTimeout)
	for id := 1; id <= riderCount && violation == ""; id++ {
		violation = eraser.probeSQL(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", id))
	}
	return violation
}

func startRegionOnCheckpointsOfAnotherHistory(c *cluster) string {
	const query = "SELECT state FROM riders WHERE home = 'eu' AND id = 1"
	copyDirectory := func(source, destination string) {
		require.NoError(c.t, os.RemoveAll(destination))
		require.NoError(c.t, os.CopyFS(destination, os.DirFS(source)))
	}
	writeStateAndStop := func(state string) {
		eu, us := c.openSession("eu"), c.openSession("us")
		eu.runSQL("UPDATE riders SET state = '" + state + "' WHERE home = 'eu' AND id = 1")
		us.continueSession(eu)
		us.runSQL(query)
		c.waitForCheckpoints("us-a", "us-b", "us-c")
		c.applyToNodes(c.PowerOff, "eu", "us")
	}
	data, original, drill := filepath.Join(c.GetDirectory(), "data"), filepath.Join(c.GetDirectory(), "original"), filepath.Join(c.GetDirectory(), "drill")
	insertRiders(c.openSession("eu"))
	writeStateAndStop("original")
	copyDirectory(data, original)
	c.startAllNodes()
	writeStateAndStop("drill")
	copyDirectory(data, drill)
	copyDirectory(original, data)
	c.startAllNodes()
	writeStateAndStop("production")
	for _, node := range []string{"us-a-1", "us-b-1", "us-c-1"} {
		for _, name := range []string{"rows", "personal"} {
			copyDirectory(filepath.Join(drill, node, name), filepath.Join(data, node, name))
		}
	}
	c.applyToNodes(c.Start, "eu", "us")
	time.Sleep(10 * time.Second) // The nodes compare digests, and one that differs from its own region exits.
	var state string
	pollCondition(20*time.Second, func() bool {
		for _, zone := range []string{"us-a", "us-b", "us-c"} {
			if s, err := c.tryOpenSession(zone); err == nil && state == "" {
				state, _ = s.trySQL(query)
			}
		}
		return state != ""
	})
	if state == "" || state == "production" {
		return ""
	}
	return "us reads " + state
}
