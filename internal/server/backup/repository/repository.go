// Package repository keeps what all backups of one home share: the ledger and the key store.
//
// The ledger (ledger.go, state.go) is a sequence of immutable batches. It records which cluster owns the repository, the
// steps of each backup (backups.go), and each erasure with the holders that it means (rule.go, erasures.go). A writer
// appends by creating the next number, so a cluster that has lost its ownership collides with the take-over.
//
// The key store (shard.go, keyring.go) has a secret for each holder.Target of a backup. Backups hold personal values only
// encrypted under those, so the purge (purge.go) erases a holder from every backup by destroying one secret.
//
// The package reads no database, and no result depends on a clock. All nodes of a home use it at once, and may stop at any point.
package repository

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/volume"
)

// The prefixes precede a lineage in the names of the two copies. No backup's name starts with an underscore.
const (
	firstCopyPrefix  = "_repository-"
	secondCopyPrefix = "_mirror-"
)

// Stamp orders erasures and backups. Positions are comparable only within an epoch, which a take-over or a recovery ends.
// The first epoch is 1, and backups of earlier formats have epoch 0.
type Stamp struct {
	Epoch    uint64
	Position txn.Position
}

// Less reports whether s precedes other.
func (s Stamp) Less(other Stamp) bool {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), s.Position.Compare(other.Position)) < 0
}

func (s Stamp) encode(w *codec.Writer) {
	w.PutUint(s.Epoch)
	s.Position.Encode(w)
}

func decodeStamp(r *codec.Reader) Stamp {
	return Stamp{Epoch: r.GetUint(), Position: txn.DecodePosition(r)}
}

func maxStamp(a, b Stamp) Stamp {
	if a.Less(b) {
		return b
	}
	return a
}

// Repository is one process's access to a repository. Its methods are safe for concurrent use. Those that return no error
// answer from the ledger as of the last Refresh or append, and never wait for the Store.
type Repository struct {
	copies    copies
	clusterID string

	// ledgerMutex is held while the ledger is read or appended. A change of state needs both mutexes.
	ledgerMutex sync.Mutex
	stateMutex  sync.RWMutex
	state       *state
	// replicatedNumber covers the batches that both copies are known to have. ledgerMutex guards it.
	replicatedNumber uint64
	// verifiedCount counts the batches that verifyLedger has read.
	verifiedCount atomic.Uint64
	// backlogCount is the result of CountBacklogBatches.
	backlogCount atomic.Uint64
	// recordCalls has a *recordCall as a key for each running RecordErasures.
	recordCalls sync.Map

	chainEndMutex sync.Mutex
	// pendingChainEnds has the highest argument of RecordChainEnd for each running writer.
	pendingChainEnds map[chainEndWriter]uint64

	purgeMutex sync.Mutex
	purged     purgeProgress
}

// New returns the repository whose two copies are in first and second. It writes only while clusterID owns it.
func New(first, second Store, clusterID string) *Repository {
	return &Repository{copies: copies{first, second}, clusterID: clusterID, state: newState(), pendingChainEnds: map[chainEndWriter]uint64{}}
}

// Open is New for the repository of lineage in the backup directory at path. Its second copy is in mirrorPath, or in path
// if that is "". Open touches no file. A reader may pass "" as clusterID.
func Open(path, mirrorPath, lineage, clusterID string) *Repository {
	lineage = filepath.Base(lineage)
	var second Store = Directory(volume.JoinLocation(path, secondCopyPrefix+lineage))
	if mirrorPath != "" {
		second = movedDirectory{Directory(volume.JoinLocation(mirrorPath, secondCopyPrefix+lineage)), volume.JoinLocation(path, secondCopyPrefix+lineage)}
	}
	return New(Directory(volume.JoinLocation(path, firstCopyPrefix+lineage)), second, clusterID)
}

// movedDirectory is a copy that may once have been at defaultPath.
type movedDirectory struct {
	Directory
	defaultPath string
}

// Get treats the copy as absent while another remains at defaultPath, whose secrets no purge would reach. Every write reads both copies.
func (d movedDirectory) Get(name string) ([]byte, error) {
	if err := Directory(d.defaultPath).useRoot(func(volume.Directory) error { return nil }); ignoreError(err, ErrAbsent) != nil {
		return nil, err
	} else if err == nil {
		former, _ := os.Stat(d.defaultPath) // a bucket is the same as no path
		if current, err := os.Stat(string(d.Directory)); err != nil || !os.SameFile(former, current) {
			return nil, fmt.Errorf("%w: move %s to %s, where backup_mirror_dirs expects it", ErrAbsent, d.defaultPath, d.Directory)
		}
	}
	return d.Directory.Get(name)
}

