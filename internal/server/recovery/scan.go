package recovery

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
)

// logScan is the union of the pages of one log. It has no gap from FirstSequence on.
type logScan struct {
	HeaderPage
	end txn.Seal
}

func (s *logScan) addPage(page *HeaderPage) {
	if page.FirstSequence != s.NextSequence {
		s.FirstSequence, s.FirstSeal = page.FirstSequence, s.end
	}
	if page.FirstSequence == s.FirstSequence && page.NextSequence > page.FirstSequence {
		s.FirstSeal = page.FirstSeal
	}
	s.LastEraOfKnownSchema = max(s.LastEraOfKnownSchema, page.LastEraOfKnownSchema)
	s.addCertificates(page.Certificates)
	s.StageFinishes, s.Verdicts = append(s.StageFinishes, page.StageFinishes...), append(s.Verdicts, page.Verdicts...)
	s.NextSequence, s.Headers, s.Proposals = page.NextSequence, append(s.Headers, page.Headers...), append(s.Proposals, page.Proposals...)
	s.LastLocalRecord, s.LastWriteSet = txn.MaxPosition(s.LastLocalRecord, page.LastLocalRecord), txn.MaxPosition(s.LastWriteSet, page.LastWriteSet)
}

// getUnreadLimit returns a seal at or above those of the batches that the scan has not read.
func (s *logScan) getUnreadLimit() txn.Seal {
	if s.FirstSequence <= 1 {
		return txn.Seal{}
	}
	return s.FirstSeal
}

// segment is the part of a log, through lastSequence, that a scan reads from source.
type segment struct {
	source       ReplicaReport
	lastSequence uint64
}

// listSegments covers the surviving batches of the log that g sequences, in log order.
func (p *Plan) listSegments(g *group) (segments []segment) {
	end, member := p.findEnd(g)
	oldest := member
	for _, mirror := range p.listMirrors(g.stream) {
		for _, r := range mirror.members {
			if r.FirstContiguousSequence < oldest.FirstContiguousSequence && r.FirstContiguousSequence <= r.getLastBatch().Sequence {
				oldest = r
			}
		}
	}
	if oldest.FirstContiguousSequence < member.FirstContiguousSequence {
		segments = append(segments, segment{source: oldest, lastSequence: min(oldest.getLastBatch().Sequence, member.FirstContiguousSequence-1)})
	}
	segments = append(segments, segment{source: member, lastSequence: end.Sequence})
	if log := p.findDamagedLog(g.stream); log != nil {
		for _, source := range log.sources {
			segments[len(segments)-1].lastSequence = source.FirstContiguousSequence - 1
			segments = append(segments, segment{source: source, lastSequence: end.Sequence})
		}
	}
	return segments
}

// getLastEra returns the last era of a damaged global log. An intact one has every era that a record names.
func (p *Plan) getLastEra() txn.Era {
	if end, isDamaged := p.Ends[txn.GlobalStream]; isDamaged {
		return end.Era
	}
	return math.MaxUint32
}

func (p *Plan) mayHaveLostViewChanges() bool {
	log := p.findDamagedLog(txn.GlobalStream)
	return log != nil && !log.isEndProven && len(p.cluster.Regions) > commit.MinMemberCount
}

// findScanStart returns the seal time from which addScans needs the homes' logs, or txn.NoDeadline.
func (p *Plan) findScanStart() txn.Time {
	if p.mayHaveLostViewChanges() {
		return 0
	}
	since := txn.NoDeadline
	for _, log := range p.damagedLogs {
		// A log accepts a fragment before its seal reaches the position.
		if !log.isEndProven || log.padding.LastSequence > log.getEnd().Sequence {
			since = min(since, log.confirmed.Seal.Time.Add(-txn.MaxRecordLifetime))
		}
	}
	return since
}

// findNewestViewsHolder returns the executor that has taken the most of the global log.
func (p *Plan) findNewestViewsHolder() ExecutorReport {
	return slices.MaxFunc(p.executors, func(a, b ExecutorReport) int {
		return cmp.Compare(a.getProgress(txn.GlobalStream).Sequence, b.getProgress(txn.GlobalStream).Sequence)
	})
}

// scanLogs reads the input of addScans. It includes the intact logs, which may hold the only fragment of a record that a damaged region has executed.
func (p *Plan) scanLogs(ctx context.Context, cluster Cluster) (map[txn.Stream]*logScan, error) {
	scans := map[txn.Stream]*logScan{}
	for _, g := range filterSlice(p.groups, func(g *group) bool { return !g.isMirror() }) {
		request := HeaderRequest{Stream: g.stream, Since: p.findScanStart(), FirstSequence: 1, LastEra: p.getLastEra()}
		if g.stream == txn.GlobalStream {
			request.Since, request.FirstSequence = 0, p.findNewestViewsHolder().getProgress(g.stream).Sequence+1
		}
		end, _ := p.findEnd(g)
		scan := &logScan{HeaderPage: HeaderPage{FirstSequence: request.FirstSequence, NextSequence: request.FirstSequence}, end: end.Seal}
		if scans[g.stream] = scan; request.Since == txn.NoDeadline {
			continue
		}
		for _, segment := range p.listSegments(g) {
			request.VirtualNode, request.Kind, request.LastSequence = segment.source.VirtualNode, segment.source.Kind, segment.lastSequence
			for request.FirstSequence <= request.LastSequence {
				page, err := cluster.ReadHeaders(ctx, segment.source.Node, request)
				if err != nil {
					return nil, fmt.Errorf("read %s: %w", g.longest.formatLogName(), err)
				}
				scan.addPage(&page)
				request.FirstSequence = min(page.NextSequence, request.LastSequence+1)
			}
		}
	}
	return scans, nil
}
