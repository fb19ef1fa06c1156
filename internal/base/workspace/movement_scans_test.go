package workspace

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestAddedScanIsNoMove(t *testing.T) {
	declareScans := func(partitionValues ...int64) *Accesses {
		accesses := &Accesses{}
		for _, partitionValue := range partitionValues {
			accesses.declareSpan(txn.NewPrefixSpan(txn.NewKey(0, 100).AppendInt(partitionValue)), txn.Read)
		}
		return accesses
	}
	assert.Empty(t, listMoves(declareScans(10, 30, 50), declareScans(10, 20, 30, 50)))
	assert.NotEmpty(t, listMoves(declareScans(10, 30), declareScans(10, 20, 40)))
}
