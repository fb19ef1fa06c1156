package console

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/frontend/requeststats"
	"github.com/domicile-db/domicile/internal/server/console/consoletest"
	"github.com/domicile-db/domicile/internal/server/status"
)

// listNodes returns 540 nodes that have been up for uptime seconds. Each has served 10 reads a second, which
// took between 1 and 2 ms.
func listNodes(uptime uint64) (nodes []status.Node) {
	empty, reads := make([]uint64, requeststats.BucketCount), make([]uint64, requeststats.BucketCount)
	for bucket := 25; bucket <= 32; bucket++ {
		reads[bucket] = 10 * uptime / 8
	}
	for _, region := range []string{"eu", "us", "in", "br", "jp", "au"} {
		for i := range 90 {
			zone := region + "-" + string("abc"[i%3])
			nodes = append(nodes, status.Node{Name: fmt.Sprintf("%s-%d", zone, i/3+1), Region: region, Zone: zone, Report: status.Report{
				State: status.Ready, UptimeSeconds: float64(uptime), ConnectionCount: 7, Links: []status.Link{{Home: "eu", IsCurrent: true}},
				Requests: map[string][]uint64{"read": reads, "write": empty, "commit": empty}, Erasures: status.Backlog{Count: 1, OldestSeconds: 150},
			}})
		}
	}
	nodes[1].State, nodes[1].Problem = status.Unavailable, "<b>markup</b>"
	return nodes
}

func TestConsoleWithHundredsOfNodes(t *testing.T) {
	var uptime atomic.Uint64
	mux := http.NewServeMux()
	Register(mux)
	mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(status.Summarize("eu-a-1", listNodes(uptime.Add(4)), 5*time.Minute))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	page := consoletest.OpenPage(t, server.URL)

	page.WaitForText("#throughput .legend", `reads 5\.4K\s+writes 0`)
	page.WaitForText("#read-latency .legend", `p50 1\.5 ms\s+p99 2 ms`)
	page.WaitForText("#problems", `^eu-b-1: <b>markup</b>$`)
	page.WaitForText("#regions", `89/90\s+630`)
	page.WaitForText("#erasures", `au\s+30\s+2\.5 min`)
	require.Equal(t, "50%", page.Evaluate(`document.querySelector(".meter div").style.width`))
	require.Equal(t, "540", page.Evaluate(`document.querySelectorAll(".node").length`))
	require.Equal(t, "true", page.Evaluate(`document.documentElement.scrollWidth <= innerWidth`))

	page.Evaluate(`document.getElementById("node-jp-c-30").click()`)
	page.WaitForText("#details", "jp-c-30 is ready · 7 connections")
	page.Evaluate(`(region.value = "br", region.dispatchEvent(new Event("change")))`)
	page.WaitForText("#throughput .legend", `reads 900\s`)
	page.Reload()
	page.WaitForText("#throughput .legend", `reads 900\s`)

	server.Close()
	page.WaitForText("#health", "Disconnected")
}
