package stagebench

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sort"
	"time"

	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

func formatLogPath(directory string, home txn.Home) string {
	return filepath.Join(directory, fmt.Sprintf("log-%d", home))
}

// logWriter is the batchlog.Appender of a sequencer whose batches commit at once, to a file.
type logWriter struct {
	*sequencer.Sequencer
	file   *os.File
	writer *bufio.Writer
	// appended is the batch of the last Tick, if it has sealed one.
	appended []feed.EncodedBatch
}

func (*logWriter) CanAppend(int) bool      { return true }
func (*logWriter) IsHandoverPending() bool { return false }

func (w *logWriter) Append(batches []feed.EncodedBatch) error {
	w.appended = batches
	return nil
}

// sealBatch returns the zero Batch if no seal is due.
func (w *logWriter) sealBatch(now txn.Time) (txn.Batch, error) {
	w.appended = nil
	if err := w.Tick(now); err != nil || w.appended == nil {
		return txn.Batch{}, err
	}
	batch, err := txn.DecodeBatch(w.appended[0].Public)
	if err != nil {
		return batch, err
	}
	var encoded codec.Writer
	batch.Seal.Encode(&encoded)
	encoded.PutBytes(w.appended[0].Public)
	encoded.PutBytes(w.appended[0].Personal)
	_, err = w.writer.Write(encoded)
	return batch, errors.Join(err, w.ObserveCommit(&batch))
}

func (w *logWriter) close() error { return errors.Join(w.writer.Flush(), w.file.Close()) }

// logReader is the feed.Source of a file of logWriter. A batch appears when the process's clock passes its seal by delay.
type logReader struct {
	seals   []txn.Seal
	batches []feed.EncodedBatch
	delay   time.Duration
	leader  txn.NodeID
}

// openLog maps the file until the process ends, so the batches are no part of the heap.
func openLog(path string, delay time.Duration, leader txn.NodeID) (*logReader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	log, r := &logReader{delay: delay, leader: leader}, codec.NewReader(content)
	for r.Err() == nil && len(r.GetRemaining()) > 0 {
		log.seals = append(log.seals, txn.DecodeSeal(&r))
		log.batches = append(log.batches, feed.EncodedBatch{Public: r.GetBytes(), Personal: r.GetBytes()})
	}
	return log, r.Finish()
}

// GetSourceState implements feed.Source.
func (l *logReader) GetSourceState() feed.SourceState {
	limit := clock.ReadProcessClock().Add(-l.delay)
	count := sort.Search(len(l.seals), func(i int) bool { return l.seals[i].Time > limit })
	return feed.SourceState{FirstSequence: 1, LastSequence: uint64(count), Leader: l.leader}
}

// ReadBatches implements feed.Source.
func (l *logReader) ReadBatches(sequence uint64, maxBytes int) ([]feed.EncodedBatch, error) {
	batches := l.batches[sequence-1 : l.GetSourceState().LastSequence]
	for i, batch := range batches {
		if maxBytes -= len(batch.Public) + len(batch.Personal); maxBytes <= 0 {
			return batches[:i+1], nil
		}
	}
	return batches, nil
}
