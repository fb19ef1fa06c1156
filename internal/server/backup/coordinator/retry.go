package coordinator

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const (
	// refusalTimeout is shorter than the lease of a job, since the other nodes are not polled during the retries.
	refusalTimeout                     = 45 * time.Second
	minRetryInterval, maxRetryInterval = 50 * time.Millisecond, time.Second
)

// isTemporaryRefusal reports whether a node that is overloaded, catching up or purging has refused a command
// before running it, so that a retry is safe.
func isTemporaryRefusal(err error) bool {
	pgError, isPgError := errors.AsType[*pgconn.PgError](err)
	return isPgError && (pgError.Code == string(sqlerr.InsufficientResources) || pgError.Code == string(sqlerr.CannotConnectNow))
}

// retryRefusals repeats attempt with exponential backoff while it returns a temporary refusal, for at most refusalTimeout.
func retryRefusals[Result any](ctx context.Context, attempt func() (Result, error)) (Result, error) {
	deadline := time.Now().Add(refusalTimeout)
	for interval := minRetryInterval; ; interval = min(2*interval, maxRetryInterval) {
		result, err := attempt()
		if !isTemporaryRefusal(err) || time.Now().After(deadline) || !clock.SleepUnlessDone(ctx, interval) {
			return result, err
		}
	}
}

// selectFailure returns the error to report for two alternative nodes: a temporary refusal if there is one,
// since a retry can succeed, or else the first that is not nil.
func selectFailure(first, second error) error {
	if isTemporaryRefusal(second) && !isTemporaryRefusal(first) {
		return second
	}
	return cmp.Or(first, second)
}
