package console

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/domicile-db/domicile/internal/frontend/statementstats"
	"github.com/domicile-db/domicile/internal/server/console/consoletest"
	"github.com/domicile-db/domicile/internal/server/status"
)

// openConsole shows the nodes of listNodes, after adjust has changed each of them.
func openConsole(t *testing.T, fragment string, adjust func(*status.Node)) consoletest.Page {
	mux := http.NewServeMux()
	Register(mux)
	mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
		nodes := listNodes(4)
		for i := range nodes {
			adjust(&nodes[i])
		}
		_ = json.NewEncoder(w).Encode(status.Summarize("eu-a-1", nodes, 5*time.Minute))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return consoletest.OpenPage(t, server.URL+fragment)
}

func TestTablesOfRequestsNameTheNodesThatTheyLack(t *testing.T) {
	t.Parallel()
	page := openConsole(t, "#br", func(node *status.Node) {
		if node.Region == "br" {
			node.Report = status.Report{State: status.Unreachable}
		}
	})
	for _, step := range [][2]string{{"br", "^unknown: no node answers"}, {"eu", "^none"}, {"", "^incomplete: no answer from br-a-1, br-b-1, br-c-1 and 87 more"}} {
		page.Evaluate(fmt.Sprintf("location.hash = %q", step[0]))
		for _, table := range []string{"#errors", "#statements", "#contention"} {
			page.WaitForText(table+" tbody", step[1])
		}
	}
}

func TestAllRegionsListARareSlowStatement(t *testing.T) {
	t.Parallel()
	page := openConsole(t, "", func(node *status.Node) {
		busy := statementstats.Load{Calls: 100, Seconds: 1}
		for id := range int64(12) {
			node.Statements = append(node.Statements, statementstats.TopStatement{QueryID: id, Text: "busy", Total: busy, Rate: busy})
		}
		if node.Name == "jp-a-1" {
			node.Statements = append(node.Statements, statementstats.TopStatement{QueryID: 12, Text: "rare", Total: statementstats.Load{Calls: 1, Seconds: 2}})
		}
	})
	page.WaitForText("#statements", `(?s)Max since start.*rare\s+jp`)
}

func TestSelectedProblemDoesNotOutlastTheRecovery(t *testing.T) {
	t.Parallel()
	var isRecovered atomic.Bool
	page := openConsole(t, "", func(node *status.Node) {
		if isRecovered.Load() {
			node.State = status.Ready
		}
	})
	page.WaitForText("#problems", "markup")
	page.Evaluate("getSelection().selectAllChildren(problems.lastChild)")
	isRecovered.Store(true)
	page.WaitForText("#health", "^Healthy")
	page.WaitForText("#problems", "^$")
}

func TestProcessServesWhileItStartsAnUnusedVirtualNode(t *testing.T) {
	t.Parallel()
	page := openConsole(t, "", func(node *status.Node) {
		if node.Name == "eu-b-1" {
			node.Name, node.IsUnused = "eu-b-2/4", true
		}
	})
	page.WaitForText("#regions", "89/89")
}
