package shard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A recovery can change the result of a lower record, so that an Undo differs from the stored row (F2241).
func TestAddIgnoresAStaleUndo(t *testing.T) {
	defer clusterversion.OverrideActive(6)()
	for _, isValidated := range []bool{false, true} {
		for _, isCached := range []bool{true, false} {
			t.Run(fmt.Sprintf("isValidated=%t,isCached=%t", isValidated, isCached), func(t *testing.T) {
				h := newHarness(t)
				h.submitResolved(step{Key: account, Row: buildBalance(100)}, nil)
				writtenAt := h.now
				if h.checkpoint(); !isCached {
					h.start()
				}
				h.seal(eu, nil, nil)
				record := h.acceptInBothHomes(step{Key: account, Delta: 5})
				var writes codec.Writer
				writes.PutUint(uint64(len(record.Footprint.Keys)))
				txn.Assignment{Row: buildBalance(55), Undo: txn.NewUndo(txn.Position{Time: writtenAt}, buildBalance(50), buildBalance(55))}.Encode(&writes)
				codec.PutList(&writes, []row.Delta{{Amount: 5}}, row.Delta.Encode)
				h.sealVerdicts(eu, txn.Verdict{Position: record.Position, Writes: writes})
				if isValidated {
					h.sealVerdicts(br, buildVerdict(record, nil))
				} else {
					h.sealVerdicts(br)
				}
				require.EqualValues(t, 105, h.readBalance(account))
			})
		}
	}
}
