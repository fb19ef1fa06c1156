package knownissues

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

// transientCodes are the SQLSTATEs that load alone can cause. After each, nothing was applied.
var transientCodes = []string{"40001", "53000", "55P03", "55R01", "57014", "57P03", "72000"}

type session struct {
	*pgconn.PgConn
	cluster *cluster
}

func (c *cluster) tryOpenSession(selector string) (session, error) {
	connection, err := pgconn.Connect(c.t.Context(), c.GetNode(selector).SQLURL+"&connect_timeout=30")
	if err == nil {
		c.t.Cleanup(func() { _ = connection.Close(context.Background()) })
	}
	return session{connection, c}, err
}

// openSession returns a session for set-up steps, once the node of selector accepts one.
func (c *cluster) openSession(selector string) session {
	c.t.Helper()
	return c.openSessionWithTimeout(selector, setupTimeout)
}

func (c *cluster) openSessionWithTimeout(selector string, statementTimeout time.Duration) session {
	c.t.Helper()
	var s session
	var err error
	pollCondition(setupTimeout, func() bool {
		s, err = c.tryOpenSession(selector)
		return err == nil
	})
	require.NoError(c.t, err)
	s.runSQL(fmt.Sprintf("SET statement_timeout = %d", statementTimeout.Milliseconds()))
	return s
}

// getServerError returns the server's error in err, or one with empty fields.
func getServerError(err error) *pgconn.PgError {
	serverError := &pgconn.PgError{}
	errors.As(err, &serverError)
	return serverError
}

// trySQL sends the requests one by one, and returns the first value of the last result that has a row.
// After an error it stops, and rolls back an open transaction.
func (s session) trySQL(requests ...string) (value string, err error) {
	ctx, cancel := context.WithTimeout(s.cluster.t.Context(), 2*setupTimeout)
	defer cancel()
	for _, request := range requests {
		results, err := s.Exec(ctx, request).ReadAll()
		if err != nil {
			if s.TxStatus() != 'I' {
				err = errors.Join(err, s.Exec(ctx, "ROLLBACK").Close())
			}
			return "", err
		}
		for _, result := range results {
			if len(result.Rows) > 0 {
				value = string(result.Rows[0][0])
			}
		}
	}
	return value, nil
}

// retryOperation repeats operation while it fails with one of transientCodes that is not in finalCodes.
func retryOperation(operation func() error, finalCodes ...string) (err error) {
	pollCondition(setupTimeout, func() bool {
		err = operation()
		code := getServerError(err).Code
		return !slices.Contains(transientCodes, code) || slices.Contains(finalCodes, code)
	})
	return err
}

// runSQL is trySQL for a set-up step. It repeats all requests after a transient error, and fails the test after any other.
func (s session) runSQL(requests ...string) (value string) {
	s.cluster.t.Helper()
	require.NoError(s.cluster.t, retryOperation(func() (err error) {
		value, err = s.trySQL(requests...)
		return err
	}), "set-up: %.200q", requests)
	return value
}

// continueSession makes s read everything that other has written.
func (s session) continueSession(other session) {
	s.cluster.t.Helper()
	s.runSQL("SET domicile.session_token = '" + other.runSQL("SHOW domicile.session_token") + "'")
}

// describeError returns err as a violation that starts with its SQLSTATE, or "" for nil.
func describeError(err error) string {
	if err == nil {
		return ""
	}
	return getServerError(err).Code + ": " + err.Error()
}

// probeSQL runs a request that should succeed, and returns its error as a violation. It retries
// transient errors other than violationCodes.
func (s session) probeSQL(request string, violationCodes ...string) string {
	return describeError(retryOperation(func() error {
		_, err := s.trySQL(request)
		return err
	}, violationCodes...))
}

// probePersistentError repeats an idempotent request. It returns "" as soon as that succeeds, and
// a violation if it still gets violationCode after duration.
func (s session) probePersistentError(duration time.Duration, request, violationCode string) string {
	var err error
	startedAt := time.Now()
	pollCondition(setupTimeout, func() bool {
		_, err = s.trySQL(request)
		code := getServerError(err).Code
		if code == violationCode {
			return time.Since(startedAt) >= duration
		}
		return code != "40003" && !slices.Contains(transientCodes, code)
	})
	return describeError(err)
}

// describeRaceErrors returns the first of errs that is a violation: one with violationCode, or one that load alone cannot cause.
func describeRaceErrors(violationCode string, errs ...error) string {
	for _, err := range errs {
		code := getServerError(err).Code
		if err != nil && (code == violationCode || code != "40003" && !slices.Contains(transientCodes, code)) {
			return describeError(err)
		}
	}
	return ""
}
