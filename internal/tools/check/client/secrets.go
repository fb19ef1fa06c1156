package client

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

const (
	subjectsPerHome = 4
	// maxSnapshotHoldTime is how long a transaction waits before it reads, so that erasures overtake it.
	maxSnapshotHoldTime = 300 * time.Millisecond

	selectSubjects = "SELECT id, secret FROM subjects WHERE home = $1 AND id >= 0"
	selectCopies   = "SELECT subject_id, secret FROM copies WHERE home = $1"
	updateSecret   = "UPDATE subjects SET secret = $3 WHERE home = $1 AND id = $2"
	copySecret     = `UPDATE copies SET secret = (SELECT secret FROM subjects WHERE home = $1 AND id = $2)
		WHERE home = $1 AND subject_id = $2 AND id = 0`
	// recomputeCopy stores an equal value under a new reference.
	recomputeCopy = "UPDATE copies SET secret = lower(secret) WHERE home = $1 AND subject_id = $2 AND id = 0"
	portalName    = "suspended"
)

// runSecretOperation writes, copies, erases or reads personal values.
func (c *client) runSecretOperation(ctx context.Context) {
	home, id := c.chooseHome(), c.random.Int64N(subjectsPerHome)
	subject := history.FormatKey(home, id)
	o := &history.Operation{Form: history.FormStatement}
	switch action := c.random.IntN(10); {
	case action < 3:
		o.Kind, o.Secrets = history.KindExportSecret, []history.Secret{{Subject: subject, Value: history.RefusedCanary}}
		if home == c.region {
			// The suffix keeps one value from being a prefix of another, which a search of the files would confuse.
			o.Kind, o.Secrets[0].Value = history.KindWriteSecret, fmt.Sprintf("%s%s-%d-end", history.CanaryPrefix, home, c.allocateID())
		}
		o.Form = choose(c.random, history.FormPipeline, history.FormInteractive)
		// The probe row often makes the transaction cross a border.
		c.runOperation(ctx, o, newStatement(updateSecret, home, id, o.Secrets[0].Value), c.newProbeStatement(c.chooseHome()))
	case action < 4:
		o.Kind = history.KindChange
		c.runOperation(ctx, o, newStatement(copySecret, home, id))
	case action < 6:
		o.Kind, o.Key = history.KindErase, subject
		c.runOperation(ctx, o, newStatement(fmt.Sprintf("CALL domicile.erase('subjects', '%s', %d)", home, id)))
	default:
		c.readSecrets(ctx, home, id)
	}
}

// readSecrets reads the personal values of home in one of the ways in which an old one could survive.
func (c *client) readSecrets(ctx context.Context, home string, id int64) {
	o := &history.Operation{Kind: history.KindReadSecrets, Form: history.FormInteractive, ReadMode: c.chooseReadMode()}
	consume := func(rows [][]string) error {
		o.Secrets = nil
		for _, row := range rows {
			o.Secrets = append(o.Secrets, history.Secret{Subject: home + "/" + row[0], Value: row[1]})
		}
		return nil
	}
	read := newStatement(choose(c.random, selectSubjects, selectCopies), home).withConsumer(consume)
	runAroundDelay := func(before, after func(context.Context) error) {
		c.recordOperation(ctx, o, func(ctx context.Context) error {
			return c.connection.runInteractive(ctx, func() error {
				if err := before(ctx); err != nil {
					return err
				}
				c.sleepUpTo(maxSnapshotHoldTime)
				o.Start, o.Secrets = c.ReadClock(), nil
				return after(ctx)
			})
		})
	}
	newRunner := func(s *statement) func(context.Context) error {
		return func(ctx context.Context) error { return c.connection.runStatements(ctx, s) }
	}
	switch method := c.random.IntN(12); {
	case method == 0:
		runAroundDelay(newRunner(read), newRunner(read))
	case method == 1:
		// The second statement finds the value in the transaction's own write.
		write := copySecret
		o.HasWrite = true
		if home == c.region && c.drawPercent(50) {
			write = recomputeCopy
		}
		runAroundDelay(newRunner(newStatement(write, home, id)), newRunner(newStatement(selectCopies, home).withConsumer(consume)))
	case method == 2:
		runAroundDelay(func(ctx context.Context) error {
			_, err := c.connection.executePortal(ctx, 1, &pgproto3.Parse{Query: read.text}, &pgproto3.Bind{DestinationPortal: portalName, Parameters: [][]byte{[]byte(home)}})
			return err
		}, func(ctx context.Context) error {
			rows, err := c.connection.executePortal(ctx, 0)
			_ = consume(rows)
			return err
		})
	case method == 3 && home == c.region:
		var reference string
		runAroundDelay(
			newRunner(newStatement("SELECT domicile.ref(secret) FROM subjects WHERE home = $1 AND id = $2", home, id).withValue(&reference)),
			func(ctx context.Context) error {
				if reference == "" {
					return nil
				}
				return c.connection.runStatements(ctx, newStatement("SELECT $1::bigint, domicile.resolve($2)", id, reference).withConsumer(consume))
			})
	default:
		o.Form = history.FormStatement
		c.runOperation(ctx, o, read)
	}
}

// executePortal sends messages, and then fetches up to rowLimit rows from the portal portalName.
func (c *connection) executePortal(ctx context.Context, rowLimit uint32, messages ...pgproto3.FrontendMessage) (rows [][]string, err error) {
	frontend := c.PgConn().Frontend()
	for _, message := range append(messages, &pgproto3.Execute{Portal: portalName, MaxRows: rowLimit}, &pgproto3.Sync{}) {
		frontend.Send(message)
	}
	if err := frontend.Flush(); err != nil {
		return nil, err
	}
	for {
		message, receiveErr := c.PgConn().ReceiveMessage(ctx)
		if receiveErr != nil {
			return rows, receiveErr
		}
		switch message := message.(type) {
		case *pgproto3.DataRow:
			rows = append(rows, []string{string(message.Values[0]), string(message.Values[1])})
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return rows, err
		}
	}
}
