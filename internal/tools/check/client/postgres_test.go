package client

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
	"github.com/domicile-db/domicile/internal/tools/check/history"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
)

// The list workload and its checker must accept a serializable database and reject a weaker one.
// PostgreSQL 15 commits a cycle in about 1 of 100 serializable runs, so there a report must be confirmed by the raw history.
func TestCheckerJudgesPostgresIsolationLevels(t *testing.T) {
	const operationCount = 4000
	server := pgtest.Start(t)
	for isolation, isSerializable := range map[string]bool{"serializable": true, "repeatable read": false, "read committed": false} {
		t.Run(isolation, func(t *testing.T) {
			url := server.CreateDatabase()
			w := New(Config{Seed: 1, PostgresIsolation: isolation, Gateways: []Gateway{{Region: "eu", URL: url}, {Region: "us", URL: url}}})
			require.NoError(t, w.Setup(t.Context()))
			w.Start(t.Context())
			for w.CountOperations() < operationCount {
				time.Sleep(10 * time.Millisecond)
			}
			h := w.Stop()
			require.NoError(t, w.ReadFinalState(t.Context()))

			report := verify.Report{}
			report.CheckHistory(h)
			require.Greater(t, report[verify.Saved].CheckCount, operationCount/20)
			require.Empty(t, report[verify.Saved].Examples)
			require.Empty(t, report[verify.Atomicity].Examples)
			result := report[verify.Serializable]
			t.Log(result)
			if isSerializable {
				require.Len(t, result.Examples, result.ViolationCount)
			} else {
				require.NotZero(t, result.ViolationCount)
			}
			for _, example := range result.Examples {
				if isSerializable || strings.HasPrefix(example, "dependency cycle") {
					requireCycleInHistory(t, h, example)
				}
			}
		})
	}
}

var edgePattern = regexp.MustCompile(`#(\d+) \(.*\) precedes #(\d+): (write-write|write-read|read-write|session order) ?(\S*)`)

// requireCycleInHistory confirms each edge of a reported cycle from the steps of its two operations, without the checker's graph.
func requireCycleInHistory(t *testing.T, h *history.History, example string) {
	edges := edgePattern.FindAllStringSubmatch(example, -1)
	require.Greater(t, len(edges), 1, example)
	findOperation := func(indexText string) *history.Operation {
		index, err := strconv.Atoi(indexText)
		require.NoError(t, err)
		require.Equal(t, history.Committed, h.Operations[index].Outcome, example)
		return h.Operations[index]
	}
	for i, edge := range edges {
		require.Equal(t, edge[2], edges[(i+1)%len(edges)][1], example)
		require.True(t, hasDependency(findOperation(edge[1]), findOperation(edge[2]), edge[3], edge[4], h.Final.Lists[edge[4]]), edge[0])
	}
}

// hasDependency reports whether from must precede to because of the list at key, whose last state is finalList.
func hasDependency(from, to *history.Operation, kind, key string, finalList []int64) bool {
	if kind == "session order" {
		return from.Session == to.Session && from.End <= to.Start
	}
	for _, first := range from.Steps {
		for _, second := range to.Steps {
			switch {
			case first.Key != key || second.Key != key:
			case kind == "write-write" && !isRead(first) && !isRead(second) && slices.Contains(finalList, first.Element) && slices.Index(finalList, first.Element) < slices.Index(finalList, second.Element),
				kind == "write-read" && !isRead(first) && slices.Contains(second.List, first.Element),
				kind == "read-write" && isRead(first) && !isRead(second) && !slices.Contains(first.List, second.Element):
				return true
			}
		}
	}
	return false
}
