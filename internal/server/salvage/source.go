package salvage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/btree"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/lsm"
)

// source is a checkpoint, with the writes that the replay has added so far.
type source struct {
	*executor.StoredCheckpoint
	directory string
	buckets   bucketSet
	// switchEra is the first era after the last move of buckets in the region of the checkpoint.
	switchEra txn.Era
	rows      *storage.SurvivingRows
	// mayHaveLaterRows is set if rows is not that of the checkpoint.
	mayHaveLaterRows bool
	// foundProgress is that of the checkpoints whose table files rows has, if mayHaveLaterRows is set.
	foundProgress []executor.StreamProgress
	// pending holds the homes in which each pending record is unfinished.
	pending map[txn.Position]txn.HomeSet
	writes  btree.Map[string, version]
	doubts  doubtIndex
}

// version is what a source has at one key. Row is nil if that is absent.
type version struct {
	storage.Version
	// assignedAt is the last position at which the replay has set the whole row, which ends all earlier doubts.
	assignedAt txn.Position
}

func newSource(checkpoint *executor.StoredCheckpoint, rows *storage.SurvivingRows, isOwned func(txn.Bucket) bool) *source {
	s := &source{StoredCheckpoint: checkpoint, rows: rows, buckets: newBucketSet(isOwned), pending: map[txn.Position]txn.HomeSet{}}
	for i := range s.Pending {
		s.pending[s.Pending[i].Position] |= s.Pending[i].Unfinished
	}
	return s
}

// openSources also returns every stored state of the Global home.
func (j *job) openSources(ctx context.Context, nodes []storedNode) (sources sourceSet, histories []*globallog.History, _ error) {
	var intactBuckets bucketSet
	var damagedNodes []storedNode
	for _, n := range nodes {
		s, err := j.openSource(n)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", n.directory, err)
		}
		if s != nil {
			sources, histories = append(sources, s), append(histories, s.History)
		}
		isIntact := s != nil && len(s.rows.Damaged) == 0
		if isIntact {
			intactBuckets.add(&s.buckets)
		}
		if !isIntact || s.History.GetBucketMaps().GetState(j.topology.GetLocation(n.id).Region).Phase == placement.Switched {
			damagedNodes = append(damagedNodes, n)
		}
	}
	if intactBuckets.isFull() {
		return sources, histories, nil
	}
	fallbacks, foundHistories, err := j.openFallbackSources(damagedNodes)
	return append(sources, fallbacks...), append(histories, foundHistories...), err
}

// openSource returns nil if the checkpoint of n is too damaged to say which records it has.
func (j *job) openSource(n storedNode) (*source, error) {
	rows, state, err := storage.OpenSurvivingRows(vfs.Default, n.directory)
	if errors.Is(err, lsm.ErrFormatVersion) {
		return nil, err
	}
	var checkpoint *executor.StoredCheckpoint
	if err == nil {
		j.closers = append(j.closers, rows.Close)
		if checkpoint, err = executor.DecodeCheckpoint(j.topology, n.id, state); err != nil && !errors.Is(err, codec.ErrCorrupt) {
			return nil, err
		}
	}
	if err != nil {
		j.report.addProblem("%s has no usable checkpoint: %v.", n.directory, err)
		return nil, nil
	}
	if len(rows.Damaged) > 0 {
		j.report.addProblem("The checkpoint in %s is damaged in %d key ranges.", n.directory, len(rows.Damaged))
	}
	s := newSource(checkpoint, rows, func(bucket txn.Bucket) bool { return hasWholeBucket(checkpoint, j.topology.GetLocation(n.id), bucket) })
	s.directory, s.switchEra = n.directory, checkpoint.History.GetBucketMaps().GetState(j.topology.GetLocation(n.id).Region).SwitchEra
	return s, nil
}

// hasWholeBucket reports whether the checkpoint of the node at location has the rows of bucket as of its frontiers.
func hasWholeBucket(checkpoint *executor.StoredCheckpoint, location placement.Location, bucket txn.Bucket) bool {
	state := checkpoint.History.GetBucketMaps().GetState(location.Region)
	if int(state.Owners[bucket]) == location.Index {
		return !slices.ContainsFunc(checkpoint.PartlyMoved, func(awaited placement.BucketSet) bool { return awaited.Contains(bucket) })
	}
	return state.Phase == placement.Switched && int(state.Origin[bucket]) == location.Index &&
		!slices.ContainsFunc(checkpoint.Frontiers, func(frontier txn.Seal) bool { return frontier.Era >= state.SwitchEra })
}

