package clock

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// OffsetVariable names the environment variable that makes wall clocks wrong, for fault tests. Its value
// is a comma-separated list of NODE=OFFSET or NODE=OFFSET@DELAY, such as "eu-a-1=1h,us-b-1=-5s@30s".
// An offset applies from DELAY after the node's start, and replaces those listed before it.
const OffsetVariable = "DOMICILE_CLOCK_OFFSETS"

// offsetStep is one item of OffsetVariable.
type offsetStep struct{ offset, delay time.Duration }

func parseOffsetSteps(text, nodeName string) ([]offsetStep, error) {
	var steps []offsetStep
	for item := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		name, value, _ := strings.Cut(item, "=")
		offsetText, delayText, hasDelay := strings.Cut(value, "@")
		var step offsetStep
		var err error
		if step.offset, err = time.ParseDuration(offsetText); err == nil && hasDelay {
			step.delay, err = time.ParseDuration(delayText)
		}
		if err != nil {
			return nil, fmt.Errorf("%s has the item %q, expected NODE=OFFSET or NODE=OFFSET@DELAY: %w", OffsetVariable, item, err)
		}
		if name == nodeName {
			steps = append(steps, step)
		}
	}
	return steps, nil
}

func findOffset(steps []offsetStep, uptime time.Duration) (offset time.Duration) {
	for _, step := range steps {
		if uptime >= step.delay {
			offset = step.offset
		}
	}
	return offset
}

// NewSystemSource returns the clocks of this machine, with the offsets that OffsetVariable gives the node.
func NewSystemSource(nodeName string) (Source, error) {
	steps, err := parseOffsetSteps(os.Getenv(OffsetVariable), nodeName)
	if err != nil {
		return nil, err
	}
	start := time.Now()
	base := txn.ConvertTime(start).Add(findOffset(steps, 0))
	return func() (monotonic, wall txn.Time) {
		now := time.Now()
		uptime := now.Sub(start)
		return base.Add(uptime), txn.ConvertTime(now).Add(findOffset(steps, uptime))
	}, nil
}

var processClock atomic.Pointer[Clock]

// SetProcessClock makes c the clock of ReadProcessClock. A process runs one node.
func SetProcessClock(c *Clock) { processClock.Store(c) }

// ReadProcessClock returns the corrected time of this process's node, or the wall clock if it has none.
func ReadProcessClock() txn.Time {
	if c := processClock.Load(); c != nil {
		return c.Read()
	}
	return txn.ConvertTime(time.Now())
}
