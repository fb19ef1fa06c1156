package pgcatalog

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// CallTriggerPrefix starts the name of an event trigger that stands for a queued call. Its tag holds the statements.
const CallTriggerPrefix = "domicile_deferred_call_"

// ListQueuedCallScripts returns the statements that queue each call again. Package sql sets it.
var ListQueuedCallScripts func(*eval.Context) ([]string, error)

// fetchCallTriggerRows shows the queued calls as event triggers, which pg_dump restores after all rows, constraints and grants.
func fetchCallTriggerRows(c *eval.Context, s *snapshot) (rows []fields, err error) {
	if c.Catalog.ClusterVersion < 5 {
		return nil, nil
	}
	scripts, err := ListQueuedCallScripts(c)
	for i, script := range scripts {
		rows = append(rows, fields{"oid": dumpExtensionOID - 1 - i, "evtowner": s.roleOIDs[catalog.AdminRole], "evtname": fmt.Sprint(CallTriggerPrefix, i),
			"evtevent": "sql_drop", "evtenabled": "O", "evttags": []string{script}, "evtfoid": s.routines[0].oid})
	}
	return rows, err
}
