package gateway

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

var (
	pathNames   = [...]string{"local", "global", "cross_border"}
	statusNames = [...]string{
		executor.StatusUnknown: "unknown", shard.StatusCommitted: "committed", shard.StatusFailed: "failed",
		shard.StatusStaleGuess: "stale_guess", shard.StatusTooLarge: "failed", shard.StatusNotSequenced: "late",
	}
)

// attemptCounters holds the series of Config.Attempts by path and status, so that a write looks up no label.
type attemptCounters [len(pathNames)][len(statusNames)]prometheus.Counter

func resolveAttemptCounters(attempts *prometheus.CounterVec) (counters attemptCounters) {
	for path, pathName := range pathNames {
		for status, statusName := range statusNames {
			counters[path][status] = attempts.WithLabelValues(pathName, statusName)
		}
	}
	return counters
}

// getPath returns an index of pathNames.
func (g *Gateway) getPath(homes txn.HomeSet) int {
	switch homes {
	case txn.NewHomeSet(g.region):
		return 0
	case txn.NewHomeSet(txn.Global):
		return 1
	default:
		return 2
	}
}
