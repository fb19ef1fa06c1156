package executor

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
)

// ReadNewestEraStart returns the seal of the last global batch that a checkpoint's State covers, or the zero
// Seal. It decodes only the header that TakeCheckpoint writes.
func ReadNewestEraStart(topology *placement.Topology, state []byte) txn.Seal {
	r := codec.NewReader(state)
	_, _ = r.GetByte(), r.GetString()
	for _, stream := range topology.ListStreams() {
		_, seal, _ := r.GetUint(), txn.DecodeSeal(&r), r.GetUint()
		if stream == txn.GlobalStream && r.Err() == nil {
			return seal
		}
	}
	return txn.Seal{}
}

// GetOldestDurableGlobal returns the Global home of the oldest era in which this node may execute a transaction, even after a
// restart. It returns nil if that is unknown.
func (h *Handle) GetOldestDurableGlobal() *globallog.Snapshot {
	return h.published.Load().durableGlobal
}
