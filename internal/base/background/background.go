// Package background turns the panics of background jobs into errors. Every replica would repeat a failed job, so a panic that
// ends the process stops a whole region. Code that changes a replica's own state must not use it.
package background

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"runtime"
	"strings"
	"sync/atomic"
	"time"
)

// restartDelay is the pause of Supervise after a panic.
const restartDelay = 5 * time.Second

// ErrPanic is wrapped by the error of a recovered panic.
var ErrPanic = errors.New("internal error in a background job")

var panicCount atomic.Int64

// GetPanicCount returns the number of panics that this process has recovered with Call.
func GetPanicCount() int64 { return panicCount.Load() }

// Call returns the result of run, or ErrPanic with the location of its panic. The error has the panic's value only if the runtime
// composed that, because any other may be personal.
func Call(run func() error) (err error) {
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		panicCount.Add(1)
		if _, isRuntimeError := cause.(runtime.Error); !isRuntimeError {
			cause = fmt.Sprintf("%T", cause)
		}
		err = fmt.Errorf("%w: %v, at %s", ErrPanic, cause, formatPanicStack())
	}()
	return run()
}

// formatPanicStack must be called by a deferred function. It omits the arguments, which may be personal.
func formatPanicStack() string {
	const skippedFrameCount, maxFrameCount = 3, 12
	var locations []string
	for depth := skippedFrameCount; len(locations) < maxFrameCount; depth++ {
		_, file, line, exists := runtime.Caller(depth)
		if !exists {
			break
		}
		locations = append(locations, fmt.Sprintf("%s:%d", path.Base(file), line))
	}
	return strings.Join(locations, " < ")
}

// Guard returns a function that passes run to Call, for the goroutines of an errgroup.Group.
func Guard(run func() error) func() error { return func() error { return Call(run) } }

// Supervise calls run, and calls it again after each panic until ctx ends.
func Supervise(ctx context.Context, logger *slog.Logger, jobName string, run func(context.Context)) {
	for {
		err := Call(func() error {
			run(ctx)
			return nil
		})
		if err == nil {
			return
		}
		logger.Error("a background job has failed, and will restart", "job", jobName, "error", err)
		select {
		case <-ctx.Done():
			return
		case <-time.After(restartDelay):
		}
	}
}
