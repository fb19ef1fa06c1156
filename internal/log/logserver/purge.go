package logserver

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

const (
	defaultPersonalRetention = 2 * time.Minute
	purgeSampleInterval      = 250 * time.Millisecond
	// maxPurgeSampleCount bounds the samples while no file can be deleted.
	maxPurgeSampleCount = 1024
)

// highestSeal is above the seal of every batch.
var highestSeal = txn.Seal{Era: math.MaxUint32, Time: math.MaxInt64}

// purgeSample says that the personal section of every entry through seal, and of every entry that those
// replaced, is in a file with a number through segment. Later files hold only entries that follow them.
type purgeSample struct {
	seal    txn.Seal
	segment uint32
}

// purgeProgress derives PurgeStatus.PurgedThrough from the deletion of files.
type purgeProgress struct {
	// samples is in ascending order of both fields.
	samples       []purgeSample
	sampledAt     txn.Time
	purgedThrough txn.Seal
	startSeal     txn.Seal
}

// PurgeStatus describes the personal sections in the files of a Server.
type PurgeStatus struct {
	raftlog.PersonalSegments
	// PurgedThrough is a seal of the region's home. No file holds a section of a batch through it.
	PurgedThrough txn.Seal
	// StartSeal is the seal at which the logs of the region's home ended when the Server started.
	StartSeal txn.Seal
}

// holdsPersonal reports whether r is a replica of the log of region's home.
func (r *replica) holdsPersonal(region txn.Home) bool { return r.stream.Home == region }

// purgePersonalSections drops the sections that every executor has checkpointed, and the old ones that an
// executor can replace with a snapshot. Mirrors take only public sections, so no other region delays this.
func (r *replica) purgePersonalSections(now txn.Time, maxAge time.Duration) {
	lowest, recoverable := r.checkpoints.findCheckpointedSequences()
	r.log.PurgePersonal(lowest, txn.NoDeadline)
	// After a fork, the checkpoints of the other zones cover other batches with these sequences.
	if r.log.IsHistoryConfirmed() {
		r.log.PurgePersonal(recoverable, now.Add(-cmp.Or(maxAge, defaultPersonalRetention)))
	}
}

// samplePurgeProgress is called when a Job has just been taken, which is when no entry is unwritten.
func (s *Server) samplePurgeProgress(now txn.Time) {
	p := &s.purge
	if !now.HasElapsed(p.sampledAt, purgeSampleInterval) {
		return
	}
	files := s.store.GetPersonalSegments()
	if files.HasUnwrittenEntries {
		return
	}
	sample := purgeSample{seal: highestSeal, segment: files.Newest}
	for _, r := range s.replicas {
		if r.holdsPersonal(s.region) {
			sample.seal = txn.MinSeal(sample.seal, r.log.GetTail().Seal)
		}
	}
	if last := len(p.samples) - 1; last >= 0 && (p.samples[last].segment == sample.segment || last+1 == maxPurgeSampleCount) {
		p.samples = p.samples[:last]
	}
	p.sampledAt, p.samples = now, slices.DeleteFunc(append(p.samples, sample), func(old purgeSample) bool {
		if old.segment < files.Oldest {
			p.purgedThrough = txn.MaxSeal(p.purgedThrough, old.seal)
		}
		return old.segment < files.Oldest
	})
}

// GetPurgeStatus returns the state of the personal sections.
func (s *Server) GetPurgeStatus() PurgeStatus {
	return PurgeStatus{PersonalSegments: s.store.GetPersonalSegments(), PurgedThrough: s.purge.purgedThrough, StartSeal: s.purge.startSeal}
}

// GetPurgeStatus is Server.GetPurgeStatus. Config.Send and Config.GetEraLead must not call it.
func (r *Runner) GetPurgeStatus() PurgeStatus {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	return r.server.GetPurgeStatus()
}

// HasPlainFiles is raftlog.Store.HasPlainFiles. It has the restrictions of GetPurgeStatus.
func (r *Runner) HasPlainFiles() bool {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	return r.server.store.HasPlainFiles()
}
