package executor

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// An undecided transaction is a root once the log of a home whose evidence it lacks is this far beyond its position: silentOverdueAge if
// that home or every witness of it is silent, and otherwise overdueAge, which no region that is merely slow reaches, because gateways send it no records once it is 1 s away.
const (
	silentOverdueAge = 500 * time.Millisecond
	overdueAge       = shard.MaxCertificateDelay
)

// streamSilence measures how long a stream has had nothing for this node.
type streamSilence struct {
	// duration is the time since the last batch, apart from this node's own stalls and pauses of the stream.
	duration time.Duration
	// backloggedAt is when this node or its source last had batches of the stream that it had not appended.
	backloggedAt txn.Time
	// sequence is that of the last batch when duration was measured.
	sequence uint64
}

// rootDetector tells a transaction whose evidence another region has not delivered from one whose evidence is in this node's backlog.
type rootDetector struct {
	*nodeContext
	measuredAt txn.Time
	// logTimes holds, by home, the seal of its log plus its silence.
	logTimes [txn.Global]txn.Time
	// backlogged is the homes that are delivering a backlog.
	backlogged txn.HomeSet
	// silent is the homes whose silence has reached readmissionSilence.
	silent txn.HomeSet
	// The logs return from a cut one after the other. So the transactions of other regions that arrive from resumedFrom on are
	// no roots until overdueAge after resumedAt.
	resumedFrom, resumedAt txn.Time
}

// measureLogs updates d. isDelayedHere reports whether this node is the reason that a follower appends no batch.
func (d *rootDetector) measureLogs(now txn.Time, isDelayedHere func(*follower) bool) {
	d.backlogged, d.silent = 0, 0
	for home := range d.config.Topology.GetHomes().All() {
		lowest := d.followers.byHome[home][0]
		for _, f := range d.followers.byHome[home] {
			d.measureSilence(now, f, isDelayedHere(f))
			if f.silence.duration >= readmissionSilence {
				d.silent = d.silent.With(home)
			}
			if f.seal.Less(lowest.seal) {
				lowest = f
			}
		}
		if d.logTimes[home] = lowest.seal.Time.Add(lowest.silence.duration); lowest.silence.duration > overdueAge {
			d.logTimes[home] = max(d.logTimes[home], now)
		}
		if lowest.silence.duration < silentOverdueAge && !now.HasElapsed(lowest.silence.backloggedAt, silentOverdueAge) {
			d.backlogged = d.backlogged.With(home)
		}
	}
	d.measuredAt = now
}

func (d *rootDetector) measureSilence(now txn.Time, f *follower, isDelayedHere bool) {
	silence := &f.silence
	if f.sequence != silence.sequence {
		if silence.duration > overdueAge {
			if now.HasElapsed(d.resumedAt, overdueAge) {
				d.resumedFrom = d.measuredAt
			}
			d.resumedAt = now
		}
		if silence.duration, silence.sequence = 0, f.sequence; f.queue.hasBacklog {
			silence.backloggedAt = now
		}
	}
	if isDelayedHere {
		silence.backloggedAt = now
	} else {
		silence.duration = max(min(silence.duration+now.Sub(d.measuredAt), now.Sub(f.heardAt)), 0)
	}
}

// getOverdueAge returns the age for the evidence of home. The cut of one region does not shorten it for the transactions of the others.
func (d *rootDetector) getOverdueAge(home txn.Home) time.Duration {
	if d.silent.Contains(home) || d.config.Topology.GetRegions().Without(home)&^d.silent == 0 {
		return silentOverdueAge
	}
	return overdueAge
}

// isRoot is shard.QuarantineRequest.IsRoot.
func (d *rootDetector) isRoot(t shard.Undecided) bool {
	isOwn := t.Accepted.Contains(d.location.Region)
	if !isOwn && t.ArrivedAt >= d.resumedFrom && !d.measuredAt.HasElapsed(d.resumedAt, overdueAge) {
		return false
	}
	for home := range t.Missing.All() {
		logTime := d.logTimes[home]
		if isOwn && !d.backlogged.Contains(home) {
			// The rows of this region do not wait for a log that reaches it slowly.
			logTime = max(logTime, d.logTimes[d.location.Region])
		}
		if logTime.Sub(t.Time) > d.getOverdueAge(home) {
			return true
		}
	}
	return false
}
