package repository

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/keytree"
)

// The changes of a continuous backup register no holder, since each registration rewrites a shard. The backup has keyTreeCount
// entries with a keytree.Tree instead, which yield a secret for every subject and position. An erasure destroys those of its
// subject below its own position. So it also reaches the changes that are not archived yet, and never waits for the archive.

const (
	keyTreeCount = 64
	// subjectHashLength is the part of a keytree.Path that precedes the position.
	subjectHashLength = 10
)

// MaxPosition is the Commit.Position of an erasure that has yet to commit.
var MaxPosition = txn.Position{Era: math.MaxUint32, Time: math.MaxInt64, TieBreak: math.MaxUint64}

// locateChangeSecret returns the tree and the leaf of the secret of subject at position.
func locateChangeSecret(subject holder.Subject, position txn.Position) (treeIndex int, _ keytree.Path) {
	var w codec.Writer
	subject.Encode(&w)
	hash := sha256.Sum256(w)
	path := binary.BigEndian.AppendUint32(hash[1:1+subjectHashLength], uint32(position.Era))
	return int(hash[0]) % keyTreeCount, keytree.Path(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(path, uint64(position.Time)), position.TieBreak))
}

func newTreeTarget(backupID string, treeIndex int) holder.Target {
	return NewSegmentTarget(fmt.Sprint(backupID, "/", treeIndex), holder.Table{}, 0)
}

func deriveChangeSecret(tree keytree.Tree, path keytree.Path) (secret Secret, exists bool) {
	key, exists := tree.DeriveKey(path)
	copy(secret[:], key[:])
	return secret, exists
}

// ErasedRange selects the changes of Subject from Start up to but excluding End, which are positions in the epoch of their Erasure.
type ErasedRange struct {
	Subject    holder.Subject
	Start, End txn.Position
}

func (e ErasedRange) encode(w *codec.Writer) {
	e.Subject.Encode(w)
	e.Start.Encode(w)
	e.End.Encode(w)
}

func decodeErasedRange(r *codec.Reader) ErasedRange {
	return ErasedRange{holder.DecodeSubject(r), txn.DecodePosition(r), txn.DecodePosition(r)}
}

// listRanges returns Ranges in the positions of b.
func (e *Erasure) listRanges(b Backup) (ranges []ErasedRange) {
	if !b.IsContinuous || !b.Stamp.Less(e.Stamp) {
		return nil
	}
	for _, erased := range e.Ranges {
		if e.keepsChanges(b, erased.Subject) {
			continue
		} else if b.Stamp.Epoch < e.Stamp.Epoch {
			erased.Start, erased.End = txn.Position{}, MaxPosition
		} else if !b.Stamp.Position.Less(erased.Start) {
			// b has no change below its position, and a second boundary would double the size of the hole.
			erased.Start = txn.Position{}
		}
		ranges = append(ranges, erased)
	}
	return ranges
}

// appendPathRanges adds to ranges, which is keyed by the targets of the trees of b, what e destroys in those.
func appendPathRanges(ranges map[holder.Target][]keytree.Range, b Backup, e Erasure) {
	for _, erased := range e.listRanges(b) {
		treeIndex, start := locateChangeSecret(erased.Subject, erased.Start)
		_, end := locateChangeSecret(erased.Subject, erased.End)
		target := newTreeTarget(b.ID, treeIndex)
		ranges[target] = append(ranges[target], keytree.Range{Start: start, End: end})
	}
}

func listTreeTargets(backupID string) []holder.Target {
	targets := make([]holder.Target, keyTreeCount)
	for i := range targets {
		targets[i] = newTreeTarget(backupID, i)
	}
	return targets
}

// MakeContinuous gives the backup id the secrets for its changes. It follows CreateBackup, and precedes the choice of the position.
func (r *Repository) MakeContinuous(id string) error {
	b := r.FindBackup(id)
	if err := b.checkPhase(Created); err != nil || b.IsContinuous {
		return err
	}
	if err := updateShards(r.copies, groupByShard(listTreeTargets(id)), func(s *shard, targets []holder.Target) (isChanged bool) {
		for _, target := range targets {
			if e := s.getOrAddEntry(target); e.backupNumbers == nil {
				e.tree, e.backupNumbers, isChanged = keytree.New(), []uint64{b.Number}, true
			}
		}
		return isChanged
	}); err != nil {
		return err
	}
	return r.appendAsOwner(func(s *state) (*batch, error) {
		b := s.findBackup(id)
		b.IsContinuous = true
		return &batch{Backup: &b}, b.checkPhase(Created)
	})
}

