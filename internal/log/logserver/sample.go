package logserver

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

const (
	// sampleStride is the distance between the sequences that every replica samples from a home's log.
	sampleStride = 32
	// sampleEndCount is the number of samples kept from each end of a log, which is where replicas overlap.
	sampleEndCount = 256
)

// HistorySample identifies some of the batches on a disk. Two replicas whose logs overlap have elements in common.
type HistorySample struct {
	// EraStarts holds the seals of batches of the global log, and BatchHashes the hashes of other batches.
	EraStarts   []txn.Seal
	BatchHashes []uint64
}

// SampleHistory reads the logs in config.Directory without starting them. Corrupt logs give an empty sample.
func SampleHistory(now txn.Time, config Config) (sample HistorySample, err error) {
	replicas := listReplicas(config.Topology, config.Self)
	storeConfig := buildStoreConfig(config, replicas)
	storeConfig.OmitsPersonal = true
	store, err := raftlog.Open(now, storeConfig)
	if errors.Is(err, raftlog.ErrCorrupt) {
		return sample, nil
	} else if err != nil {
		return sample, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	for _, r := range replicas {
		tails, err := sampleTails(store, r)
		if err != nil {
			return sample, err
		}
		for _, tail := range tails {
			if r.stream == txn.GlobalStream {
				sample.EraStarts = append(sample.EraStarts, tail.Seal)
			} else {
				sample.BatchHashes = append(sample.BatchHashes, tail.Hash)
			}
		}
	}
	return sample, nil
}

func sampleTails(store *raftlog.Store, r *replica) (tails []batchlog.Tail, err error) {
	truncated, err := batchlog.ScanTails(store, r.id, func(tail batchlog.Tail) {
		if r.stream == txn.GlobalStream || tail.Sequence%sampleStride == 1 {
			tails = append(tails, tail)
		}
	})
	if len(tails) > 2*sampleEndCount {
		tails = slices.Delete(tails, sampleEndCount, len(tails)-sampleEndCount)
	}
	if truncated.Sequence > 0 {
		tails = append(tails, truncated)
	}
	return tails, err
}
