package plan

import (
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/sql/eval"
)

// AnalyzeOptions is the options TIMING and SUMMARY of EXPLAIN ANALYZE.
type AnalyzeOptions struct{ HasTiming, HasSummary bool }

// Analysis is a plan whose operators measure themselves into the Context's Profile. Other plans pay nothing for that.
type Analysis struct {
	*Explanation
	AnalyzeOptions
	// indexes numbers the measured operators.
	indexes map[*operator]int
}

// Instrument changes the operators of x, which must then run only through the result.
func (x *Explanation) Instrument(options AnalyzeOptions) *Analysis {
	a := &Analysis{x, options, map[*operator]int{}}
	isVisited := map[*operator]bool{}
	var visit func(*operator)
	visit = func(o *operator) {
		if isVisited[o] {
			return
		}
		isVisited[o] = true
		for _, input := range o.inputs {
			visit(input)
		}
		a.instrumentOperator(o)
	}
	visit(x.root)
	for _, subplan := range x.subplans {
		visit(subplan)
	}
	return a
}

// instrumentOperator requires that the inputs of o have been instrumented.
func (a *Analysis) instrumentOperator(o *operator) {
	if o.buildFetch != nil {
		*o = *newLookup(o.label, o.buildFetch(), o.inputs...)
	}
	if o.label == "" || o.run == nil {
		return
	}
	index, run := len(a.indexes), o.run
	a.indexes[o] = index
	o.run = func(c *eval.Context, next consumer) error {
		p, start, elapsed, isStarting := c.Profile, a.readClock(), time.Duration(0), true
		stopClock := func() {
			if elapsed += a.readClock() - start; isStarting {
				p.StartupTimes[index], isStarting = p.StartupTimes[index]+elapsed, false
			}
		}
		err := run(c, func(c *eval.Context) error {
			stopClock()
			p.RowCounts[index]++
			err := next(c)
			start = a.readClock()
			return err
		})
		stopClock()
		p.LoopCounts[index]++
		p.TotalTimes[index] += elapsed
		return err
	}
	if o.fetch != nil {
		o.fetch = func(c *eval.Context) (hasRow bool, err error) {
			err = o.run(c, func(*eval.Context) error {
				hasRow = true
				return nil
			})
			return hasRow, err
		}
	}
}

var clockOrigin = time.Now()

func (a *Analysis) readClock() time.Duration {
	if !a.HasTiming {
		return 0
	}
	return time.Since(clockOrigin)
}

// RunAndListLines executes the statement, discards its rows, and returns the output of EXPLAIN ANALYZE.
func (a *Analysis) RunAndListLines(c *eval.Context) ([]string, error) {
	// The last index is that of the whole statement.
	last, count := len(a.indexes), len(a.indexes)+1
	times := make([]time.Duration, 2*count)
	p := &eval.Profile{LoopCounts: make([]int64, count), RowCounts: make([]int64, count), StartupTimes: times[:count], TotalTimes: times[count:]}
	c.Profile = p
	start := time.Now()
	rowCount, err := a.Run(c, nil)
	elapsed := time.Since(start)
	p.LoopCounts[last], p.RowCounts[last], p.StartupTimes[last], p.TotalTimes[last] = 1, rowCount, elapsed, elapsed
	if !a.ReturnsRows {
		p.RowCounts[last] = 0
	}
	if err == nil && (a.HasTiming || a.HasSummary) {
		err = c.AdoptGatewayTimes(times)
	}
	if err != nil {
		return nil, err
	}
	lines, err := a.appendResidency(c, a.explainWith(func(o *operator) string {
		if index, isMeasured := a.indexes[o]; isMeasured {
			return a.formatMeasurements(p, index)
		} else if o == a.root {
			return a.formatMeasurements(p, last)
		}
		return ""
	}))
	if a.HasSummary {
		lines = append(lines, fmt.Sprintf("Execution Time: %.3f ms", 1000*p.TotalTimes[last].Seconds()))
	}
	return lines, err
}

// formatMeasurements returns the means for each loop, as PostgreSQL does.
func (a *Analysis) formatMeasurements(p *eval.Profile, index int) string {
	loopCount, timing := float64(p.LoopCounts[index]), ""
	if loopCount == 0 {
		return " (never executed)"
	} else if a.HasTiming {
		timing = fmt.Sprintf("time=%.3f..%.3f ", 1000*p.StartupTimes[index].Seconds()/loopCount, 1000*p.TotalTimes[index].Seconds()/loopCount)
	}
	return fmt.Sprintf(" (actual %srows=%.0f loops=%.0f)", timing, float64(p.RowCounts[index])/loopCount, loopCount)
}
