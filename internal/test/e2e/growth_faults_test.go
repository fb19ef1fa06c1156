package e2e

import (
	"context"
	"encoding/json"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/server/backup"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const (
	growthRowCount = "2000"
	growthSchema   = "CREATE TABLE riders (home region, id bigint, balance bigint, PRIMARY KEY (home, id))"
)

func startGrowthCluster(t *testing.T, regions ...string) backupCluster {
	cluster := devtest.Start(t, devtest.Options{AddedNodeCount: 1, Settings: devcluster.Settings{Regions: regions, BackupDirectory: t.TempDir()}})
	c := backupCluster{purgeCluster{Cluster: cluster, t: t, writer: connect(t, cluster, "eu-a")}}
	c.writer.query(growthSchema)
	c.writer.query("INSERT INTO riders SELECT 'eu', id, 1 FROM generate_series(1, " + growthRowCount + ") id")
	return c
}

// countPhaseEntries returns how often the virtual nodes of eu-a-1 have logged that they entered phase.
func (c backupCluster) countPhaseEntries(phase placement.Phase) int {
	log, err := os.ReadFile(c.GetNode("eu-a-1").LogFile)
	require.NoError(c.t, err)
	return strings.Count(string(log), "phase="+phase.String())
}

// waitForPhase polls faster than waitUntil, since a phase can last less than a second.
func (c backupCluster) waitForPhase(phase placement.Phase, entryCount int) {
	require.Eventually(c.t, func() bool { return c.countPhaseEntries(phase) >= entryCount }, progressTimeout, 2*time.Millisecond, "phase %v", phase)
}

func (c client) runBackupStep(command backup.Command, request backup.Request) (response backup.Response, err error) {
	request.Version, request.Command = backup.ProtocolVersion, command
	encoded, err := json.Marshal(request)
	require.NoError(c.t, err)
	result, err := c.tryQuery("SELECT domicile.backup_command('" + string(encoded) + "')")
	if err != nil {
		return response, err
	}
	return response, json.Unmarshal([]byte(result), &response)
}

// The test takes the place of the command, whose seal follows the switch if the node of another region answers late.
func TestBackupFailsIfBucketsSwitchToANodeThatItDoesNotExport(t *testing.T) {
	t.Parallel()
	c := startGrowthCluster(t, "eu", "us")
	added, err := c.AddNode(newProgressContext(t), "eu-a", true)
	require.NoError(t, err)
	request, late := backup.Request{Name: "early", ID: "early", JobID: "early"}, connect(t, c.Cluster, "us-a")
	runStep := func(node client, command backup.Command) backup.Response {
		response, err := node.runBackupStep(command, request)
		require.NoError(t, err, command)
		return response
	}
	runStep(c.writer, backup.Create)
	runStep(late, backup.Create)
	request.Token = runStep(c.writer, backup.Register).Token
	require.Equal(t, []backup.Part{{Index: 0, Count: 1}}, runStep(c.writer, backup.Export).Parts)
	var growth errgroup.Group
	growth.Go(func() error {
		_, err := c.AddNode(newProgressContext(t), added, false)
		return err
	})
	c.waitForPhase(placement.Switched, 1)
	// The write's era follows that of the switch.
	late.query("CREATE TABLE marker (home region, id bigint, PRIMARY KEY (home, id))")
	late.query("INSERT INTO marker VALUES ('us', 1)")
	request.Seal = runStep(late, backup.Export).Seal
	runStep(late, backup.Cancel)
	_, _ = c.writer.runBackupStep(backup.SetSeal, request) // the next step returns the same error
	waitUntil(t, "the export has failed or registered its holders", func() bool {
		var status backup.Response
		status, err = c.writer.runBackupStep(backup.GetStatus, request)
		return err != nil || status.IsRegistered
	})
	require.ErrorContains(t, err, "rows have moved to a node that was added during the backup's start")
	require.NoError(t, growth.Wait())

	c.runCommand("backup", "--name", "later")
	stored, err := archive.Directory{Path: c.getBackupPath("eu"), Region: "eu"}.Open("later", "")
	require.NoError(t, err)
	defer stored.Close()
	manifest, err := stored.ReadManifest()
	require.NoError(t, err)
	require.Len(t, manifest.PartBuckets, 2)
}

// Each phase of an addition and of a removal is interrupted, under a continuous backup and writes.
func TestEveryPhaseOfAMoveSurvivesAFault(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(backupCluster){
		"kill": func(c backupCluster) {
			applyFault(c.t, c.Kill, "eu")
			applyFault(c.t, c.Start, "eu")
		},
		"cut": func(c backupCluster) {
			require.NoError(c.t, c.Cut(c.t.Context(), "eu", ""))
			waitUntil(c.t, "eu has noticed the cut", func() bool {
				_, err := connect(c.t, c.Cluster, "eu-b-1").tryQuery("SET statement_timeout = '2s'; DELETE FROM riders WHERE home = 'us' AND id = -1")
				return err != nil
			})
			require.NoError(c.t, c.Heal(c.t.Context()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startGrowthCluster(t, "eu", "us", "br")
			c.writer.query("INSERT INTO riders VALUES ('us', 0, 1)")
			c.runCommand("backup", "--name", "stream", "--continuous")
			added, err := c.AddNode(newProgressContext(t), "eu-a", true)
			require.NoError(t, err)
			writer, commitCount := connect(t, c.Cluster, "us-a"), 0
			for _, change := range []func(context.Context) error{
				func(ctx context.Context) error {
					_, err := c.AddNode(ctx, added, false)
					return err
				},
				func(ctx context.Context) error { return c.RemoveNode(ctx, added) },
			} {
				phases, entryCounts := []placement.Phase{placement.Copying, placement.Switched, placement.Deleting}, map[placement.Phase]int{}
				for _, phase := range phases {
					entryCounts[phase] = c.countPhaseEntries(phase)
				}
				var background errgroup.Group
				ctx, cancel := context.WithTimeout(t.Context(), 4*progressTimeout)
				background.Go(func() error { return change(ctx) })
				background.Go(func() error {
					// The write has only home us, so no fault of eu may fail it.
					for ; c.countPhaseEntries(placement.Deleting) == entryCounts[placement.Deleting] && ctx.Err() == nil; commitCount++ {
						time.Sleep(500 * time.Millisecond)
						if _, err := writer.tryQuery("UPDATE riders SET balance = balance + (SELECT min(n) FROM generate_series(1, 100000) n) WHERE home = 'us' AND id = 0"); err != nil {
							return err
						}
					}
					return nil
				})
				for _, phase := range phases {
					c.waitForPhase(phase, entryCounts[phase]+1)
					interrupt(c)
				}
				require.NoError(t, background.Wait())
				cancel()
				require.NoError(t, c.WaitUntilReady(newProgressContext(t)))
				for _, zone := range euZones {
					connect(t, c.Cluster, zone+"-1").requireRows(growthRowCount, "SELECT sum(balance) FROM riders WHERE home = 'eu'")
				}
			}
			writer.requireRows(strconv.Itoa(1+commitCount), "SELECT balance FROM riders WHERE home = 'us' AND id = 0")
			requireEqualDigests(t, c.Cluster)
		})
	}
}
