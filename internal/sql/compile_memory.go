package sql

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// A replay cannot refuse a statement, so the compilations that need over minLimitedCompileBytes wait until they fit
// maxReplayCompileBytes together. A larger one runs alone.
const minLimitedCompileBytes, maxReplayCompileBytes = 8 << 20, 128 << 20

// compileMemory is shared by the engines of all program versions.
type compileMemory struct {
	*semaphore.Weighted
	usedBytes atomic.Int64
}

// GetReplayCompileBytes estimates the memory of the large compilations that replays are running.
func (e *Engine) GetReplayCompileBytes() int { return int(e.compileMemory.usedBytes.Load()) }

// compileForReplay is findOrCompile within e.compileMemory.
func (e *Engine) compileForReplay(c *catalog.Catalog, key descriptor) (*compiledStatement, error) {
	_, _, text, _ := key.decodeSource() // findOrCompile reports the error
	if byteCount := int64(parser.EstimateParseMemory(text)); byteCount > minLimitedCompileBytes {
		weight := min(byteCount, maxReplayCompileBytes)
		_ = e.compileMemory.Acquire(context.Background(), weight) // it fails only if the context ends
		defer e.compileMemory.Release(weight)
		e.compileMemory.usedBytes.Add(byteCount)
		defer e.compileMemory.usedBytes.Add(-byteCount)
	}
	return e.findOrCompile(c, key)
}
