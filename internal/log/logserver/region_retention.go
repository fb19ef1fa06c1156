package logserver

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

// findExportedSequence returns the batch through which the log need not be kept for other regions: all
// have mirrored it, or it is excessSequence.
func (r *replica) findExportedSequence(excessSequence uint64) uint64 {
	if r.isCrossRegion && r.stream == txn.GlobalStream {
		// An idle global log has no new batch to carry the mirrors' reports. It has no bound, because a
		// region that was cut off needs every era.
		return r.sequencer.GetMirroredSequence()
	}
	return max(r.log.GetTail().MirroredSequence, excessSequence)
}

// findMajorityTime returns the seal time below which a majority of the regions has mirrored the log of
// home world. No executor reads that log itself, so nothing else shows that its rows are stored.
func (r *replica) findMajorityTime() txn.Time {
	times := slices.Sorted(slices.Values(r.log.GetTail().MirroredTimes))
	if len(times) == 0 {
		return txn.NoDeadline
	}
	return times[(len(times)-1)/2]
}

// NewReplayProgress returns the message that gives progress to the home logs on node to, which must be
// in the sender's region.
func NewReplayProgress(to txn.NodeID, progress sequencer.ReplayProgress) message.Message {
	var w codec.Writer
	codec.PutList(&w, progress.Frontiers, func(t txn.Time, w *codec.Writer) { w.PutInt(int64(t)) })
	w.PutUint(uint64(progress.NewestEra))
	w.PutUint(uint64(progress.Blocked))
	w.PutUint(uint64(progress.View))
	w.PutInt(int64(progress.CommonLimit))
	w.PutUint(uint64(progress.Waiting))
	w.PutUint(uint64(progress.Lagging))
	return message.Message{To: to, Kind: message.ReplayProgress, Public: w}
}

func (s *Server) handleReplayProgress(now txn.Time, m message.Message) error {
	r := codec.NewReader(m.Public)
	progress := sequencer.ReplayProgress{
		Frontiers: codec.GetList(&r, func(r *codec.Reader) txn.Time { return txn.Time(r.GetInt()) }),
		NewestEra: txn.Era(r.GetUint()), Blocked: txn.HomeSet(r.GetUint()), View: txn.ViewNumber(r.GetUint()), CommonLimit: txn.Time(r.GetInt()),
		Waiting: txn.HomeSet(r.GetUint()), Lagging: txn.HomeSet(r.GetUint()),
	}
	if err := cmp.Or(r.Finish(), s.checkSameRegion(m.From)); err != nil {
		return err
	}
	for _, replica := range s.replicas {
		if replica.sequencer != nil && !replica.isCrossRegion {
			replica.sequencer.ReportReplay(now, progress)
		}
	}
	return nil
}
