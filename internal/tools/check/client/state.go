package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

const (
	retryDelay = 100 * time.Millisecond
	// longStatementTimeout is for statements outside the history, which only need to succeed.
	longStatementTimeout = 30 * time.Second
)

// retryUntilDone calls attempt with a new connection to gateway until it succeeds, fails with an error
// for which isRetryable is false, or ctx ends.
func (w *Workload) retryUntilDone(ctx context.Context, gateway Gateway, token string, isRetryable func(error) bool, attempt func(*connection) error) error {
	var previous error
	for {
		c, err := w.connect(ctx, gateway, token, longStatementTimeout)
		if err == nil {
			err = attempt(c)
			c.close()
		}
		if err != nil && ctx.Err() != nil && previous != nil {
			return fmt.Errorf("%w; the attempt before: %w", err, previous)
		}
		if err == nil || ctx.Err() != nil || !isRetryable(err) {
			return err
		}
		previous = err
		time.Sleep(retryDelay)
	}
}

// isUnavailable reports whether err is a refusal that a starved machine can cause without any fault.
func isUnavailable(err error) bool { return hasCode(err, "55R01", "55P03", "53000") }

// Setup creates the schema and the opening rows.
func (w *Workload) Setup(ctx context.Context) error {
	var rows strings.Builder
	w.history.OpeningBalances = map[string]int64{}
	for _, home := range w.regions {
		for id := range int64(accountsPerHome) {
			balance := int64(openingBalance)
			if id == 0 {
				balance = hotOpeningBalance
			}
			w.history.OpeningBalances[history.FormatKey(home, id)] = balance
			fmt.Fprintf(&rows, "INSERT INTO accounts VALUES ('%s', %d, %d);", home, id, balance)
		}
		fmt.Fprintf(&rows, "INSERT INTO counters VALUES ('%s', 0, 0);", home)
		for id := range subjectsPerHome {
			fmt.Fprintf(&rows, "INSERT INTO subjects VALUES ('%s', %d, NULL); INSERT INTO copies VALUES ('%[1]s', %[2]d, 0, NULL);", home, id)
		}
		for id := range itemsPerHome {
			fmt.Fprintf(&rows, "INSERT INTO items VALUES ('%s', %d, %d, %[3]d);", home, id, id%itemValueCount)
		}
	}
	for _, text := range []string{schemaSQL + formatRoutines(0), rows.String()} {
		if err := w.runSetupStep(ctx, w.config.Gateways[0], text); err != nil {
			return err
		}
	}
	for _, home := range w.regions {
		// No client uses this subject, so the search for canaries has one to find in each home.
		text := fmt.Sprintf("INSERT INTO subjects VALUES ('%s', -1, '%s%[1]s-permanent')", home, history.CanaryPrefix)
		if err := w.runSetupStep(ctx, w.gateways[home][0], text); err != nil {
			return err
		}
	}
	if w.isPostgres() {
		return nil
	}
	if err := w.createSlots(ctx); err != nil {
		return err
	}
	return w.waitUntilSetupIsVisible(ctx)
}

// waitUntilSetupIsVisible returns once mode stale, which ignores tokens, reads the opening state on every gateway.
func (w *Workload) waitUntilSetupIsVisible(ctx context.Context) error {
	for _, gateway := range w.config.Gateways {
		if err := w.retryAfterAnyError(ctx, gateway, func(c *connection) error {
			var count string
			err := errors.Join(c.runText(ctx, "SET domicile.read_mode = 'stale'"),
				c.runStatements(ctx, newStatement("SELECT count(*) FROM subjects WHERE id = -1").withValue(&count)))
			if err == nil && count != strconv.Itoa(len(w.regions)) {
				return fmt.Errorf("%s reads the opening rows of %s homes, expected %d", gateway.Name, count, len(w.regions))
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

func (w *Workload) runSetupStep(ctx context.Context, gateway Gateway, text string) error {
	return w.retryUntilDone(ctx, gateway, w.setupToken, isUnavailable, func(c *connection) error {
		err := c.runText(ctx, text)
		if err == nil && !w.isPostgres() {
			w.setupToken, err = c.fetchToken(ctx)
		}
		return err
	})
}

func (w *Workload) retryAfterAnyError(ctx context.Context, gateway Gateway, attempt func(*connection) error) error {
	return w.retryUntilDone(ctx, gateway, w.setupToken, func(error) bool { return true }, attempt)
}

func (w *Workload) findFinalToken() string {
	token := max(w.setupToken, w.finalToken)
	for _, o := range w.history.Operations {
		token = max(token, o.Token)
	}
	return token
}

// ReadFinalState adds the final state to the history. The clients must have stopped.
func (w *Workload) ReadFinalState(ctx context.Context) error {
	token := w.findFinalToken()
	var final history.FinalState
	err := w.retryUntilDone(ctx, w.config.Gateways[0], token, isUnavailable, func(c *connection) error {
		final = history.FinalState{
			Lists: map[string][]int64{}, Balances: map[string]int64{}, Ledger: map[int64]bool{}, Secrets: map[string]string{}, Objects: map[string]bool{},
		}
		return readSharedState(ctx, c, &final)
	})
	for i := 0; i < len(w.regions) && err == nil; i++ {
		home := w.regions[i]
		err = w.retryUntilDone(ctx, w.gateways[home][0], token, isUnavailable, func(c *connection) error {
			return c.runStatements(ctx, newStatement(selectSubjects, home).withConsumer(func(rows [][]string) error {
				for _, row := range rows {
					final.Secrets[home+"/"+row[0]] = row[1]
				}
				return nil
			}))
		})
	}
	for _, o := range w.history.Operations {
		if o.Kind == history.KindCreate && err == nil {
			err = w.retryUntilDone(ctx, w.config.Gateways[0], token, isUnavailable, func(c *connection) (err error) {
				final.Objects[o.Key], err = c.hasObject(ctx, o.Key)
				return err
			})
		}
	}
	if err == nil {
		w.history.Final = &final
	}
	return err
}

func readSharedState(ctx context.Context, c *connection, final *history.FinalState) error {
	addLists := func(rows [][]string) (err error) {
		for i := 0; i < len(rows) && err == nil; i++ {
			final.Lists[rows[i][0]+"/"+rows[i][1]], err = parseList(rows[i][2])
		}
		return err
	}
	return c.runPipeline(ctx,
		newStatement("SELECT home, id, elements FROM lists").withConsumer(addLists),
		newStatement("SELECT $1::text, id, elements FROM global.global_lists", history.GlobalHome).withConsumer(addLists),
		newStatement("SELECT home, id, balance FROM accounts").withConsumer(func(rows [][]string) error { return addBalances(final.Balances, rows) }),
		newStatement("SELECT id FROM ledger").withConsumer(func(rows [][]string) error {
			for _, row := range rows {
				id, err := strconv.ParseInt(row[0], 10, 64)
				if err != nil {
					return err
				}
				final.Ledger[id] = true
			}
			return nil
		}))
}

// hasObject reports whether a table or index of runDDL exists, by dropping it and rolling back.
func (c *connection) hasObject(ctx context.Context, name string) (bool, error) {
	drop := "DROP TABLE "
	if strings.HasPrefix(name, indexPrefix) {
		drop = "DROP INDEX "
	}
	err := c.runText(ctx, "BEGIN; "+drop+name)
	if hasCode(err, "42P01", "42704") {
		return false, nil
	}
	return err == nil, err
}
