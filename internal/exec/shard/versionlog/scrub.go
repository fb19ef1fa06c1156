package versionlog

// maxScrubCount bounds the entries that one Clean visits to zero their personal values.
const maxScrubCount = 8192

// scrub is an entry whose personal values are to be zeroed, once checkpoint number epoch is durable. No
// checkpoint refers to the entry after that.
type scrub struct {
	address address
	epoch   uint64
}

// queueScrub is called when the entry at a stops being the newest version of its key, or is moved.
func (l *Log) queueScrub(entry *Entry, a address) {
	if entry.personalLength > 0 {
		l.scrubs = append(l.scrubs, scrub{a, l.epoch})
	}
}

func (e *Entry) zeroPersonal() {
	clear(e.getWrittenVersion().Personal)
	e.flags |= flagErased
}

// scrubValues zeroes the personal values of the versions that nothing can read any more, without waiting
// for their segments to become the oldest.
func (l *Log) scrubValues(durableEpoch uint64, getRetention func() *Retention) {
	for count := min(len(l.scrubs), maxScrubCount); count > 0 && l.scrubs[0].epoch <= durableEpoch; count-- {
		if a := l.scrubs[0].address; a-l.first < l.next-l.first {
			switch entry := l.getEntry(a); {
			case entry.flags&(flagMoved|flagErased) != 0 || !getRetention().needsSuperseded(entry):
				entry.zeroPersonal()
			case getRetention().protects(entry):
				return
			default:
				l.queueScrub(entry, a)
			}
		}
		l.scrubs = l.scrubs[1:]
	}
}
