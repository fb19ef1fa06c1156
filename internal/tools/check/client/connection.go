package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

const (
	connectTimeout = 2 * time.Second
	// statementTimeout is short, so that statements time out during a fault.
	statementTimeout = 3 * time.Second
)

// errMalformed reports rows that no correct execution of their statement returns.
var errMalformed = errors.New("malformed result")

// statement is one SQL statement of a transaction.
type statement struct {
	text      string
	arguments []any
	// consume, if set, gets the rows as text, with NULL as "".
	consume func(rows [][]string) error
	// repeat, if set, returns the arguments for running the statement again, or nil. A pipeline ignores it.
	repeat func() []any
}

func newStatement(text string, arguments ...any) *statement {
	return &statement{text: text, arguments: arguments}
}

func (s *statement) withConsumer(consume func(rows [][]string) error) *statement {
	s.consume = consume
	return s
}

// withValue makes s store its one field in target.
func (s *statement) withValue(target *string) *statement {
	return s.withConsumer(func(rows [][]string) error {
		if len(rows) != 1 {
			return fmt.Errorf("found %d rows, expected 1", len(rows))
		}
		*target = rows[0][0]
		return nil
	})
}

func (s *statement) consumeRows(rows pgx.Rows, err error) error {
	if err != nil {
		return err
	}
	texts, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) ([]string, error) {
		values, err := row.Values()
		fields := make([]string, len(values))
		for i, value := range values {
			if value != nil {
				fields[i] = fmt.Sprint(value)
			}
		}
		return fields, err
	})
	if err == nil && s.consume != nil {
		if err := s.consume(texts); err != nil {
			return fmt.Errorf("%w of %q: %w", errMalformed, s.text, err)
		}
	}
	return err
}

// connection is a connection to one gateway.
type connection struct {
	*pgx.Conn
	gateway  Gateway
	readMode string
}

// connect opens a connection that continues the session of token, if that is not empty.
func (w *Workload) connect(ctx context.Context, gateway Gateway, token string, timeout time.Duration) (*connection, error) {
	config, err := pgx.ParseConfig(gateway.URL)
	if err != nil {
		return nil, err
	}
	config.ConnectTimeout = connectTimeout
	config.RuntimeParams["statement_timeout"] = fmt.Sprint(timeout.Milliseconds())
	if w.config.PostgresIsolation != "" {
		config.RuntimeParams["default_transaction_isolation"] = w.config.PostgresIsolation
		config.RuntimeParams["deadlock_timeout"] = "10ms"
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: conn, gateway: gateway, readMode: history.ModeFresh}
	if token != "" && (!w.config.DropsSessionTokens || token == w.setupToken) {
		if err := c.runText(ctx, "SET domicile.session_token = '"+token+"'"); err != nil {
			c.close()
			return nil, err
		}
	}
	return c, nil
}

func (c *connection) close() { _ = c.PgConn().Conn().Close() }

// runText sends text as a simple query.
func (c *connection) runText(ctx context.Context, text string) error {
	return c.PgConn().Exec(ctx, text).Close()
}

func (c *connection) fetchToken(ctx context.Context) (string, error) {
	results, err := c.PgConn().Exec(ctx, "SHOW domicile.session_token").ReadAll()
	if err != nil {
		return "", err
	}
	return string(results[0].Rows[0][0]), nil
}

// recordStatus adds the status of o, which failed with 40003, to its statuses.
func (c *connection) recordStatus(ctx context.Context, o *history.Operation) (status string, err error) {
	if err = c.runStatements(ctx, newStatement("SELECT domicile.transaction_status($1)", o.Detail).withValue(&status)); err == nil {
		o.Statuses = append(o.Statuses, status)
	}
	return status, err
}

func (c *connection) runStatements(ctx context.Context, statements ...*statement) error {
	for _, s := range statements {
		for arguments := s.arguments; ; {
			if err := s.consumeRows(c.Query(ctx, s.text, arguments...)); err != nil {
				return err
			}
			if s.repeat == nil {
				break
			}
			if arguments = s.repeat(); arguments == nil {
				break
			}
		}
	}
	return nil
}

func (c *connection) runPipeline(ctx context.Context, statements ...*statement) error {
	var batch pgx.Batch
	for _, s := range statements {
		batch.Queue(s.text, s.arguments...).Query(func(rows pgx.Rows) error { return s.consumeRows(rows, nil) })
	}
	return c.SendBatch(ctx, &batch).Close()
}

// uncommittedError wraps the error of an interactive transaction for which no COMMIT was sent.
type uncommittedError struct{ error }

func (e uncommittedError) Unwrap() error { return e.error }

// runInteractive runs body between BEGIN and COMMIT.
func (c *connection) runInteractive(ctx context.Context, body func() error) error {
	err := c.runText(ctx, "BEGIN")
	if err == nil {
		err = body()
	}
	if err == nil {
		return c.runText(ctx, "COMMIT")
	}
	if c.runText(ctx, "ROLLBACK") != nil {
		c.close()
	}
	return uncommittedError{err}
}

// runTransaction sends statements as one transaction of the given form.
func (c *connection) runTransaction(ctx context.Context, form history.Form, statements []*statement) error {
	switch form {
	case history.FormPipeline:
		return c.runPipeline(ctx, statements...)
	case history.FormInteractive:
		return c.runInteractive(ctx, func() error { return c.runStatements(ctx, statements...) })
	default:
		return c.runStatements(ctx, statements...)
	}
}

func hasCode(err error, codes ...string) bool {
	pgError, isPgError := errors.AsType[*pgconn.PgError](err)
	return isPgError && slices.Contains(codes, pgError.Code)
}

// recordOutcome sets the outcome of o from the error that ended it.
func recordOutcome(o *history.Operation, err error) {
	if err == nil {
		o.Outcome = history.Committed
		return
	}
	o.Outcome, o.Code, o.Message = history.Unknown, history.CodeDisconnected, err.Error()
	if pgError, isPgError := errors.AsType[*pgconn.PgError](err); isPgError {
		o.Code, o.Message, o.Detail = pgError.Code, pgError.Message, pgError.Detail
		if pgError.Code != "40003" {
			o.Outcome = history.Refused
		}
	} else if errors.Is(err, errMalformed) {
		o.Code = history.CodeMalformed
	} else if errors.Is(err, context.DeadlineExceeded) {
		o.Code = history.CodeNoAnswer
	}
	if errors.As(err, new(uncommittedError)) {
		o.Outcome = history.Refused
	}
}
