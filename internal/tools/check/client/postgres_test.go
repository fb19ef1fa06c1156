package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
)

// The list workload and its checker must accept a serializable database and reject a weaker one.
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
			require.Equal(t, isSerializable, report[verify.Serializable].ViolationCount == 0, "%v", report[verify.Serializable])
			t.Log(report[verify.Serializable])
		})
	}
}
