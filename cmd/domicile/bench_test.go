package main

import (
	"bytes"
	"encoding/json"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
)

func executeBench(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetErr(io.Discard)
	root.SetArgs(append([]string{"bench"}, arguments...))
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

// Every case is rejected before a connection is attempted.
func TestBenchRejectsBadFlags(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--dir " + t.TempDir():                                      "--rate is required",
		"--rate 1":                                                  "either --dir or --gateway",
		"--rate 1 --dir " + t.TempDir():                             "no cluster",
		"--rate 1 --config unused --dir unused":                     "--config excludes",
		"--rate 1 --dir unused --security-dir unused":               "needs --config",
		"--rate -1":                                                 "rate -1 must be above 0",
		"--rate 1 --mix heavy":                                      `mix "heavy"`,
		"--rate 1 --phases load,check":                              `phase "check"`,
		"--rate 1 --cross-border-percent 101":                       "between 0 and 100",
		"--rate 1 --driver-count 2 --phases run,verify":             "with several drivers",
		"--rate 1 --region eu --phases load,run":                    "only to --phases run",
		"--rate 1 --node eu-a-1":                                    "--node needs --region",
		"--rate 1 --total-rate 1":                                   "none of the others",
		"--rate 1 history":                                          "unexpected argument",
		"--phases verify --region eu":                               "need each other",
		"--phases compare":                                          "needs the result of each region",
		"--phases compare bench_test.go":                            "is not the result of one region's verify phase",
		"--phases open":                                             "writes one --history",
		"--phases report":                                           "needs the history",
		"--total-rate 1 --gateway eu=unused --region us":            `region "us" is not one of eu`,
		"--rate 1 --gateway eu=unused --region eu --driver-count 2": "need the start time",
		"zone --rate 0":                                             "rate 0 must be between",
		"log --nodes-per-zone 2":                                    "leave no gateway",
		"--rate 1 --workload tpcd":                                  `workload "tpcd"`,
		"--rate 1 --workload tpcc --zipf 1":                         "takes no Zipf exponent",
		"--rate 1 --workload tpcc --riders 5":                       "--riders does not apply",
		"--rate 1 --workload transfers --size 5":                    "multiple of 1000",
		"--rate 1 --size 5":                                         "do not apply",
		"--rate 1 --gateway eu":                                     "REGION=URL",
		"--rate 1 --gateway mars=unused --rtt none":                 `region "mars"`,
		"--rate 1 --gateway eu=unused --driver-index 1":             "driver index 1",
		"--rate 1 --gateway eu=unused --postmaster-pid 10":          "need --postgres",
	} {
		_, err := executeBench(t, strings.Fields(arguments)...)
		require.ErrorContains(t, err, expected, arguments)
	}
}

func TestBenchReportsAndFailsOnViolation(t *testing.T) {
	server := pgtest.Start(t)
	url := server.CreateEmptyDatabase()
	common := []string{"--postgres", "--gateway", "eu=" + url, "--gateway", "br=" + url, "--history", filepath.Join(t.TempDir(), "history")}
	output, err := executeBench(t, append(common, "--rate", "20", "--riders", "200", "--duration", "1s", "--warmup", "0s", "--json",
		"--isolation", "read-committed", "--postmaster-pid", strconv.Itoa(server.GetPID()))...)
	require.NoError(t, err)
	var report map[string]any
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Positive(t, report["transactions_per_second"])
	require.Positive(t, report["reads_per_second"])
	require.IsType(t, 0.0, report["server_cpu_us_per_transaction"])
	require.IsType(t, true, report["latency_limits_met"])
	require.Equal(t, true, report["invariants_hold"])

	connection, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	_, err = connection.Exec(t.Context(), "UPDATE accounts SET balance = balance + 1 WHERE home = 'eu' AND id = 1")
	require.NoError(t, err)
	require.NoError(t, connection.Close(t.Context()))
	output, err = executeBench(t, append(common, "--phases", "verify")...)
	require.ErrorContains(t, err, "violated invariants: money, acknowledged_writes")
	require.Contains(t, output, "account eu/1 has balance")
}
