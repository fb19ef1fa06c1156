package gateway

import (
	"cmp"
	"errors"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// The input limits of records. A node streams the rows that it stores, but holds those that it sends or receives.
const (
	streamedInputLimit  txn.InputLimit = 30
	exchangedInputLimit txn.InputLimit = 27
)

// selectInputLimit returns the limit of a record with footprint. The record carries it, so all replicas apply the same.
func (g *Gateway) selectInputLimit(footprint *txn.Footprint) txn.InputLimit {
	hasOneNodePerZone := g.Topology.GetNodeCount() == placement.ZonesPerRegion*g.Topology.GetRegions().Count()
	if hasOneNodePerZone || footprint.IsInOneBucket() {
		return streamedInputLimit
	}
	return exchangedInputLimit
}

// applyRecordLimits sets the input limit of request, and returns 54000 if a log or the shards would refuse it.
// If wasTooLarge is set, it adds no rows to the footprint.
func (w *writeCoordinator) applyRecordLimits(request *executor.Submission, latest *guess, wasTooLarge bool) error {
	record := &request.Record
	recordBytes := record.MeasureMaxLength() + len(request.Section)
	if recordBytes > executor.MaxRecordBytes {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the statements, arguments and keys of a transaction that writes exceed %d MiB", executor.MaxRecordBytes>>20).
			WithHint("Divide the rows among several transactions.")
	}
	// The program and the encoded record each stay in memory.
	if err := w.callMemory.Grow(2 * recordBytes); err != nil {
		return err
	}
	if latest.erases {
		return w.reserveErasureMemory(latest.recorder)
	}
	// A key that was only written may have the row that a scan has visited.
	upperBound := latest.rows.readSize
	upperBound.KeyBytes += upperBound.SpanBytes
	if latest.recorder.CoverDenseWrites(&record.Footprint) {
		latest.isWidened = true
		if !wasTooLarge {
			workspace.CoverUnscannedWrites(&record.Footprint, w.scanUncontendedSpan, upperBound, w.gateway.selectInputLimit(&record.Footprint))
		}
		if err := w.checkDeadline(); err != nil {
			return err
		}
	}
	record.InputLimit = w.gateway.selectInputLimit(&record.Footprint)
	if !record.InputLimit.IsExceededBy(upperBound) {
		return nil
	}
	size, err := (&source{session: w.session, guesses: latest.rows}).measureFootprint(record.InputLimit, latest.recorder.GetAccesses().BuildFootprint())
	if err == nil && record.InputLimit.IsExceededBy(size) {
		return newInputLimitError(record.InputLimit)
	}
	return err
}

// reserveErasureMemory is the only limit on the bytes of an erasure, whose dry run is in recorder. Besides the writes, which
// recorder has charged, the node's version log holds each row's old and new version until the next checkpoint.
func (w *writeCoordinator) reserveErasureMemory(recorder *workspace.Recorder) error {
	byteCount := 0
	recorder.VisitWrites(func(write workspace.Write) { byteCount += len(write.Key) + len(write.Row) })
	if err := w.callMemory.Grow(2 * max(byteCount-eval.MaxWrittenBytes, 0)); err != nil {
		return sqlerr.Convert(err).WithHint("Set the personal columns of some of the subject's rows to NULL in other transactions, and repeat the erasure.")
	}
	return nil
}

var errContendedSpan = errors.New("the span has a pending write")

// scanUncontendedSpan scans the newest rows of span without changing the attempt's guess. It fails if it passes a
// pending write, for which a record that declares span would have to wait.
func (w *writeCoordinator) scanUncontendedSpan(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	var guesses guessedRows
	err := (&source{session: w.session, guesses: &guesses}).Scan(span, flags, visit)
	if err == nil && guesses.hasPendingWrite {
		return errContendedSpan
	}
	return err
}

// measureFootprint reads the rows in footprint until they exceed limit. Unlike a shard, it also counts the rows of
// bounded adds.
func (src *source) measureFootprint(limit txn.InputLimit, footprint txn.Footprint) (size txn.InputSize, err error) {
	for i := 0; i < len(footprint.Spans) && err == nil && !limit.IsExceededBy(size); i++ {
		err = src.Scan(footprint.Spans[i].Span, 0, func(key txn.Key, value row.Row) (bool, error) {
			size.AddSpanRow(key, len(value))
			if _, isDeclared := footprint.FindKey(key); isDeclared {
				size.KeyBytes += len(value)
			}
			return !limit.IsExceededBy(size), nil
		})
	}
	for i := 0; i < len(footprint.Keys) && err == nil && !limit.IsExceededBy(size); i++ {
		if _, isScanned := footprint.FindSpan(footprint.Keys[i].Key); !isScanned {
			value, readErr := src.Get(footprint.Keys[i].Key, 0)
			size.KeyBytes, err = size.KeyBytes+len(value), cmp.Or(readErr, src.session.checkDeadline())
		}
	}
	return size, err
}

func newInputLimitError(limit txn.InputLimit) error {
	if limit == txn.NoInputLimit {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "a transaction that writes may scan at most %d rows", txn.MaxSpanRowCount)
	}
	totalBytes, keyBytes := limit.GetMaxBytes()
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "a transaction that writes may scan at most %d rows, and read at most %d MiB, of which %d MiB by key",
		txn.MaxSpanRowCount, totalBytes>>20, keyBytes>>20).WithHint("Add an index, or divide the rows among several transactions.")
}
