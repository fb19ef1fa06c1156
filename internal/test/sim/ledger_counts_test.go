package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// staleLimitPercent is the exclusive bound of the share of stale attempts.
const staleLimitPercent = 2

type attemptCounts struct{ attemptCount, staleCount int }

// ledgerCounts describes the payments of a ledgerRun. Only timeoutCount and reservationCount include the warmup.
type ledgerCounts struct {
	attemptCounts
	// commitCount includes declined and duplicate payments. reservationCount counts the payments that held a reservation.
	commitCount, timeoutCount, reservationCount, maxAttemptCount int
	// maxLatency is the longest time from a payment's arrival to the outcome of its last attempt.
	maxLatency time.Duration
	// byClass is indexed by the results of classifyAttempt.
	byClass map[string]attemptCounts
}

func (c ledgerCounts) getStalePercent() float64 {
	return 100 * float64(c.staleCount) / float64(c.attemptCount)
}

func (c ledgerCounts) String() string {
	lines := []string{fmt.Sprintf("%d commits, %.3f attempts for each (at most %d), %d stale (%.1f%%), %d timeouts, %d reservations, latency at most %v",
		c.commitCount, float64(c.attemptCount)/float64(c.commitCount), c.maxAttemptCount, c.staleCount, c.getStalePercent(),
		c.timeoutCount, c.reservationCount, c.maxLatency.Round(time.Millisecond))}
	for _, class := range slices.Sorted(maps.Keys(c.byClass)) {
		lines = append(lines, fmt.Sprintf("%s: %d of %d stale", class, c.byClass[class].staleCount, c.byClass[class].attemptCount))
	}
	return strings.Join(lines, "\n")
}

// formatViolation returns "" if the run has met all targets.
func (c ledgerCounts) formatViolation() string {
	if c.getStalePercent() < staleLimitPercent && c.timeoutCount == 0 && c.reservationCount == 0 {
		return ""
	}
	return fmt.Sprintf("%.1f%% stale attempts, %d timeouts, %d reservations", c.getStalePercent(), c.timeoutCount, c.reservationCount)
}

func (r *ledgerRun) observeReservations() {
	for _, h := range r.hosts {
		h.gateway.Reservations.Send = func(m message.Message) {
			priority := codec.NewReader(m.Public)
			priority.GetInt() // reservation.Priority.StartedAt
			r.reservationHolders[txn.DecodeID(&priority)] = true
			h.node.send(m)
		}
	}
}

// classifyAttempt names the path and the form of the footprint of record, which follows staleCount stale attempts.
func classifyAttempt(record *txn.Record, staleCount int) string {
	// A decline or a duplicate accesses at most the request and the payer's account.
	const maxGuardKeyCount = 2
	path, form := "local", "keys"
	if record.IsCrossBorder() {
		path = "cross-border"
	}
	if slices.ContainsFunc(record.Footprint.Spans, func(span txn.SpanAccess) bool { return span.Mode != txn.Read }) {
		form = "written spans"
	} else if len(record.Footprint.Keys) <= maxGuardKeyCount {
		form = "guard only"
	}
	return fmt.Sprintf("%s, attempt %s, %s", path, [...]string{"1", "2", "3+"}[min(staleCount, 2)], form)
}

func (r *ledgerRun) countPayments(warmup time.Duration) ledgerCounts {
	attempts := map[txn.ID]attempt{}
	for _, a := range r.attempts {
		attempts[a.outcome.ID] = a
	}
	c := ledgerCounts{reservationCount: len(r.reservationHolders), byClass: map[string]attemptCounts{}}
	for _, payment := range r.payments {
		isTimedOut := payment.node == nil || payment.isOutcomeUnknown() || sqlerr.HasCode(payment.err, sqlerr.QueryCanceled)
		if isTimedOut {
			c.timeoutCount++
		} else {
			require.NoError(r.t, payment.err)
		}
		if payment.arrivedAt.Sub(r.payments[0].arrivedAt) < warmup {
			continue
		}
		if !isTimedOut {
			c.commitCount++
		}
		c.addAttempts(payment, attempts)
	}
	return c
}

func (c *ledgerCounts) addAttempts(payment ledgerPayment, attempts map[txn.ID]attempt) {
	staleCount := 0
	for _, record := range payment.records {
		a, class := attempts[record.ID], classifyAttempt(record, staleCount)
		counts := c.byClass[class]
		counts.attemptCount++
		if a.outcome.Status == shard.StatusStaleGuess {
			counts.staleCount++
			staleCount++
		}
		c.byClass[class], c.maxLatency = counts, max(c.maxLatency, a.finishedAt.Sub(payment.arrivedAt))
	}
	c.attemptCount += len(payment.records)
	c.staleCount += staleCount
	c.maxAttemptCount = max(c.maxAttemptCount, len(payment.records))
}
