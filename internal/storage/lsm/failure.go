package lsm

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// closeTimeout is how long after a fatal error the Store must have been closed.
const closeTimeout = 30 * time.Second

// pebbleLogger forwards Pebble's log, and turns its fatal errors into errors of the Store. Pebble has no
// other way to report that it could not write its manifest, as happens on a full disk.
type pebbleLogger struct {
	logger *slog.Logger
	once   sync.Once
	// failed is closed once failure is set.
	failed  chan struct{}
	failure error
	// released is closed once no caller can be waiting for Pebble.
	released chan struct{}
	// damage is the first corruption that any read or compaction has found, or the first EIO of a compaction.
	damage atomic.Pointer[error]
}

func newPebbleLogger(logger *slog.Logger) *pebbleLogger {
	return &pebbleLogger{logger: logger, failed: make(chan struct{}), released: make(chan struct{})}
}

func (l *pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble: " + fmt.Sprintf(format, arguments...))
}

func (l *pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble: " + fmt.Sprintf(format, arguments...))
}

func (l *pebbleLogger) recordCorruption(info pebble.DataCorruptionInfo) {
	l.recordError(fmt.Errorf("file %s: %w: %w", info.Path, pebble.ErrCorruption, info.Details))
}

// recordError logs only the first damage, because Pebble retries a failed compaction at once.
func (l *pebbleLogger) recordError(err error) {
	if !pebble.IsCorruptionError(err) && !errors.Is(err, syscall.EIO) || l.damage.CompareAndSwap(nil, &err) {
		l.Errorf("%v", err)
	}
}

// Fatalf must not return. It blocks with Pebble's locks held, so the files stay as after a crash. If a
// reader is stuck on those locks, the Store is never closed, and only a panic can end the process.
func (l *pebbleLogger) Fatalf(format string, arguments ...any) {
	l.once.Do(func() {
		failure := fatalError{text: "pebble: " + fmt.Sprintf(format, arguments...)}
		for _, argument := range arguments {
			if cause, isError := argument.(error); isError {
				failure.cause = cause
			}
		}
		l.failure = failure
		close(l.failed)
	})
	select {
	case <-l.released:
		select {}
	case <-time.After(closeTimeout):
		panic(l.failure)
	}
}

// runUnlessFailed returns the result of operation, or abandons it once Pebble has had a fatal error.
func (l *pebbleLogger) runUnlessFailed(operation func() error) error {
	result := make(chan error, 1)
	select {
	case <-l.failed:
		return l.failure
	default:
		go func() { result <- operation() }()
	}
	select {
	case <-l.failed:
		return l.failure
	case err := <-result:
		return err
	}
}

// fatalError is the message of a call of Fatalf, and the error among its arguments.
type fatalError struct {
	text  string
	cause error
}

func (e fatalError) Error() string { return e.text }
func (e fatalError) Unwrap() error { return e.cause }
