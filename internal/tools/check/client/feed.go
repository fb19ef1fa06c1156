package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/tools/check/history"
	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

const (
	// feedName is that of the publication, and of each slot.
	feedName = "check_feed"
	// A consumer changes its gateway after up to maxFeedSessionDuration, and abandons one that has not answered feedTimeout later.
	maxFeedSessionDuration, feedTimeout = 3 * time.Second, 5 * time.Second
)

// feedColumns has the columns that are compared. The feed sends a secret as its reference.
var feedColumns = map[string]string{
	"lists": "home id elements", "accounts": "home id balance", "ledger": "home id", "items": "home id color size", "counters": "home id draw_count",
	"draws": "home draw_number id", "subjects": "home id secret", "copies": "home subject_id id secret",
}

// feed is the consumer of one home's slot.
type feed struct {
	home     string
	consumer feedreplica.Consumer
	// endLSN, once it is not 0, is where the consumer stops. It then sends its error to result.
	endLSN atomic.Uint64
	result chan error
}

// createSlots gives every second region a slot, so that a run also covers the nodes that record no changes. Each starts with an initial copy.
func (w *Workload) createSlots(ctx context.Context) error {
	if err := w.runSetupStep(ctx, w.config.Gateways[0], "CREATE PUBLICATION "+feedName+" FOR ALL TABLES WITH (copy_data)"); err != nil {
		return err
	}
	for i := 0; i < len(w.regions); i += 2 {
		home := w.regions[i]
		if err := w.runSetupStep(ctx, w.gateways[home][0], "SELECT pg_create_logical_replication_slot('"+feedName+"', 'pgoutput')"); err != nil {
			return err
		}
		w.feeds = append(w.feeds, &feed{
			home: home, result: make(chan error, 1),
			consumer: feedreplica.Consumer{Replica: &feedreplica.Replica{}, Slot: feedName, Publication: feedName, Canary: history.CanaryPrefix},
		})
	}
	return nil
}

// consumeFeed reconnects to a random gateway of the home after every error but a broken promise or a lost slot. Half of the connections
// confirm nothing.
func (w *Workload) consumeFeed(ctx context.Context, f *feed, random *rand.Rand) error {
	hasEnded := func() bool { return f.endLSN.Load() != 0 && uint64(f.consumer.AppliedLSN) > f.endLSN.Load() }
	for !hasEnded() {
		endsAt := time.Now().Add(time.Duration(random.Int64N(int64(maxFeedSessionDuration))))
		sessionContext, cancel := context.WithDeadline(ctx, endsAt.Add(feedTimeout))
		connection, err := feedreplica.Connect(sessionContext, choose(random, w.gateways[f.home]...).URL)
		if f.consumer.IsConfirming = random.IntN(2) == 0; err == nil {
			err = f.consumer.StreamUntil(sessionContext, connection, func() bool { return hasEnded() || time.Now().After(endsAt) })
			_ = connection.Conn().Close()
		}
		if cancel(); errors.Is(err, feedreplica.ErrInconsistent) || hasCode(err, "55000", "42704", "XX000") {
			return err
		} else if err != nil && !clock.SleepUnlessDone(ctx, retryDelay) {
			return fmt.Errorf("%w; the last attempt: %w", ctx.Err(), err)
		}
	}
	return nil
}

// CompareFeeds waits until each consumer has all commits, and compares its replica with the database. The clients must have stopped, and no
// transaction may be pending.
func (w *Workload) CompareFeeds(ctx context.Context) (err error) {
	for _, f := range w.feeds {
		if feedErr := w.compareFeed(ctx, f); feedErr != nil {
			err = errors.Join(err, fmt.Errorf("home %s: %w", f.home, feedErr))
		}
	}
	return err
}

func (w *Workload) compareFeed(ctx context.Context, f *feed) error {
	var lsnText string
	expected, otherHome := map[string][]string{}, f.home
	if f.home == w.regions[0] {
		otherHome = history.WorldHome
	}
	err := w.retryUntilDone(ctx, w.gateways[f.home][0], w.findFinalToken(), isUnavailable, func(c *connection) error {
		var statements []*statement
		for table, columns := range feedColumns {
			selected := strings.NewReplacer(" ", ", ", "secret", "domicile.ref(secret)").Replace(columns)
			statements = append(statements, newStatement("SELECT "+selected+" FROM "+table+" WHERE home IN ($1, $2)", f.home, otherHome).withConsumer(func(rows [][]string) error {
				expected[table] = nil
				for _, row := range rows {
					expected[table] = append(expected[table], strings.Join(row, "|"))
				}
				return nil
			}))
		}
		return c.runStatements(ctx, append(statements, newStatement("SELECT pg_current_wal_lsn()::text").withValue(&lsnText))...)
	})
	if err != nil {
		return err
	}
	endLSN, err := pglogrepl.ParseLSN(lsnText)
	if err != nil {
		return err
	}
	f.endLSN.Store(uint64(endLSN))
	select {
	case err = <-f.result:
	case <-ctx.Done():
		return fmt.Errorf("the consumer has not reached LSN %v: %w", endLSN, ctx.Err())
	}
	for table, columns := range feedColumns {
		actual := f.consumer.Replica.ListRows(table, strings.Fields(columns)...)
		if slices.Sort(expected[table]); err == nil && !slices.Equal(actual, expected[table]) {
			err = fmt.Errorf("the replica of %s has the rows %.300q, expected %.300q", table, listMissing(actual, expected[table]), listMissing(expected[table], actual))
		}
	}
	return err
}

// listMissing joins the elements of rows that the sorted list other lacks.
func listMissing(rows, other []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(rows), func(row string) bool {
		_, isFound := slices.BinarySearch(other, row)
		return isFound
	}), ", ")
}