// openFallbackSources returns two sources of all buckets, which replay the logs from their beginning. One starts empty, and
// the other from the rows in the single table files of damagedNodes.
func (j *job) openFallbackSources(damagedNodes []storedNode) (_ sourceSet, histories []*globallog.History, _ error) {
	var directories []string
	for _, n := range damagedNodes {
		directories = append(directories, n.directory)
	}
	rows, states, err := storage.MergeSurvivingTables(vfs.Default, directories, filepath.Join(j.scratchDirectory, storage.RowsDirectory))
	if err != nil {
		return nil, nil, err
	}
	j.closers = append(j.closers, rows.Close)
	var foundProgress []executor.StreamProgress
	for i, state := range states {
		if checkpoint, err := executor.DecodeCheckpoint(j.topology, damagedNodes[i].id, state); err == nil && state != nil {
			histories, foundProgress = append(histories, checkpoint.History), append(foundProgress, checkpoint.Streams...)
		}
	}
	empty, err := executor.DecodeCheckpoint(j.topology, 1, nil)
	if err != nil {
		return nil, nil, err
	}
	isOwned := func(txn.Bucket) bool { return true }
	fromTables := newSource(empty, rows, isOwned)
	fromTables.mayHaveLaterRows, fromTables.foundProgress = true, foundProgress
	for home := range j.topology.GetHomes().All() {
		fromTables.doubts.add(doubt{newHomeSpan(home), missedBatches, txn.Seal{}.GetLastPosition()})
	}
	return sourceSet{newSource(empty, &storage.SurvivingRows{}, isOwned), fromTables}, append(histories, empty.History), nil
}

func (s *source) ownsKey(key txn.Key) bool { return s.buckets.contains(key.GetBucket()) }

// hasFinished reports whether the checkpoint reflects the outcome of record.
func (s *source) hasFinished(record *shard.StoredRecord) bool {
	for home := range record.Record.Homes.All() {
		if s.Frontiers[home].Covers(record.Position) {
			return s.pending[record.Position] == 0
		}
	}
	return false
}

// lacksWrite reports whether s stores key, and its checkpoint has not finished record in the home of key.
func (s *source) lacksWrite(record *shard.StoredRecord, key txn.Key) bool {
	if unfinished := s.pending[record.Position]; unfinished != 0 {
		return s.ownsKey(key) && unfinished.Contains(key.GetHome())
	}
	return s.ownsKey(key) && !s.hasFinished(record)
}

// scanVersions calls visit for the stored and the written keys of span, in key order, until it returns false.
func (s *source) scanVersions(span txn.Span, visit func(txn.Key, version) bool) (err error) {
	written, proceed := s.writes.Iter(), true
	isValid := written.Seek(string(span.Start))
	visitWritesBelow := func(end txn.Key) {
		for ; isValid && proceed && written.Key() < string(end); isValid = written.Next() {
			proceed = visit(txn.Key(written.Key()), written.Value())
		}
	}
	err = s.rows.Scan(span, func(stored storage.KeyVersion) bool {
		if visitWritesBelow(stored.Key); proceed && (!isValid || written.Key() != string(stored.Key)) {
			proceed = visit(stored.Key, version{Version: stored.Version})
		}
		return proceed
	})
	visitWritesBelow(span.End)
	return err
}

func newKeySpan(key txn.Key) txn.Span { return txn.Span{Start: key, End: key.GetSuccessor()} }

// getVersion returns the version at a key that s owns, and how reliable that is.
func (s *source) getVersion(key txn.Key) (version, doubtKind) {
	found, isWritten := s.writes.Get(string(key))
	if !isWritten {
		var err error
		if found.Version, err = s.rows.Get(key); err != nil {
			return version{}, unreadable
		}
	}
	return found, s.doubts.findForKey(key, found.assignedAt)
}

func (s *source) isDamaged(span txn.Span) bool {
	index, _ := slices.BinarySearchFunc(s.rows.Damaged, span.End, func(damaged txn.Span, end txn.Key) int { return bytes.Compare(damaged.Start, end) })
	return index > 0 && s.rows.Damaged[index-1].Overlaps(span)
}

// isCertainOf reports whether s has the current version of each key of its buckets in span.
func (s *source) isCertainOf(span txn.Span) bool {
	return !s.isDamaged(span) && s.doubts.visitOverlapping(span, func(*doubt) bool { return false })
}

func (s *source) assignRow(key txn.Key, assigned storage.Version) {
	if s.mayHaveLaterRows {
		if current, _ := s.getVersion(key); assigned.Position.Less(current.Position) {
			return
		}
	}
	s.writes.Set(string(key), version{assigned, assigned.Position})
}

// clearReferences applies a blind erasure of span.
func (s *source) clearReferences(span txn.Span, position txn.Position) error {
	if s.isDamaged(span) {
		s.doubts.add(doubt{span, missedErasure, position})
	}
	cleared := map[string]version{}
	err := s.scanVersions(span, func(key txn.Key, v version) bool {
		if v.Row.HasReference() {
			v.Row = v.Row.ClearReferences()
			cleared[string(key)] = v
		}
		return true
	})
	for key, v := range cleared {
		s.writes.Set(key, v)
	}
	return err
}
