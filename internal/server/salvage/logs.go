package salvage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

type hashedBatch struct {
	txn.Batch
	hash uint64
}

// mergedLog is what all copies of a stream hold from the oldest checkpoint on.
type mergedLog struct {
	// batches ascends, and may have gaps.
	batches []*hashedBatch
	// end is the last batch of which a copy, a checkpoint or a table file has evidence.
	end executor.StreamProgress
}

// gap is consecutive batches that no copy has. Their seals are above after, and at most through.
type gap struct{ after, through txn.Seal }

func (s *source) getProgress(stream txn.Stream) executor.StreamProgress {
	return s.Streams[slices.IndexFunc(s.Streams, func(p executor.StreamProgress) bool { return p.Stream == stream })]
}

// readLogs also gives values the personal sections of the local nodes.
func (j *job) readLogs(ctx context.Context, nodes []storedNode, sources sourceSet, values *valueFinder) (map[txn.Stream]*mergedLog, error) {
	copies := map[txn.Stream][][]*hashedBatch{}
	// The copies share their equal batches.
	batchesByHash := map[uint64]*hashedBatch{}
	openCopy := func(stream txn.Stream) logserver.BatchVisitor {
		index := len(copies[stream])
		copies[stream] = append(copies[stream], nil)
		return func(batch *txn.Batch, encoded feed.EncodedBatch) {
			values.addSections(batch, encoded.Personal)
			if slices.ContainsFunc(sources, func(s *source) bool { return s.getProgress(stream).Sequence <= batch.Sequence }) {
				hash := batchlog.NewTail(batch, encoded.Public).Hash
				if batchesByHash[hash] == nil {
					batchesByHash[hash] = &hashedBatch{*batch, hash}
				}
				copies[stream][index] = append(copies[stream][index], batchesByHash[hash])
			}
		}
	}
	for _, n := range nodes {
		config := logserver.Config{Self: n.id, Topology: j.topology, FS: vfs.Default, Directory: n.directory, Storage: raftlog.Options{Cipher: n.cipher}}
		damagedPaths, err := logserver.ScanSurvivingCopies(config, n.isLocal, openCopy)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, fmt.Errorf("read the logs in %s: %w", n.directory, err)
		}
		for _, path := range damagedPaths {
			j.report.addProblem("The log file %s is damaged.", path)
		}
	}
	logs := map[txn.Stream]*mergedLog{}
	for _, stream := range j.topology.ListStreams() {
		logs[stream] = j.buildLog(stream, copies[stream], sources)
	}
	return logs, nil
}

func (j *job) buildLog(stream txn.Stream, copies [][]*hashedBatch, sources sourceSet) *mergedLog {
	bySequence, replaced := mergeCopies(copies)
	log, homeName := &mergedLog{}, j.topology.GetHomeName(stream.Home)
	for _, sequence := range slices.Sorted(maps.Keys(bySequence)) {
		log.batches, log.end = append(log.batches, bySequence[sequence]), executor.StreamProgress{Sequence: sequence, Seal: bySequence[sequence].Seal}
	}
	for _, s := range sources {
		progress := s.getProgress(stream)
		if progress.Sequence > log.end.Sequence {
			log.end = progress
		}
		if batch := bySequence[progress.Sequence]; batch != nil && batch.Seal != progress.Seal {
			j.report.addProblem("The checkpoint in %s has another batch %d of home %s than the logs. If the log has forked, export that directory separately.",
				s.directory, batch.Sequence, homeName)
		}
	}
	for _, s := range sources {
		log.extendToTableFiles(stream, s)
	}
	for _, batch := range replaced {
		for _, entry := range batch.Entries {
			if header, err := txn.DecodeHeader(entry.Record); err == nil {
				j.listRecord(&header, batch.Seal.Time, "not applied: another copy of the log has replaced its batch")
			}
		}
	}
	return log
}

// extendToTableFiles makes the batches that the table files of s reflect a gap of l, unless l has them. Otherwise a replay of
// the remaining batches, or of none, would count as the current state.
func (l *mergedLog) extendToTableFiles(stream txn.Stream, s *source) {
	for _, progress := range s.foundProgress {
		if progress.Stream == stream && progress.Sequence > l.end.Sequence {
			l.end = progress
		}
	}
	if newest := s.rows.NewestPositions[stream.Home]; newest != (txn.Position{}) && !l.end.Seal.Covers(newest) {
		l.end.Sequence, l.end.Seal = l.end.Sequence+1, newest.GetSeal()
	}
}

// mergeCopies prefers the copy that ends last, because a new leader seals its batches after those that it replaces.
func mergeCopies(copies [][]*hashedBatch) (bySequence map[uint64]*hashedBatch, replaced []*hashedBatch) {
	copies = slices.DeleteFunc(copies, func(batches []*hashedBatch) bool { return len(batches) == 0 })
	slices.SortStableFunc(copies, func(a, b []*hashedBatch) int { return b[len(b)-1].Seal.Compare(a[len(a)-1].Seal) })
	bySequence, isReplaced := map[uint64]*hashedBatch{}, map[*hashedBatch]bool{}
	for _, batches := range copies {
		end := slices.IndexFunc(batches, func(batch *hashedBatch) bool {
			previous, same, next := bySequence[batch.Sequence-1], bySequence[batch.Sequence], bySequence[batch.Sequence+1]
			return same != nil && same != batch || previous != nil && previous.hash != batch.PreviousHash || next != nil && next.PreviousHash != batch.hash
		})
		for i, batch := range batches {
			if end < 0 || i < end {
				bySequence[batch.Sequence] = batch
			} else if !isReplaced[batch] && bySequence[batch.Sequence] != batch {
				replaced, isReplaced[batch] = append(replaced, batch), true
			}
		}
	}
	return bySequence, replaced
}

// listGaps returns the batches after progress that no copy has.
func (l *mergedLog) listGaps(progress executor.StreamProgress) (gaps []gap) {
	for _, batch := range l.batches {
		if batch.Sequence > progress.Sequence+1 {
			gaps = append(gaps, gap{progress.Seal, txn.Seal{Era: batch.Seal.Era, Time: batch.Seal.Time - 1}})
		}
		if batch.Sequence > progress.Sequence {
			progress.Sequence, progress.Seal = batch.Sequence, batch.Seal
		}
	}
	if progress.Sequence < l.end.Sequence {
		gaps = append(gaps, gap{progress.Seal, l.end.Seal})
	}
	return gaps
}
