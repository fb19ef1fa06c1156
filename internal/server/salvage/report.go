package salvage

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// report accumulates what the export has, and what it lacks.
type report struct {
	// homes and tables have lines with tabs between their columns.
	homes, tables []string
	problems      []string
	// records has the lines of recordListFileName.
	records [][]string
}

func formatTime(t txn.Time) string {
	if t == 0 {
		return "the first start"
	}
	return time.UnixMicro(int64(t)).UTC().Format("2006-01-02 15:04:05.000000 UTC")
}

func (r *report) addProblem(format string, arguments ...any) {
	if text := strings.ReplaceAll(fmt.Sprintf(format, arguments...), "\n", "; "); !slices.Contains(r.problems, text) {
		r.problems = append(r.problems, text)
	}
}

// listRecord adds a record whose effect on the export may differ from that on the cluster.
func (j *job) listRecord(header *txn.Header, at txn.Time, outcome string) {
	var homes []string
	for home := range header.Homes.All() {
		homes = append(homes, j.topology.GetHomeName(home))
	}
	j.report.records = append(j.report.records, []string{formatTime(at), header.ID.String(), strings.Join(homes, " "), outcome})
}

// describeHome adds the end of the log of home, and the buckets that no source follows to it.
func (r *replayer) describeHome(home txn.Home) {
	name, streams := r.topology.GetHomeName(home), slices.DeleteFunc(slices.Clone(r.topology.ListStreams()), func(s txn.Stream) bool { return s.Home != home })
	end := r.logs[streams[0]].end.Seal
	for _, stream := range streams {
		end = txn.MinSeal(end, r.logs[stream].end.Seal)
	}
	r.report.homes = append(r.report.homes, fmt.Sprintf("%s\t%s\t%v", name, formatTime(end.Time), end.GetLastPosition()))

	var described bucketSet
	lostBatches := map[*source]gap{}
	for _, s := range r.sources {
		for _, stream := range streams {
			for _, g := range r.gaps[sourceStream{s, stream}] {
				if earlier, exists := lostBatches[s]; exists {
					g = gap{txn.MinSeal(g.after, earlier.after), txn.MaxSeal(g.through, earlier.through)}
				}
				lostBatches[s] = g
			}
		}
		if s.PartlyCopied.Contains(home) {
			lostBatches[s] = gap{s.Frontiers[home], end}
		} else if _, hasGap := lostBatches[s]; !hasGap {
			described.add(&s.buckets)
		}
	}
	for _, s := range slices.SortedStableFunc(slices.Values(r.sources), func(a, b *source) int { return lostBatches[b].after.Compare(lostBatches[a].after) }) {
		buckets := newBucketSet(func(bucket txn.Bucket) bool { return s.buckets.contains(bucket) && !described.contains(bucket) })
		described.add(&buckets)
		if g := lostBatches[s]; buckets.countBuckets() > 0 {
			r.report.addProblem("Home %s, buckets %s: no checkpoint or log has all writes between %s and %s.", name, buckets.formatRanges(), formatTime(g.after.Time), formatTime(g.through.Time))
		}
	}
}

// formatRanges describes s, which is not empty, by its size and its first runs of consecutive buckets.
func (s *bucketSet) formatRanges() string {
	const maxRangeCount = 4
	var ranges []string
	for first := txn.Bucket(0); first < txn.BucketCount; first++ {
		end := first
		for end < txn.BucketCount && s.contains(end) {
			end++
		}
		if end > first {
			ranges = append(ranges, strings.TrimSuffix(fmt.Sprintf("%d-%d", first, end-1), fmt.Sprint("-", first)))
		}
		first = end
	}
	if len(ranges) > maxRangeCount {
		ranges = append(ranges[:maxRangeCount], "...")
	}
	return fmt.Sprintf("%s (%d of %d)", strings.Join(ranges, ", "), s.countBuckets(), txn.BucketCount)
}

func (r *report) format() string {
	var text strings.Builder
	for _, lines := range [][]string{
		append([]string{"HOME\tENDS AT\tPOSITION"}, r.homes...),
		append([]string{"HOME\tTABLE\tROWS\tOUTDATED ROWS\tORPHANS\tMISSING VALUES\tSTATE"}, r.tables...),
	} {
		columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		fmt.Fprintf(columns, "%s\n\n", strings.Join(lines, "\n"))
		_ = columns.Flush() // a Builder never fails
	}
	for _, problem := range r.problems {
		fmt.Fprintln(&text, problem)
	}
	fmt.Fprintln(&text, "The export lacks the commits after the end of their home. After the load, repeat the erasures that were acknowledged since the earliest time above.")
	return text.String()
}
