package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/server/keycustody"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const keyPurgeDeadline = 20 * time.Second

// startKeyCluster returns once only the five holders have the key of each node.
func startKeyCluster(t *testing.T, settings devcluster.Settings) purgeCluster {
	settings.Regions, settings.PurgeDeadline = []string{"eu", "us"}, keyPurgeDeadline
	c := createPurgeSchema(t, devtest.Start(t, devtest.Options{Settings: settings}))
	for _, node := range c.ReadManifest().Nodes {
		waitUntil(t, node.Name+" has handed its key over", func() bool {
			holders := c.listKeyHolders(c.readKeyID(node.Name))
			return len(holders) == 5 && !slices.Contains(holders, node.Name)
		})
	}
	return c
}

// readKeyFile repeats a read that the node's replacement of the file has interrupted.
func (c purgeCluster) readKeyFile(selector string) (own filecipher.KeyID, keys []filecipher.Key) {
	waitUntil(c.t, "the key file of "+selector+" is readable", func() bool {
		var err error
		own, keys, err = keycustody.ReadKeyFile(filepath.Join(c.GetNode(selector).DataDirectory, keycustody.FileName))
		return err == nil
	})
	return own, keys
}

func (c purgeCluster) readKeyID(selector string) filecipher.KeyID {
	id, _ := c.readKeyFile(selector)
	return id
}

func (c purgeCluster) listKeyHolders(id filecipher.KeyID) (names []string) {
	for _, node := range c.ReadManifest().Nodes {
		if _, keys := c.readKeyFile(node.Name); slices.ContainsFunc(keys, func(key filecipher.Key) bool { return key.GetID() == id }) {
			names = append(names, node.Name)
		}
	}
	return names
}

// findCipher returns the cipher of a stopped node, from the key files beside its data directory, or nil if it has no key.
func findCipher(t *testing.T, node devcluster.Node) *filecipher.Cipher {
	id, _, _ := keycustody.ReadKeyFile(filepath.Join(node.DataDirectory, keycustody.FileName))
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "..", "*", keycustody.FileName))
	require.NoError(t, err)
	for _, path := range paths {
		_, keys, _ := keycustody.ReadKeyFile(path)
		if index := slices.IndexFunc(keys, func(key filecipher.Key) bool { return key.GetID() == id }); index >= 0 {
			return filecipher.New(keys[index])
		}
	}
	return nil
}

func requireNoPlainCanary(t *testing.T, node devcluster.Node) {
	require.NoError(t, filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // a directory or a deleted file has none
		require.False(t, bytes.Contains(content, []byte("canary-")), path)
		return nil
	}))
}

func TestAbsentNodeLosesItsKeyAndReturnsWhileAnotherZoneIsDown(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"killed", "paused", "isolated"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := startKeyCluster(t, devcluster.Settings{})
			c.insertPerson(1, euZones...)
			absent, keyID := c.GetNode("eu-c"), c.readKeyID("eu-c")
			switch fault {
			case "killed":
				applyFault(t, c.Kill, "eu-c")
			case "paused":
				applyFault(t, c.Pause, "eu-c")
			default:
				require.NoError(t, c.Cut(t.Context(), "eu-c", ""))
			}
			c.erase(1)
			c.waitForErasure(1, "t|")
			require.Empty(t, c.listKeyHolders(keyID))
			requireNoPlainCanary(t, absent)
			if fault == "isolated" {
				waitUntilReasonIsGiven(t, absent, "waits for the key of its personal files: eu-a-1 does not answer")
			}
			c.insertPerson(2, "eu-a", "eu-b")

			applyFault(t, c.Kill, "eu-b")
			require.NoError(t, c.Heal(t.Context()))
			applyFault(t, c.Resume, "eu-c")
			applyFault(t, c.Start, "eu-c")
			waitUntil(t, "eu-c has a new key", func() bool { return c.readKeyID("eu-c") != keyID })
			waitUntilHealthy(t, absent)
			session := connect(t, c.Cluster, "eu-c")
			session.query("INSERT INTO people VALUES ('eu', 3, 'canary-3-name', NULL, 0)")
			session.requireRows(liveCanary+",-,canary-2-name,canary-3-name", "SELECT string_agg(coalesce(name, '-'), ',' ORDER BY id) FROM people WHERE home = 'eu'")
			c.requirePurged([]string{"canary-1-"}, "eu-c")
		})
	}
}

