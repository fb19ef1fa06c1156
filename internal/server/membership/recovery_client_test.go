package membership

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/server/config"
)

// reportTransport answers every request with its result.
type reportTransport func() RecoveryReport

func (buildReport reportTransport) RoundTrip(*http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	serveJSON(recorder, buildReport())
	return recorder.Result(), nil
}

func TestRecoveryWaitsUntilTheGlobalLogVotes(t *testing.T) {
	global := ReplicaReport{Node: "eu-a", Region: "eu", Home: "global", IsCrossRegion: true}
	for name, test := range map[string]struct {
		rejoinDuration, expectedDuration time.Duration
		hasLeader, isErrorExpected       bool
		blockedLogs                      []ReplicaReport
	}{
		"late election":       {rejoinDuration: 10 * time.Second, expectedDuration: 10 * time.Second},
		"long catch-up":       {rejoinDuration: 2 * electionTimeout, expectedDuration: 2 * electionTimeout, hasLeader: true},
		"no election":         {rejoinDuration: time.Hour, expectedDuration: electionTimeout, isErrorExpected: true},
		"reported as blocked": {rejoinDuration: time.Hour, blockedLogs: []ReplicaReport{global}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				client, err := NewClient(&config.Cluster{Nodes: []config.Node{{Name: "eu-a", HTTPAddress: "eu-a.invalid:1"}}})
				require.NoError(t, err)
				client.http.Transport = reportTransport(func() RecoveryReport {
					replica := global
					replica.IsRejoining = time.Since(startTime) < test.rejoinDuration
					replica.HasLeader = test.hasLeader || !replica.IsRejoining
					return RecoveryReport{Node: "eu-a", ClusterID: "own", Replicas: []ReplicaReport{replica}}
				})
				plan := &RecoveryPlan{AcceptedLoss: AcceptedLoss{Regions: []string{"eu"}}, participants: []string{"eu-a"}, blockedLogs: test.blockedLogs}
				err = client.ApplyRecovery(t.Context(), plan, nil)
				require.Equal(t, test.isErrorExpected, err != nil, err)
				require.InDelta(t, test.expectedDuration.Seconds(), time.Since(startTime).Seconds(), 1)
			})
		})
	}
}

func TestAcceptedLossOfTheLargestClusterFitsInARequest(t *testing.T) {
	loss := AcceptedLoss{KeyIDs: slices.Repeat([]filecipher.KeyID{filecipher.GenerateKey().GetID()}, config.MaxNodeCount)}
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, RecoveryPath, bytes.NewReader(encodeJSON(loss))), httptest.NewRecorder()
	request.Header.Set("Content-Type", jsonContentType)
	newPostHandler(func(context.Context, AcceptedLoss) error { return nil }, func(http.ResponseWriter, *http.Request) {})(response, request)
	require.Equal(t, http.StatusOK, response.Code)
}
