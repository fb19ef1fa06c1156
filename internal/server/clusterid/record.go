// Package clusterid gives the processes of a cluster one ID, which no other cluster has. Peer connections
// need equal IDs, so a node on the disk of another cluster affects no other node.
//
// A new cluster's ID is created by its first node. An empty disk adopts the ID of a quorum. Disks that were
// written before clusters had IDs each create one, and those with a common history converge on the lowest.
// journal/cluster-id.md has the reasons.
//
// Connections also need equal membership.Generations, which keeps out the disks that a recovery has abandoned.
package clusterid

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/membership"
)

// formatVersion 2 has the generations.
const formatVersion = 2

// fileNames are two copies of the record, so that one corrupt file does not make a disk foreign.
var fileNames = [...]string{"cluster-id", "cluster-id.copy"}

// record is what one process stores, and tells the others. Its slices are immutable.
type record struct {
	Format int                 `json:"format"`
	ID     transport.ClusterID `json:"id"`
	// IsProvisional marks an empty disk. No other process has its ID.
	IsProvisional bool `json:"provisional,omitempty"`
	// InitialDisks lists the provisional IDs of the disks for which ID was created.
	InitialDisks []transport.ClusterID `json:"initial_disks,omitempty"`
	// InitialVersion is clusterversion.Max of the release that created ID for a new cluster, or 0.
	InitialVersion clusterversion.Version `json:"initial_version,omitempty"`
	// Fingerprints holds sorted hashes of batches and rows that were written before the cluster had an ID.
	Fingerprints []uint64 `json:"fingerprints,omitempty"`
}

// storedRecord is the content of the files.
type storedRecord struct {
	record
	// StampIDs lists every ID that the data directory has had since its subdirectories were stamped.
	StampIDs []transport.ClusterID `json:"stamp_ids,omitempty"`
	membership.GenerationState
}

// newRecord returns the record of a disk that has none. Its ID starts with the time, so that a node that is
// upgraded late does not change the ID of the others.
func newRecord(fingerprints []uint64) record {
	r := record{Format: formatVersion, IsProvisional: len(fingerprints) == 0, Fingerprints: mergeFingerprints(fingerprints)}
	binary.BigEndian.PutUint64(r.ID[:], uint64(time.Now().UnixNano()))
	_, _ = rand.Read(r.ID[8:]) // it never fails
	return r
}

func mergeFingerprints(lists ...[]uint64) []uint64 {
	merged := slices.Concat(lists...)
	slices.Sort(merged)
	return slices.Compact(merged)
}

func (r record) sharesHistory(other record) bool {
	return slices.ContainsFunc(other.Fingerprints, func(fingerprint uint64) bool {
		_, isFound := slices.BinarySearch(r.Fingerprints, fingerprint)
		return isFound
	})
}

// loadRecord returns the first intact copy in directory, or else a new record.
func loadRecord(directory string, readFingerprints func() ([]uint64, error)) (r storedRecord, err error) {
	for _, name := range fileNames {
		path := filepath.Join(directory, name)
		content, err := filesync.ReadChecksummedFile(path)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, filesync.ErrChecksum) {
			continue
		}
		if err == nil {
			err = json.Unmarshal(content, &r)
		}
		if err != nil {
			return storedRecord{}, fmt.Errorf("read %s: %w", path, err)
		}
		if r.Format < 1 || r.Format > formatVersion {
			return storedRecord{}, fmt.Errorf("%s has format version %d, and this release reads versions 1 to %d", path, r.Format, formatVersion)
		}
		return r, nil
	}
	fingerprints, err := readFingerprints()
	return storedRecord{record: newRecord(fingerprints)}, err
}

func saveRecord(directory string, r storedRecord) error {
	r.Format = formatVersion
	content, err := json.Marshal(r)
	for _, name := range fileNames {
		if err == nil {
			err = filesync.WriteChecksummedFile(filepath.Join(directory, name), content)
		}
	}
	return err
}

// ReadIdentity returns what dataDirectory stores, and changes no file. id is "" if that has none, or none that it shares with a peer.
func ReadIdentity(dataDirectory string) (id string, _ membership.Generations, _ error) {
	stored, err := loadRecord(dataDirectory, func() ([]uint64, error) { return nil, nil })
	if err != nil || stored.IsProvisional {
		return "", nil, err
	}
	return stored.ID.String(), stored.Current, nil
}
