package backup

import (
	"context"
	"errors"
	"time"

	"github.com/domicile-db/domicile/internal/base/background"
)

// obsolescenceInterval is how often callUnlessObsolete tests whether its result is still needed.
const obsolescenceInterval = time.Second

// canceledCallTimeout is how long a canceled job waits for its call on the backup directory.
const canceledCallTimeout = 5 * time.Second

var errVolumeStalled = errors.New("the backup directory does not respond")

// callUnlessObsolete returns the result of call, which uses the backup directory. No system call on a stalled volume can be
// interrupted, so it leaves call running once ctx ends or isObsolete, which may be nil, returns true. A panic of call becomes an error.
func callUnlessObsolete[T any](ctx context.Context, isObsolete func() bool, call func() (T, error)) (zero T, _ error) {
	var result T
	failures := make(chan error, 1)
	go func() {
		failures <- background.Call(func() (err error) {
			result, err = call()
			return err
		})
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

// callVolume runs call, which uses the backup directory. It leaves call running once j is abandoned.
func (j *job) callVolume(call func() error) error {
	_, err := callUnlessObsolete(context.Background(), j.isAbandoned.Load, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// callExportVolume also cancels j if call lasts stalledBackupTimeout, since an export holds values in memory and delays the purge.
func (j *job) callExportVolume(call func() error) error {
	defer time.AfterFunc(stalledBackupTimeout, func() { j.cancel(errVolumeStalled) }).Stop()
	return j.callVolume(call)
}

// changeVolume runs the part of a command that changes the backup directory.
func changeVolume(change func() error) error {
	_, err := callWithTimeout(changeTimeout, func() (struct{}, error) { return struct{}{}, change() })
	return err
}
