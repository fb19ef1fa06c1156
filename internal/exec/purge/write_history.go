package purge

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A log replica stores values of rows that other nodes own, and cannot ask for those once it is isolated. So each node
// continuously reports the references that it writes to the log replicas of its zone.

// WriteReport lists the rows with personal values that a node has written since its previous report.
type WriteReport struct {
	// StartedAt identifies a series of reports, which a restart or a snapshot ends. Number counts them.
	StartedAt txn.Time
	Number    uint64
	// Floor covers every write that preceded those of this report.
	Floor txn.Seal
	// ExecutedThrough covers only transactions whose writes are in this report or preceded it.
	ExecutedThrough txn.Seal
	// Frontier replaces ExecutedThrough for the buckets that are not in PendingBuckets.
	Frontier       txn.Seal
	PendingBuckets BucketSet
	writes         codec.Writer
}

// AddWrite adds the version of key at position.
func (report *WriteReport) AddWrite(key txn.Key, position txn.Position, written row.Row) {
	w := &report.writes
	w.PutBytes(key)
	position.Encode(w)
	for reference := range written.IterateReferences() {
		w.PutBool(true)
		reference.Encode(w)
	}
	w.PutBool(false)
}

// Encode returns the public part of a message of kind WriteReport.
func (report *WriteReport) Encode() []byte {
	var w codec.Writer
	w.PutInt(int64(report.StartedAt))
	w.PutUint(report.Number)
	report.Floor.Encode(&w)
	report.ExecutedThrough.Encode(&w)
	report.Frontier.Encode(&w)
	w.PutBytes(report.PendingBuckets)
	w.PutBytes(report.writes)
	return w
}

func decodeWriteReport(encoded []byte) (WriteReport, error) {
	r := codec.NewReader(encoded)
	report := WriteReport{
		StartedAt: txn.Time(r.GetInt()), Number: r.GetUint(), Floor: txn.DecodeSeal(&r), ExecutedThrough: txn.DecodeSeal(&r),
		Frontier: txn.DecodeSeal(&r), PendingBuckets: slices.Clone(r.GetBytes()), writes: slices.Clone(r.GetBytes()),
	}
	return report, r.Finish()
}

func (report *WriteReport) measureBytes() int {
	const overheadBytes = 128
	return overheadBytes + len(report.PendingBuckets) + len(report.writes)
}

// reportSeries is the newest reports of one node, without a gap.
type reportSeries struct {
	reports   []WriteReport
	byteCount int
	// unsavedCount is the number of reports since takeUnsavedReports.
	unsavedCount int
}

// WriteHistory retains the WriteReports of a zone for the records that are in this node's logs. Its methods are safe
// for concurrent use.
type WriteHistory struct {
	topology *placement.Topology
	location placement.Location
	maxBytes int

	mutex         sync.Mutex
	series        map[txn.NodeID]*reportSeries
	purgedThrough txn.Seal
}

// NewWriteHistory returns a WriteHistory that drops its oldest reports above maxBytes.
func NewWriteHistory(self txn.NodeID, topology *placement.Topology, maxBytes int) *WriteHistory {
	return &WriteHistory{topology: topology, location: topology.GetLocation(self), maxBytes: maxBytes, series: map[txn.NodeID]*reportSeries{}}
}

func (h *WriteHistory) getSeriesLocked(node txn.NodeID) *reportSeries {
	if h.series[node] == nil {
		h.series[node] = &reportSeries{}
	}
	return h.series[node]
}

// SetPurgedThrough releases the reports of the records through seal, whose sections have left the logs.
func (h *WriteHistory) SetPurgedThrough(seal txn.Seal) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.purgedThrough = seal
	maps.DeleteFunc(h.series, func(node txn.NodeID, _ *reportSeries) bool { return !h.topology.IsActive(node) })
}

// Receive handles a message of kind WriteReport. An error means that it was invalid and is ignored.
func (h *WriteHistory) Receive(m message.Message) error {
	report, err := decodeWriteReport(m.Public)
	if err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if sender := h.topology.GetLocation(m.From); sender.Region != h.location.Region || sender.Zone != h.location.Zone {
		return fmt.Errorf("write report from node %d, which is in another zone", m.From)
	}
	s := h.getSeriesLocked(m.From)
	if last := len(s.reports) - 1; last >= 0 && (report.StartedAt != s.reports[last].StartedAt || report.Number != s.reports[last].Number+1) {
		*s = reportSeries{}
	}
	s.reports, s.byteCount = append(s.reports, report), s.byteCount+report.measureBytes()
	s.unsavedCount++
	for s.byteCount > h.maxBytes/h.topology.GetZoneSize(h.location.Region) || len(s.reports) > 1 && !h.purgedThrough.Less(s.reports[1].Floor) {
		s.byteCount -= s.reports[0].measureBytes()
		s.reports[0] = WriteReport{}
		s.reports = s.reports[1:]
	}
	return nil
}

func (h *WriteHistory) measureBytes() (byteCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, s := range h.series {
		byteCount += s.byteCount
	}
	return byteCount
}

// takeUnsavedReports returns each node's retained reports since the last call, or with includesSaved all of them.
func (h *WriteHistory) takeUnsavedReports(includesSaved bool) map[txn.NodeID][]WriteReport {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	taken := map[txn.NodeID][]WriteReport{}
	for node, s := range h.series {
		reports := s.reports
		if !includesSaved {
			reports = reports[max(len(reports)-s.unsavedCount, 0):]
		}
		taken[node], s.unsavedCount = slices.Clone(reports), 0
	}
	return taken
}

// MarkReferences is an OwnerMarker. Only a row that is written at or after a record takes a value from its section, so
// the reports decide for the records above their floor.
func (h *WriteHistory) MarkReferences(owner txn.NodeID, seal txn.Seal, dead ReferenceSet) SealRange {
	h.mutex.Lock()
	reports := slices.Clone(h.getSeriesLocked(owner).reports)
	h.mutex.Unlock()
	if len(reports) == 0 {
		return SealRange{}
	}
	type version struct {
		position   txn.Position
		references []txn.Reference
	}
	last, newest := &reports[len(reports)-1], map[string]version{}
	covered := SealRange{
		Above: reports[0].Floor, Through: txn.MinSeal(seal, last.ExecutedThrough),
		settledThrough: txn.MinSeal(seal, last.Frontier), pendingBuckets: &last.PendingBuckets, isFromWrites: true,
	}
	for _, report := range reports {
		for r := codec.NewReader(report.writes); len(r.GetRemaining()) > 0; {
			key, written := txn.DecodeKey(&r), version{position: txn.DecodePosition(&r)}
			for r.GetBool() {
				written.references = append(written.references, txn.DecodeReference(&r))
			}
			if r.Err() != nil {
				return SealRange{}
			}
			if covered.getBucketEnd(key.GetBucket()).Covers(written.position) && !written.position.Less(newest[string(key)].position) {
				newest[string(key)] = written
			}
		}
	}
	for _, live := range newest {
		for _, reference := range live.references {
			delete(dead, reference)
		}
	}
	return covered
}
