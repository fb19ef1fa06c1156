package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/storage"
)

// A fingerprint is the hash of an era's start, a batch or a row version. Each includes a time in microseconds,
// so two disks with a common fingerprint are of one cluster. Rows relate a node that has been down for longer
// than the logs are retained.
const (
	sampledRowsPerRelation = 16
	maxSampledRowCount     = 4096
)

// readFingerprints is clusterid.Config.ReadFingerprints.
func (h *host) readFingerprints() (fingerprints []uint64, err error) {
	for _, a := range h.coordinator.GetPlacement().ListAssignments(h.coordinator.Self.ID) {
		directory := a.GetDirectory(h.own.DataDirectory)
		ofCheckpoint, err := h.readCheckpointFingerprints(directory)
		if err != nil {
			return nil, err
		}
		ofLogs, err := h.readLogFingerprints(directory, a.VirtualNode)
		if err != nil {
			return nil, err
		}
		fingerprints = slices.Concat(fingerprints, ofCheckpoint, ofLogs)
	}
	return fingerprints, nil
}

func isAbsent(directory, name string) bool {
	_, err := os.Stat(filepath.Join(directory, name))
	return errors.Is(err, os.ErrNotExist)
}

func (h *host) readLogFingerprints(directory string, virtualNode txn.NodeID) ([]uint64, error) {
	if isAbsent(directory, raftlog.PublicDirectory) {
		return nil, nil
	}
	sample, err := logserver.SampleHistory(executor.ReadClock(), logserver.Config{Self: virtualNode, Topology: h.topology, FS: vfs.Default, Directory: directory})
	fingerprints := sample.BatchHashes
	for _, start := range sample.EraStarts {
		fingerprints = append(fingerprints, computeFingerprint(nil, start.Encode))
	}
	return fingerprints, err
}

// readCheckpointFingerprints skips the corrupt parts of the checkpoint, which the node will replace.
func (h *host) readCheckpointFingerprints(directory string) (fingerprints []uint64, err error) {
	if isAbsent(directory, storage.RowsDirectory) {
		return nil, nil
	}
	store, err := storage.OpenReplaceable(storage.Options{Directory: directory, DisableCompression: h.cluster.DisableCompression, OmitsPersonal: true})
	if err != nil {
		return nil, err
	}
	state, _, stateErr := store.LoadState()
	fingerprints, err = sampleRows(store)
	if errors.Is(err, storage.ErrCorrupt) {
		err = nil
	}
	if start := executor.ReadNewestEraStart(h.topology, state); start.Era > 0 {
		fingerprints = append(fingerprints, computeFingerprint(nil, start.Encode))
	}
	return fingerprints, errors.Join(stateErr, err, store.Close())
}

// sampleRows returns the fingerprints of the first rows of each relation in each home.
func sampleRows(store storage.Reader) (fingerprints []uint64, err error) {
	span := txn.Span{Start: txn.NewKey(0, 0), End: txn.NewKey(txn.Global, 0)}
	for rowCount := 1; rowCount > 0 && err == nil && len(fingerprints) < maxSampledRowCount; {
		var relation txn.Span
		rowCount = 0
		err = store.Scan(span, false, false, func(row storage.KeyVersion) bool {
			if rowCount == 0 {
				relation = txn.NewPrefixSpan(row.Key[:txn.KeyPrefixLength])
			}
			fingerprints, rowCount = append(fingerprints, computeFingerprint(row.Key, row.Position.Encode)), rowCount+1
			return rowCount < sampledRowsPerRelation && relation.Contains(row.Key)
		})
		span.Start = relation.End
	}
	return fingerprints, err
}

func computeFingerprint(key txn.Key, encode func(*codec.Writer)) uint64 {
	w := codec.Writer(slices.Clone(key))
	encode(&w)
	return xxhash.Sum64(w)
}
