package stagebench

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"
	"github.com/stretchr/testify/require"
)

const nodeArgument = "stage-node"

func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != nodeArgument {
		os.Exit(m.Run())
	}
	if err := RunNode(context.Background(), os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func newTestOptions(t *testing.T) Options {
	return Options{Rate: 1000, Duration: time.Second, RiderCount: 20_000, NodesPerZone: 3, MemoryMiB: 512,
		InputDirectory: t.TempDir(), DataDirectory: t.TempDir(), NodeCommand: []string{os.Args[0], nodeArgument}, Progress: io.Discard}
}

func TestZoneIsComparedWithSerialExecution(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.ProfileDirectory = t.TempDir()
	report, err := RunZone(t.Context(), options)
	require.NoError(t, err)
	require.InEpsilon(t, options.Rate, report.OfferedRate, 0.1)
	require.Positive(t, report.RepairedShare)
	require.Positive(t, report.ValidatedShare)
	require.Greater(t, report.CrossBorderShare, report.ValidatedShare)
	require.Greater(t, report.RowCount, 3*options.RiderCount)
	require.Positive(t, report.Paced.RowReadsPerCopy)
	require.FileExists(t, filepath.Join(options.ProfileDirectory, "in-a-3.pprof"))

	var input manifest
	path := filepath.Join(options.InputDirectory, manifestFile)
	require.NoError(t, readFile(path, &input))
	input.Rows[0].Checksum++
	require.NoError(t, writeFile(path, input))
	_, err = RunZone(t.Context(), options)
	require.ErrorContains(t, err, "but serial execution gives")

	options.Rate++
	_, err = RunZone(t.Context(), options)
	require.ErrorContains(t, err, "has the input for")
	remaining, err := os.ReadDir(options.DataDirectory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

// The nodes of a zone of this size get their read indexes through one of them.
func TestLargeZoneFinishes(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.NodesPerZone, options.RiderCount = 7, minRiderCount
	_, err := RunZone(t.Context(), options)
	require.NoError(t, err)
}

func TestAllZonesAreComparedWithSerialExecution(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t)
	options.HasAllZones, options.NodesPerZone, options.RiderCount = true, 2, minRiderCount
	report, err := RunZone(t.Context(), options)
	require.NoError(t, err)
	require.Len(t, report.Paced.Nodes, 6)
}

func TestLogReachesAllMirrors(t *testing.T) {
	t.Parallel()
	report, err := RunLog(t.Context(), newTestOptions(t), 100*time.Millisecond)
	require.NoError(t, err)
	require.Positive(t, report.RecordCount)
	require.Positive(t, report.ResolvedShare)
	require.Greater(t, report.WideAreaBytesPerRecord, report.BytesPerRecord)
}

func TestMirrorWithOtherRecordsFailsTheRun(t *testing.T) {
	topology, nodeIDs, err := buildLogTopology(1)
	require.NoError(t, err)
	latencies, err := newLatencyHistogram().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	require.NoError(t, err)
	c := &cluster{topology: topology}
	var statuses []nodeStatus
	for _, id := range nodeIDs {
		c.nodes = append(c.nodes, &nodeHandle{id: id, name: formatNodeName(topology, id)})
		statuses = append(statuses, nodeStatus{Log: logNodeStatus{Latencies: latencies}})
	}
	require.NoError(t, c.summarizeLog(statuses, &LogReport{}))
	statuses[1].Log.Records.addRow([]byte("position"), []byte("record"))
	require.ErrorContains(t, c.summarizeLog(statuses, &LogReport{}), "the mirror on eu-b-1")
}