// ListLineages returns the lineages that have a repository in the backup directory at path.
func ListLineages(path string) (lineages []string, err error) {
	var names []string
	err = volume.UseDirectory(path, func(root volume.Directory) error {
		names, err = root.ListNames(".")
		return err
	})
	for _, name := range names {
		if lineage, isRepository := strings.CutPrefix(name, firstCopyPrefix); isRepository {
			lineages = append(lineages, lineage)
		}
	}
	return lineages, err
}

// ErrNotOwner is the result of a write by a cluster that does not own the repository.
var ErrNotOwner = errors.New("this cluster does not own the backup repository")

// Claim creates the repository for the cluster, unless it exists. It fails with ErrNotOwner if another cluster owns it.
func (r *Repository) Claim() error {
	if err := ignoreError(r.Refresh(), ErrAbsent); err != nil {
		return err
	}
	return r.acquireOwnership(r.GetLastNumber() == 0, func(s *state) (*batch, error) {
		if s.owner != "" {
			return nil, s.checkOwner(r.clusterID)
		}
		return &batch{Epoch: &epochStart{Owner: r.clusterID}, CompletesTakeOver: true}, nil
	})
}

// TakeOver makes the cluster the owner, which abandons the incomplete backups. It can add backups after CompleteTakeOver.
func (r *Repository) TakeOver() error {
	if err := ignoreError(r.Refresh(), ErrAbsent); err != nil {
		return err
	}
	return r.acquireOwnership(r.GetLastNumber() == 0, func(s *state) (*batch, error) {
		if s.owner == r.clusterID {
			return nil, nil
		}
		return &batch{Epoch: &epochStart{Owner: r.clusterID}}, nil
	})
}

// acquireOwnership creates the copies only if isNew is set: an absent copy may be unmounted, and would keep its secrets.
func (r *Repository) acquireOwnership(isNew bool, build func(*state) (*batch, error)) error {
	if isNew {
		if err := errors.Join(r.copies[1].Initialize(), r.copies[0].Initialize()); err != nil {
			return err
		}
	}
	return r.appendBatch(build)
}

// CompleteTakeOver states that the owner has repeated the earlier erasures and recorded its own.
func (r *Repository) CompleteTakeOver() error {
	return r.appendAsOwner(func(s *state) (*batch, error) {
		if !s.isTakingOver {
			return nil, nil
		}
		return &batch{CompletesTakeOver: true}, nil
	})
}

// RaiseEpoch follows a recovery at recoveredAt, which may have lowered the cluster's positions. It does nothing if another
// node has raised the epoch since.
func (r *Repository) RaiseEpoch(recoveredAt, now txn.Time) error {
	return r.appendAsOwner(func(s *state) (*batch, error) {
		if s.raisedAt >= recoveredAt {
			return nil, nil
		}
		return &batch{Epoch: &epochStart{Owner: r.clusterID, RaisedAt: now}}, nil
	})
}

// Ownership describes the cluster's relation to the repository.
type Ownership struct {
	// HasOwner is false until the first Claim or TakeOver.
	HasOwner, IsOwner bool
	// IsTakingOver means that the owner has yet to call CompleteTakeOver.
	IsTakingOver bool
	// IsSuperseded means that the cluster is a former owner.
	IsSuperseded bool
}

// GetOwnership returns the cluster's relation to the repository.
func (r *Repository) GetOwnership() Ownership {
	return readState(r, func(s *state) Ownership {
		isOwner := s.checkOwner(r.clusterID) == nil
		return Ownership{HasOwner: s.owner != "", IsOwner: isOwner, IsTakingOver: s.isTakingOver, IsSuperseded: !isOwner && s.lastOwnNumbers[r.clusterID] > 0}
	})
}

// GetLastNumber returns the number of the ledger's last batch, or 0.
func (r *Repository) GetLastNumber() uint64 {
	return readState(r, func(s *state) uint64 { return s.lastNumber })
}

func readState[T any](r *Repository, read func(*state) T) T {
	r.stateMutex.RLock()
	defer r.stateMutex.RUnlock()
	return read(r.state)
}
