package console

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/console/consoletest"
	"github.com/domicile-db/domicile/internal/server/status"
)

func TestFailedPollLeavesAGapAndAPressSelectsANode(t *testing.T) {
	t.Parallel()
	var uptime atomic.Uint64
	var isDown atomic.Bool
	mux := http.NewServeMux()
	Register(mux)
	mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
		if isDown.Load() {
			w.WriteHeader(http.StatusBadGateway)
		}
		_ = json.NewEncoder(w).Encode(status.Summarize("eu-a-1", listNodes(uptime.Add(4)), 5*time.Minute))
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	page := consoletest.OpenPage(t, server.URL)
	page.WaitForText("#throughput .legend", `reads 5\.4K`)
	isDown.Store(true)
	page.WaitForText("#health", "Disconnected")
	isDown.Store(false)
	page.WaitForText("#health", "Not healthy")
	page.WaitForText("#throughput .legend", `reads 5\.4K`)
	require.Regexp(t, `^M.+M`, page.Evaluate(`document.querySelector("#throughput path").getAttribute("d")`))

	page.Evaluate(`document.getElementById("node-jp-c-30").dispatchEvent(new PointerEvent("pointerdown", {bubbles: true}))`)
	page.WaitForText("#details", "jp-c-30 is ready")
}
