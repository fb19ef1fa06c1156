package backup

import (
	"context"
	"errors"
	"time"
)

// obsolescenceInterval is how often callUnlessObsolete tests whether its result is still needed.
const obsolescenceInterval = time.Second

var errVolumeStalled = errors.New("the backup directory does not respond")

// callUnlessObsolete returns the result of call, which uses the backup directory. No system call on a stalled volume can be
// interrupted, so it leaves call running once ctx ends or isObsolete, which may be nil, returns true.
func callUnlessObsolete[T any](ctx context.Context, isObsolete func() bool, call func() (T, error)) (zero T, _ error) {
	var result T
	failures := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		failures <- err
	}()
	for {
		select {
		case err := <-failures:
			return result, err
		case <-ctx.Done():
			return zero, errVolumeStalled
		case <-time.After(obsolescenceInterval):
			if isObsolete != nil && isObsolete() {
				return zero, errVolumeStalled
			}
		}
	}
}

func callWithTimeout[T any](timeout time.Duration, call func() (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return callUnlessObsolete(ctx, nil, call)
}