func TestErasuresStayPurgedAfterTheRebuildOfAKeylessNode(t *testing.T) {
	t.Parallel()
	c := startKeyCluster(t, devcluster.Settings{NodesPerZone: 2})
	applyFault(t, c.Kill, "eu-c-2")
	c.erase(1)
	c.waitForErasure(1, "t|")
	output, err := runOperatorCommand(t, c.Cluster, "member", "remove", "eu-c-2", "--keep")
	require.NoError(t, err, output)
	c.erase(2)
	c.waitForErasure(2, "t|")
}

func TestLastCopyOfAValueOutlastsThePurgeDeadline(t *testing.T) {
	t.Parallel()
	c := startKeyCluster(t, devcluster.Settings{})
	keyID := c.readKeyID("eu-c")
	// Only eu-a and eu-c get the value.
	applyFault(t, c.Kill, "eu-b")
	c.insertPerson(1)
	applyFault(t, c.Kill, "eu-c")
	time.Sleep(keyPurgeDeadline)
	require.Len(t, c.listKeyHolders(keyID), 5)

	// Both siblings run and hold the key, and neither has the value.
	applyFault(t, c.Kill, "eu-a")
	for _, name := range []string{"log", "personal-log", "rows", "personal"} {
		require.NoError(t, os.RemoveAll(filepath.Join(c.GetNode("eu-a").DataDirectory, name)))
	}
	applyFault(t, c.Start, "eu-a")
	applyFault(t, c.Start, "eu-b")
	time.Sleep(keyPurgeDeadline)
	require.Len(t, c.listKeyHolders(keyID), 5)

	// The last zone restarts with a key from abroad.
	applyFault(t, c.Wipe, "eu-a")
	applyFault(t, c.Wipe, "eu-b")
	applyFault(t, c.Start, "eu")
	recoverOnceReady(t, c.Cluster, "is on eu-c-1")
	waitUntilHealthy(t, c.GetNode("eu-b"))
	connect(t, c.Cluster, "eu-b").requireRows("canary-1-name", "SELECT name FROM people WHERE home = 'eu' AND id = 1")
}

func TestNodeRestartsWhileItsLinkToOneZoneIsCut(t *testing.T) {
	t.Parallel()
	c := startKeyCluster(t, devcluster.Settings{})
	// One of the three cuts separates the restarted node from the leader of the home's log.
	for index, zone := range euZones {
		require.NoError(t, c.Cut(t.Context(), zone, euZones[(index+1)%len(euZones)]))
		applyFault(t, c.Kill, zone)
		applyFault(t, c.Start, zone)
		waitUntilHealthy(t, c.GetNode(zone))
		connect(t, c.Cluster, zone).query(fmt.Sprintf("INSERT INTO people VALUES ('eu', %d, 'Ada', NULL, 0)", index+1))
		require.NoError(t, c.Heal(t.Context()))
		require.NoError(t, c.WaitUntilReady(newProgressContext(t)))
	}
}

// overwriteFiles damages the files of a running node that match pattern, in place.
func (c purgeCluster) overwriteFiles(selector, pattern string) {
	paths, err := filepath.Glob(filepath.Join(c.GetNode(selector).DataDirectory, pattern))
	require.NoError(c.t, err)
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		require.NoError(c.t, err)
		info, err := file.Stat()
		require.NoError(c.t, err)
		_, err = file.Write(bytes.Repeat([]byte{0xFF}, int(info.Size())))
		require.NoError(c.t, errors.Join(err, file.Close()))
	}
}

func TestKeyOutlastsUnreadCorruptionInBothOtherZones(t *testing.T) {
	t.Parallel()
	c := startKeyCluster(t, devcluster.Settings{})
	c.insertPerson(1, euZones...)
	keyID := c.readKeyID("eu-c")
	waitForCheckpoints(t, c.Cluster, 2)
	for _, zone := range euZones[:2] {
		c.overwriteFiles(zone, "personal/*.values")
	}
	applyFault(t, c.Kill, "eu-c")
	time.Sleep(keyPurgeDeadline)
	require.Len(t, c.listKeyHolders(keyID), 5)
	// The scans have stopped neither zone.
	for _, zone := range euZones[:2] {
		waitUntilHealthy(t, c.GetNode(zone))
	}
}

