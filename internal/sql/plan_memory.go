package sql

import (
	"weak"

	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// These approximate the heap that a compiledStatement holds (journal/memory-bounds.md).
const planOverheadBytes, planBytesPerToken, planBytesPerColumn = 2048, 192, 128

// ListPlanMemory returns the plans that p shares with other statements of its text. The result does not keep them alive.
func (p *Prepared) ListPlanMemory() (plans []memory.Object) {
	for _, compiled := range []*compiledStatement{p.source, p.compiled} {
		// DDL is compiled only when it runs.
		if compiled == nil || compiled.isDefinition() {
			continue
		}
		tokenCount := parser.EstimateTokenCount(p.Statement.Text) + compiled.expansion.ViewTokenCount
		for _, routine := range compiled.dependencies.routines {
			tokenCount += parser.EstimateTokenCount(routine.Body)
		}
		byteCount := planOverheadBytes + planBytesPerToken*tokenCount + planBytesPerColumn*len(compiled.columns)
		plans = append(plans, memory.Object{Key: weak.Make(compiled), ByteCount: byteCount})
	}
	return plans
}
