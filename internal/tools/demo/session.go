package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const nullText = "NULL"

// session is a connection to a gateway of one region.
type session struct {
	region     string
	connection *pgconn.PgConn
}

// result is the first row of a statement, as text, and the time that the client waited for it.
type result struct {
	values  []string
	latency time.Duration
}

func openSession(ctx context.Context, manifest *devcluster.Manifest, region string) (*session, error) {
	nodes, err := manifest.SelectNodes(region)
	if err != nil {
		return nil, err
	}
	connection, err := pgconn.Connect(ctx, nodes[0].SQLURL)
	if err != nil {
		return nil, err
	}
	return &session{region: region, connection: connection}, nil
}

// runQuery sends sql as psql would, in the simple query protocol.
func (s *session) runQuery(ctx context.Context, sql string) (result, error) {
	start := time.Now()
	results, err := s.connection.Exec(ctx, sql).ReadAll()
	outcome := result{latency: time.Since(start)}
	if err != nil {
		return outcome, fmt.Errorf("%.80q at %s: %w", sql, s.region, err)
	}
	if len(results) == 0 || len(results[0].Rows) == 0 {
		return outcome, nil
	}
	for _, value := range results[0].Rows[0] {
		if value == nil {
			value = []byte(nullText)
		}
		outcome.values = append(outcome.values, string(value))
	}
	return outcome, nil
}

// requireRow runs sql, and fails unless its first row has the expected values.
func (s *session) requireRow(ctx context.Context, sql string, expected ...string) (result, error) {
	outcome, err := s.runQuery(ctx, sql)
	if err == nil && !slices.Equal(outcome.values, expected) {
		err = fmt.Errorf("%q at %s returned %q, expected %q", sql, s.region, outcome.values, expected)
	}
	return outcome, err
}

// continueFrom makes s see everything that other has written or read, by copying its session token.
func (s *session) continueFrom(ctx context.Context, other *session) error {
	if s == other {
		return nil
	}
	token, err := other.runQuery(ctx, "SHOW domicile.session_token")
	if err != nil {
		return err
	}
	if len(token.values) != 1 {
		return fmt.Errorf("SHOW domicile.session_token at %s returned %q, expected one value", other.region, token.values)
	}
	_, err = s.runQuery(ctx, fmt.Sprintf("SET domicile.session_token = '%s'", token.values[0]))
	return err
}

// findServerError returns the server's error in err if it has the given SQLSTATE, and otherwise nil.
func findServerError(err error, code string) *pgconn.PgError {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok && serverError.Code == code {
		return serverError
	}
	return nil
}
