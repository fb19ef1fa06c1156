package gateway

import "github.com/domicile-db/domicile/internal/base/stagetime"

// waitStage is what a parked session waits for.
type waitStage int

const (
	stageReadIndex waitStage = iota
	stageRowRead
	stageContention
	stageBackoff
	// stageCommit is followed by one more stage for each further element of pathNames.
	stageCommit
)

var waitStageNames = [...]string{"read_index", "row_read", "contention", "backoff", "local_commit", "global_commit", "cross_border_commit"}

// ListWaits returns how long the clients' sessions have waited in each stage.
func (g *Gateway) ListWaits() (readings []stagetime.Reading) {
	for stage, name := range waitStageNames {
		readings = append(readings, g.waits[stage].GetReading(name))
	}
	return readings
}
