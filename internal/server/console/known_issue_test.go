package console

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/domicile-db/domicile/internal/server/console/consoletest"
	"github.com/domicile-db/domicile/internal/server/status"
	"github.com/domicile-db/domicile/internal/test/knownissues"
)

func TestKnownIssueF1032(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	Register(mux)
	mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
		nodes := listNodes(4)
		for i := range nodes {
			if nodes[i].Region == "br" {
				nodes[i].Report = status.Report{State: status.Unreachable}
			}
		}
		_ = json.NewEncoder(w).Encode(status.Summarize("eu-a-1", nodes, 5*time.Minute))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	page := consoletest.OpenPage(t, server.URL+"#br")
	page.WaitForText("#problems", "br: down, or cut off")
	page.WaitForText("#errors tbody", `\S`)
	violation := page.Evaluate(`region.value + " has the errors: " + document.querySelector("#errors tbody").innerText.trim()`)
	knownissues.RequireViolation(t, "F1032", violation, `^br has the errors: none$`)
}
