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

	"github.com/domicile-db/domicile/internal/server/console/consoletest"
	"github.com/domicile-db/domicile/internal/server/status"
)

func TestConsoleOnAPhoneDuringAnOutage(t *testing.T) {
	t.Parallel()
	var uptime atomic.Uint64
	var isPaused atomic.Bool
	mux := http.NewServeMux()
	Register(mux)
	mux.HandleFunc("/status", func(w http.ResponseWriter, request *http.Request) {
		if isPaused.Load() {
			<-request.Context().Done()
		}
		nodes := listNodes(uptime.Add(4))
		nodes[3].Name, nodes[0].ConnectionCount = "eu-a-1/4", int(uptime.Load())
		for i := range 12 {
			nodes[i].State, nodes[i].Problem = status.Degraded, fmt.Sprintf("problem %d at %d s", i, uptime.Load())
		}
		_ = json.NewEncoder(w).Encode(status.Summarize("eu-a-1", nodes, 5*time.Minute))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	defer server.CloseClientConnections()
	page := consoletest.OpenPage(t, server.URL)
	page.Resize(390, 800)
	page.WaitForText("#source", "^539 nodes")
	page.WaitForText("#regions", "89/89")
	require.Equal(t, "true", page.Evaluate(`problems.scrollHeight <= problems.clientHeight && document.documentElement.scrollWidth <= innerWidth`))

	selected := page.Evaluate(`(getSelection().selectAllChildren(problems.lastChild), getSelection())`)
	require.Contains(t, selected, "problem 11")
	before := page.Evaluate("regions.innerText")
	require.Eventually(t, func() bool { return page.Evaluate("regions.innerText") != before }, time.Minute, 100*time.Millisecond)
	require.Equal(t, selected, page.Evaluate("getSelection()"))
	page.Evaluate("getSelection().empty()")

	isPaused.Store(true)
	page.WaitForText("#problems", "no response in 3 s")
}
