package sql

import (
	"context"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// A replay cannot refuse a statement, so the compilations that need over minLimitedCompileBytes wait until they fit
// maxReplayCompileBytes together. A larger one runs alone.
const minLimitedCompileBytes, maxReplayCompileBytes = 8 << 20, 128 << 20

// compileForReplay is findOrCompile within e.compileMemory.
func (e *Engine) compileForReplay(c *catalog.Catalog, key descriptor) (*compiledStatement, error) {
	_, _, text, _ := key.decodeSource() // findOrCompile reports the error
	if byteCount := int64(min(parser.EstimateParseMemory(text), maxReplayCompileBytes)); byteCount > minLimitedCompileBytes {
		_ = e.compileMemory.Acquire(context.Background(), byteCount) // it fails only if the context ends
		defer e.compileMemory.Release(byteCount)
	}
	return e.findOrCompile(c, key)
}
