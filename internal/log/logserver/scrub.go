package logserver

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// ScrubSections durably replaces the personal section of each record at or below through with the result of scrub,
// which must not be longer. The newest file needs a second call. The logs pause for one file at a time.
func (r *Runner) ScrubSections(through txn.Seal, scrub func(section []byte) []byte) (err error) {
	r.serverMutex.Lock()
	numbers := r.server.store.ListPersonalFiles()
	r.serverMutex.Unlock()
	for i := 0; i < len(numbers) && err == nil; i++ {
		r.noteSlowWork()
		r.serverMutex.Lock()
		if !r.isClosed {
			err = r.server.store.ScrubPersonalFile(numbers[i], func(entry raftlog.Entry) ([]byte, error) { return batchlog.ScrubEntry(entry, through, scrub) })
		}
		r.serverMutex.Unlock()
	}
	return err
}
