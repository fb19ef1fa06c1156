package admission

import "time"

const (
	// A scan pauses after pagesPerPause pages, so a shorter one never does.
	pagesPerPause = 8
	// The pause is scanPauseFactor times the duration of those pages, so a scan keeps a third of its speed.
	scanPauseFactor = 2
	maxScanPause    = 200 * time.Millisecond
)

// ScanPace makes a long scan yield to the other requests of an overloaded node. The zero value is ready.
type ScanPace struct {
	pageCount int
	resumedAt time.Time
}

// AddPage returns the time for which the caller must pause after the page that has ended at now.
func (p *ScanPace) AddPage(now time.Time, isOverloaded bool) (pause time.Duration) {
	if p.pageCount++; !isOverloaded || p.resumedAt.IsZero() {
		*p = ScanPace{resumedAt: now}
	} else if p.pageCount == pagesPerPause {
		pause = min(scanPauseFactor*max(now.Sub(p.resumedAt), 0), maxScanPause)
		*p = ScanPace{resumedAt: now.Add(pause)}
	}
	return pause
}