func TestZoneRepairsItsDamageBeforeAKeyIsDestroyed(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"values": "personal/*.values", "rows": "rows/*.sst"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startKeyCluster(t, devcluster.Settings{})
			c.insertPerson(1, euZones...)
			keyID := c.readKeyID("eu-c")
			waitForCheckpoints(t, c.Cluster, 2)
			applyFault(t, c.Kill, "eu-c")
			c.overwriteFiles("eu-a", pattern)
			waitUntil(t, "the key of eu-c is destroyed", func() bool { return len(c.listKeyHolders(keyID)) == 0 })

			applyFault(t, c.Kill, "eu-a")
			applyFault(t, c.Kill, "eu-b")
			applyFault(t, c.Start, "eu-a")
			applyFault(t, c.Start, "eu-c")
			waitUntilHealthy(t, c.GetNode("eu-c"))
			connect(t, c.Cluster, "eu-c").requireRows("canary-1-name", "SELECT name FROM people WHERE home = 'eu' AND id = 1")
		})
	}
}

func TestKeyOfARecoveredZoneIsDestroyedInALaterAbsence(t *testing.T) {
	t.Parallel()
	c := startKeyCluster(t, devcluster.Settings{})
	c.insertPerson(1, euZones...)
	// us-a gets the key of us-c only after the recovery. A foreign holder would copy it earlier from the other holders.
	require.NoError(t, c.Cut(t.Context(), "us-a", "us-c"))
	lostZones := []string{"eu-a", "eu-b", "us-a", "us-b"}
	for _, fault := range []func(string) ([]string, error){c.Kill, c.Wipe, c.Start} {
		for _, zone := range lostZones {
			applyFault(t, fault, zone)
		}
	}
	waitUntil(t, "the plan of recover has all nodes", func() bool {
		output, _ := runOperatorCommand(t, c.Cluster, "recover", "eu,us")
		return strings.Contains(output, "What may be lost") && !strings.Contains(output, "not answer")
	})
	// The command cannot finish during the cut, since the logs have voters on both of its sides.
	var output string
	result := make(chan error, 1)
	go func() {
		var err error
		output, err = runOperatorCommand(t, c.Cluster, "recover", "eu,us", "--accept-data-loss")
		result <- err
	}()
	waitUntil(t, "us-a has accepted the loss", func() bool { return strings.Contains(readText(t, c.GetNode("us-a").LogFile), "has accepted the loss") })
	require.NoError(t, c.Heal(t.Context()))
	err := <-result
	require.NoError(t, err, output)
	require.NoError(t, c.WaitUntilReady(newProgressContext(t)))
	keyID := c.readKeyID("us-c")
	waitUntil(t, "all holders have the key of us-c", func() bool { return len(c.listKeyHolders(keyID)) == 5 })
	applyFault(t, c.Kill, "us-c")
	waitUntil(t, "the key of us-c is destroyed", func() bool { return len(c.listKeyHolders(keyID)) == 0 })
}

// The empty disks are a majority, so only recover can give them the cluster ID, and eu-c needs their answer to replace its key.
func TestRecoverStartsAKeylessZoneWhoseHoldersLackTheClusterID(t *testing.T) {
	t.Parallel()
	c := startKeyCluster(t, devcluster.Settings{})
	c.insertPerson(1, euZones...)
	keyID := c.readKeyID("eu-c")
	applyFault(t, c.Kill, "eu-c")
	connect(t, c.Cluster, "us-a").query("INSERT INTO people VALUES ('us', 2, 'Bo', NULL, 0)")
	waitUntil(t, "the key of eu-c is destroyed", func() bool { return len(c.listKeyHolders(keyID)) == 0 })
	for _, zone := range []string{"eu-a", "eu-b", "us-a", "us-b"} {
		applyFault(t, c.Kill, zone)
	}
	startWithOnlyZoneCIntact(t, c.Cluster)
	waitUntilReasonIsGiven(t, c.GetNode("eu-c"), "us-c-1 has destroyed it")

	output, err := runOperatorCommand(t, c.Cluster, "recover", "eu,us", "--accept-data-loss")
	require.Error(t, err, output)
	require.Contains(t, output, "The longest copy of partition 0 of eu is on eu-c-1")
	output, err = runOperatorCommand(t, c.Cluster, "recover", "eu,us", "--accept-data-loss")
	require.NoError(t, err, output)
	require.NoError(t, c.WaitUntilReady(newProgressContext(t)))
	eu := connect(t, c.Cluster, "eu-b")
	eu.requireRows("1", "SELECT id FROM people WHERE home = 'eu' AND id = 1")
	eu.requireCode("XX001", "SELECT name FROM people WHERE home = 'eu' AND id = 1")
	connect(t, c.Cluster, "us-b").requireRows("Bo", "SELECT name FROM people WHERE home = 'us' AND id = 2")
}
