package backup

import (
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
)

// maxBatchTargetCount bounds the memory of a targetBatch. Each batch rewrites every shard of the key store that it touches.
const maxBatchTargetCount = 1 << 20

// targetBatch collects the targets of one backup's rows for repository.Repository.RegisterTargets.
type targetBatch struct {
	backupID string
	register func([]holder.Target) error
	targets  map[holder.Target]struct{}
}

func newTargetBatch(backupID string, register func([]holder.Target) error) *targetBatch {
	return &targetBatch{backupID, register, map[holder.Target]struct{}{}}
}

func (b *targetBatch) addBinding(binding rowcipher.Binding) error {
	return b.addTargets(binding.ListSecretTargets(b.backupID))
}

func (b *targetBatch) addTargets(targets []holder.Target) error {
	for _, target := range targets {
		b.targets[target] = struct{}{}
	}
	if len(b.targets) < maxBatchTargetCount {
		return nil
	}
	return b.flushTargets()
}

func (b *targetBatch) flushTargets() error {
	defer clear(b.targets)
	return b.register(slices.AppendSeq(make([]holder.Target, 0, len(b.targets)), maps.Keys(b.targets)))
}
