package membership

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// handlerTransport answers every request in memory.
type handlerTransport http.HandlerFunc

func (serve handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	serve(recorder, request)
	return recorder.Result(), nil
}

// newClientWithReports returns a Client whose nodes answer with reports, and pass /readyz after readyDelay.
func newClientWithReports(t *testing.T, reports []RecoveryReport, readyDelay time.Duration) *Client {
	cluster, startTime := buildPlanForEU().cluster, time.Now()
	for i := range cluster.Nodes {
		cluster.Nodes[i].HTTPAddress = cluster.Nodes[i].Name + ".invalid:1"
	}
	client, err := NewClient(cluster)
	require.NoError(t, err)
	client.http.Transport = handlerTransport(func(w http.ResponseWriter, request *http.Request) {
		index := slices.IndexFunc(reports, func(r RecoveryReport) bool { return r.Node+".invalid" == request.URL.Hostname() })
		if index >= 0 && request.URL.Path != "/readyz" {
			serveJSON(w, reports[index])
		} else if index < 0 || time.Since(startTime) < readyDelay {
			http.Error(w, "the log of world is not current", http.StatusServiceUnavailable)
		}
	})
	return client
}

func TestRecoveryWithAMirrorGapSucceedsOnlyOnceTheNodeIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reports := []RecoveryReport{{Node: "eu-c", Region: "eu", ClusterID: "own"}}
		plan := &RecoveryPlan{AcceptedLoss: AcceptedLoss{Regions: []string{"eu"}}, participants: []string{"eu-c"}, nodesWithMirrorGap: []string{"eu-c"}}
		require.NoError(t, newClientWithReports(t, reports, startTimeout/2).ApplyRecovery(t.Context(), plan, nil))
		require.ErrorContains(t, newClientWithReports(t, reports, time.Hour).ApplyRecovery(t.Context(), plan, nil), "eu-c: the log of world is not current")
	})
}

func TestStartingNodeOfAnotherRegionCountsAsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reports := listReportsWithLostCheckpoints()
		reports[5] = RecoveryReport{Node: "us-c", Region: "us", ClusterID: reports[5].ClusterID, IsStarting: true}
		expected, err := newClientWithReports(t, reports[:5], 0).PlanRecovery(t.Context(), []string{"eu"})
		require.NoError(t, err)

		client, startTime := newClientWithReports(t, reports, 0), time.Now()
		plan, err := client.PlanRecovery(t.Context(), []string{"eu"})
		require.NoError(t, err)
		require.Equal(t, expected, plan)
		plan, err = client.waitForPlan(t.Context(), plan.Regions, plan.participants)
		require.NoError(t, err)
		require.Equal(t, expected, plan)
		require.InDelta(t, startTimeout.Seconds(), time.Since(startTime).Seconds(), 1, "only the first plan waits")

		_, err = client.PlanRecovery(t.Context(), []string{"us"})
		require.ErrorContains(t, err, "us-c did not start")
		_, err = client.waitForPlan(t.Context(), plan.Regions, []string{"us-c"})
		require.ErrorContains(t, err, "us-c did not start")
	})
}
