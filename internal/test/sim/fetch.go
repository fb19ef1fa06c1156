package sim

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// getCacheBytes gives most nodes a cache so small that they evict and move versions all the time.
func (n *node) getCacheBytes() int { return [...]int{1 << 10, 16 << 10, 1 << 20}[n.id%3] }

// fetchRows loads the rows that the executor lacks. On every fourth node that takes time, during which
// the executor continues. On another it leaves them to Run.
func (n *node) fetchRows() {
	if n.id%4 == 1 {
		return
	}
	fetch := n.executor.StartFetch()
	if fetch == nil {
		return
	}
	loadRows(fetch)
	if n.id%4 != 0 {
		n.executor.FinishFetch(fetch)
		return
	}
	n.schedule(time.Duration(fetch.GetRowCount())*time.Millisecond, func(now txn.Time) {
		n.executor.FinishFetch(fetch)
		n.runExecutor(now)
	})
}
