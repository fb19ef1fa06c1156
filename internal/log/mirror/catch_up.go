package mirror

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A mirror is catching up for catchUpLifetime after its lag has fallen by minGain from above minBacklog.
const minBacklog, minGain, catchUpLifetime = 10 * time.Second, time.Second, 10 * time.Second

type catchUpProgress struct {
	// highestLag is the highest since gainedAt.
	highestLag           time.Duration
	gainedAt, observedAt txn.Time
}

func (p *catchUpProgress) observeLag(now txn.Time, lag time.Duration) {
	if p.highestLag > minBacklog && p.highestLag-lag >= minGain {
		p.highestLag, p.gainedAt = lag, now
	}
	p.highestLag, p.observedAt = max(p.highestLag, lag), now
}

// IsCatchingUp reports whether the replica leads, and stores a backlog faster than the home adds to it.
func (m *Mirror) IsCatchingUp() bool {
	return m.leader != nil && m.leader.catchUp.isRecent()
}

func (p *catchUpProgress) isRecent() bool {
	return p.gainedAt != 0 && !p.observedAt.HasElapsed(p.gainedAt, catchUpLifetime)
}
