package csvimport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// attemptTimeout bounds one request, since COPY is exempt from statement_timeout.
const attemptTimeout = 2 * time.Minute

// transientCodes describe the cluster's state, not the request.
var transientCodes = []sqlerr.Code{"40001", "40003", "53000", "53300", "55P03", "55R01", "57014", "57P01", "57P03", "72000"}

// getCode returns the SQLSTATE of err, or "" if the server did not send it.
func getCode(err error) sqlerr.Code {
	if pgError, isPgError := errors.AsType[*pgconn.PgError](err); isPgError {
		return sqlerr.Code(pgError.Code)
	}
	return ""
}

// session is a connection that is established again after a failure.
type session struct {
	options *Options
	// region, once it is known, is the only one whose gateways may be used.
	region     string
	connection *pgx.Conn
}

func (s *session) connect(ctx context.Context) error {
	config := s.options.Connection.Copy()
	// This overrides the zone of the role, and one in the parameter options.
	hasTimeZone := slices.ContainsFunc(slices.Collect(maps.Keys(config.RuntimeParams)), func(name string) bool { return strings.EqualFold(name, "timezone") })
	if !hasTimeZone {
		config.RuntimeParams["timezone"] = "UTC"
	}
	config.ValidateConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
		result := connection.ExecParams(ctx, "SELECT domicile.current_region()", nil, nil, nil, nil).Read()
		if result.Err == nil && s.region != "" && string(result.Rows[0][0]) != s.region {
			return fmt.Errorf("the gateway is in region %q, expected %q", result.Rows[0][0], s.region)
		}
		return result.Err
	}
	var err error
	s.connection, err = pgx.ConnectConfig(ctx, config)
	return err
}

func (s *session) disconnect() {
	if s.connection != nil {
		_ = s.connection.Close(context.Background())
	}
}

// runWithRetries repeats request, which must be idempotent, while its failure may be transient.
func (s *session) runWithRetries(ctx context.Context, request func(context.Context, *pgx.Conn) error) error {
	var deadline time.Time
	for delay := 50 * time.Millisecond; ; delay = min(2*delay, 2*time.Second) {
		err := s.runAttempt(ctx, request)
		// A gateway that was never reached is probably misnamed.
		isDisconnected := s.region != "" && getCode(err) == "" && (s.connection == nil || s.connection.IsClosed())
		if deadline.IsZero() {
			deadline = time.Now().Add(s.options.RetryTimeout)
		}
		if err == nil || !isDisconnected && !slices.Contains(transientCodes, getCode(err)) || time.Now().After(deadline) {
			return err
		}
		select {
		case <-time.After(delay/2 + rand.N(delay)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *session) runAttempt(ctx context.Context, request func(context.Context, *pgx.Conn) error) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if s.connection == nil || s.connection.IsClosed() {
		if err := s.connect(ctx); err != nil {
			return err
		}
	}
	return request(ctx, s.connection)
}
