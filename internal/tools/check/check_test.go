package check

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/tools/check/fault"
	"github.com/domicile-db/domicile/internal/tools/check/history"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestFixedSchedulesKeepEveryPromise(t *testing.T) {
	for _, test := range []struct {
		settings devcluster.Settings
		faults   []string
	}{
		{devcluster.Settings{RTT: devcluster.RTTZalenta}, []string{"cut-region", "kill-all", "cut-one-way"}},
		{devcluster.Settings{Regions: []string{"eu", "br"}, NodesPerZone: 2, Partitions: 2}, []string{"kill-node", "pause", "cut-zone"}},
		{devcluster.Settings{Regions: []string{"eu", "us"}, VirtualNodesPerZone: 2}, []string{"add-node", "replace-node"}},
	} {
		t.Run(strings.Join(test.faults, ","), func(t *testing.T) {
			test.settings.Capture, test.settings.CheckpointInterval, test.settings.PurgeDeadline = true, 2*time.Second, time.Minute
			cluster := devtest.Start(t, devtest.Options{Settings: test.settings, AddedNodeCount: fault.EstimateAddedNodes(13*time.Second, len(test.faults))})
			report, err := Run(t.Context(), cluster.Cluster, Options{Seed: 1, Duration: 13 * time.Second, Faults: test.faults, Log: t.Output(), sharesProcessors: true})
			require.NoError(t, err)
			report.Print(t.Output())
			require.Empty(t, report.ListViolated())
			for _, promise := range []verify.Promise{verify.Saved, verify.Serializable, verify.Residency, verify.Purge, verify.Restore, verify.Availability, verify.Replicas, verify.ChangeFeed} {
				require.Positive(t, report[promise].CheckCount, promise)
			}
			require.FileExists(t, filepath.Join(cluster.GetDirectory(), HistoryFileName))
		})
	}
}

func buildManifest(regions ...string) *devcluster.Manifest {
	var manifest devcluster.Manifest
	for _, region := range regions {
		for _, zone := range []string{"-a", "-b", "-c"} {
			manifest.Nodes = append(manifest.Nodes, devcluster.Node{Name: region + zone + "-1", Zone: region + zone, Region: region})
		}
	}
	return &manifest
}

func TestScheduleDependsOnlyOnItsSeed(t *testing.T) {
	describeSchedule := func(seed uint64) (lines []string) {
		for _, f := range fault.BuildSchedule(seed, fault.ListKinds(), buildManifest("eu", "us").Nodes, 3*time.Minute, fault.DefaultMaxDuration) {
			lines = append(lines, fmt.Sprint(f.Description, f.Gap, f.Duration))
		}
		return lines
	}
	require.Greater(t, len(describeSchedule(1)), len(fault.ListKinds()))
	require.Equal(t, describeSchedule(1), describeSchedule(1))
	require.NotEqual(t, describeSchedule(1), describeSchedule(2))
}

func TestProbesCoverWhatAFaultMustNotAffect(t *testing.T) {
	for expected, f := range map[string]fault.Fault{
		"eu-b-1[eu] us-a-1[us] br-a-1[br] br-a-1[eu us br] br-a-1[world] br-a-1[global] ": {Impaired: []string{"eu-a-1"}},
		"us-a-1[us] br-a-1[br] br-a-1[us br] br-a-1[world] br-a-1[global] ":               {Impaired: []string{"eu-a", "eu-c"}},
		"eu-a-1[eu] us-a-1[us] br-a-1[br] us-a-1[eu us] us-a-1[world] us-a-1[global] ":    {Isolated: []string{"br"}},
		"eu-a-1[eu] br-a-1[br] ": {Isolated: []string{"br"}, Impaired: []string{"us"}},
	} {
		var actual strings.Builder
		for _, p := range listProbes(buildManifest("eu", "us", "br"), f) {
			fmt.Fprintf(&actual, "%s%v ", p.node.Name, p.homes)
		}
		require.Equal(t, expected, actual.String())
	}
}

func TestCanarySearchFindsLeaksAndMissingControls(t *testing.T) {
	const canary = history.CanaryPrefix + "eu-1"
	for _, test := range []struct{ name, path, content, expected string }{
		{"no leak", "eu-a-1/other", canary, ""},
		{"a foreign file", "us-a-1/other", strings.Repeat("x", 1<<20-3) + canary, "us-a-1/other"},
		{"a log at home", "eu-a-1.log", canary, "eu-a-1.log"},
		{"a link", "capture/other", canary, "capture/other"},
		{"a refused value", "eu-a-1/other", history.RefusedCanary, "eu-a-1/other"},
		{"an unreadable capture", "capture/link", "", "not valid"},
		{"an unreadable personal store", "eu-a-1/data", history.SharedMarker, "not valid"},
	} {
		t.Run(test.name, func(t *testing.T) {
			root, manifest := t.TempDir(), buildManifest("eu", "us")
			writeFile := func(name, content string) {
				require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o755))
				require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(content), 0o644))
			}
			manifest.Nodes = []devcluster.Node{manifest.Nodes[0], manifest.Nodes[3]}
			for i := range manifest.Nodes {
				node := &manifest.Nodes[i]
				node.DataDirectory, node.LogFile = filepath.Join(root, node.Name), filepath.Join(root, node.Name+".log")
				writeFile(node.Name+"/data", history.SharedMarker+history.CanaryPrefix+node.Region+"-1")
				writeFile(node.Name+".log", "")
			}
			writeFile("capture/link", history.SharedMarker)
			writeFile(test.path, test.content)

			report := verify.Report{}
			checkCanaries(report, manifest, filepath.Join(root, "capture"))
			if examples := report[verify.Residency].Examples; test.expected == "" {
				require.Empty(t, examples)
			} else {
				require.Len(t, examples, 1)
				require.Contains(t, examples[0], test.expected)
			}
		})
	}
}

func TestDigestComparisonFindsADivergedZone(t *testing.T) {
	compare := func(missingValueCount int, sums ...uint64) error {
		manifest := buildManifest("eu")
		finalBelow := txn.Seal{Time: txn.Time(time.Now().Add(time.Hour).UnixMicro())}
		for i, sum := range sums {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/metrics" {
					fmt.Fprintln(w, "domicile_missing_personal_values_total", missingValueCount)
					return
				}
				_ = json.NewEncoder(w).Encode(map[string]shard.Digest{
					"eu": {Base: shard.DigestWindow{Sum: sum}, FinalBelow: finalBelow}, txn.WorldName: {FinalBelow: finalBelow},
				})
			}))
			defer server.Close()
			manifest.Nodes[i].HTTPURL = server.URL
		}
		return CompareDigests(t.Context(), manifest)
	}
	require.NoError(t, compare(0, 7, 7, 7))
	require.ErrorContains(t, compare(0, 7, 7, 8), "zone eu-c")
	require.ErrorContains(t, compare(0, 0, 0, 0), "covers no write")
	require.ErrorContains(t, compare(1, 7, 7, 7), "personal values")
}