type subjectHash [subjectHashLength]byte

// ChangeKeyring has the secrets of the changes of one continuous backup. Only calls of DeriveSecret may be concurrent.
type ChangeKeyring struct {
	repository *Repository
	backup     Backup
	trees      [keyTreeCount]keytree.Tree
	// erased holds, by the hash of their subject, the erased ranges whose keys each tree may still have.
	erased [keyTreeCount]map[subjectHash][]keytree.Range
	// prunedCount counts the calls of PruneNextTree.
	prunedCount int
	// appliedCount is the number of the erasures of state that erased and trees reflect.
	state        *state
	appliedCount int
}

// LoadChangeKeyring reads the secrets of b, and calls ApplyLedger.
func (r *Repository) LoadChangeKeyring(b Backup) (*ChangeKeyring, error) {
	k, keyring, targets := &ChangeKeyring{repository: r, backup: b}, r.NewKeyring(b), listTreeTargets(b.ID)
	keys := make([]string, len(targets))
	for i, target := range targets {
		keys[i] = target.Holder.Key
	}
	keyring.PrefetchShards(slices.Values(keys))
	for i, key := range keys {
		number := GetShardNumber(key)
		s, err := keyring.loadShard(number)
		if err != nil {
			return nil, err
		}
		entries := s.listEntries(key)
		if len(entries) == 0 {
			return nil, fmt.Errorf("%w: a key tree of its changes is not in the file %s/%04d.*", ErrSecretMissing, number.getDirectory(), number)
		}
		k.trees[i], k.erased[i] = slices.Clone(entries[0].tree), map[subjectHash][]keytree.Range{}
	}
	k.ApplyLedger()
	return k, nil
}

// ApplyLedger makes k withhold the secrets of the erasures that the ledger had at its last Refresh, whether or not they are purged.
func (k *ChangeKeyring) ApplyLedger() {
	unapplied := readState(k.repository, func(s *state) []Erasure {
		if k.state != s {
			k.state, k.appliedCount = s, 0
		}
		return s.erasures[k.appliedCount:]
	})
	k.appliedCount += len(unapplied)
	k.ApplyErasures(unapplied)
}

// ApplyErasures makes k withhold the secrets of erasures. Its cost does not depend on the earlier ones.
func (k *ChangeKeyring) ApplyErasures(erasures []Erasure) {
	ranges := map[holder.Target][]keytree.Range{}
	for _, e := range erasures {
		appendPathRanges(ranges, k.backup, e)
	}
	for i := 0; i < len(k.trees) && len(ranges) > 0; i++ {
		for _, erased := range ranges[newTreeTarget(k.backup.ID, i)] {
			hash := subjectHash(erased.Start[:])
			k.erased[i][hash] = append(k.erased[i][hash], erased)
		}
	}
}

// PruneNextTree removes the withheld secrets of one tree from memory, and takes the trees in turn.
func (k *ChangeKeyring) PruneNextTree() {
	index := k.prunedCount % keyTreeCount
	k.trees[index], _ = k.trees[index].DestroyRanges(slices.Concat(slices.Collect(maps.Values(k.erased[index]))...))
	k.erased[index] = map[subjectHash][]keytree.Range{}
	k.prunedCount++
}

// DeriveSecret returns false if an erasure has destroyed the secret of subject at position.
func (k *ChangeKeyring) DeriveSecret(subject holder.Subject, position txn.Position) (_ Secret, exists bool) {
	treeIndex, path := locateChangeSecret(subject, position)
	if slices.ContainsFunc(k.erased[treeIndex][subjectHash(path[:])], func(erased keytree.Range) bool { return erased.Contains(&path) }) {
		return Secret{}, false
	}
	return deriveChangeSecret(k.trees[treeIndex], path)
}
