package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"

	"golang.org/x/sync/errgroup"
)

const (
	// retryTimeout bounds how long a session repeats one statement through faults and overload.
	retryTimeout = 2 * time.Minute
	// reachTimeout replaces retryTimeout while no gateway has accepted a connection, so that a wrong URL fails early.
	reachTimeout = 20 * time.Second
)

// session runs idempotent statements at one region's gateways. It repeats a statement after a conflict, a refusal
// or an unknown outcome, and moves to the region's next gateway when a connection fails.
type session struct {
	target       *Target
	region       Region
	gatewayIndex int
	// token is set as domicile.session_token on every new connection.
	token        string
	connection   *connection
	hasConnected bool
}

func newSession(target *Target, regionIndex, gatewayIndex int, token string) *session {
	return &session{target: target, region: target.Regions[regionIndex], gatewayIndex: gatewayIndex, token: token}
}

func (s *session) close() {
	if s.connection != nil {
		s.connection.close()
		s.connection = nil
	}
}

func (s *session) connect(ctx context.Context) error {
	c, err := openConnection(ctx, s.region.GatewayURLs[s.gatewayIndex%len(s.region.GatewayURLs)], nil)
	if err != nil {
		return err
	}
	s.hasConnected = true
	settings := []string{"SET statement_timeout = '50s'"}
	if s.token != "" {
		settings = append(settings, formatSetToken(s.token))
	}
	for _, setting := range settings {
		if _, err := c.executeScript(setting); err != nil {
			c.close()
			return err
		}
	}
	s.connection = c
	return nil
}

func formatSetToken(token string) string {
	return "SET domicile.session_token = '" + strings.ReplaceAll(token, "'", "''") + "'"
}

// retry calls attempt until it succeeds or fails permanently. sql only labels the error.
func (s *session) retry(ctx context.Context, sql string, attempt func(*connection) error) error {
	start := time.Now()
	for backoff := time.Millisecond; ; backoff = min(2*backoff, 500*time.Millisecond) {
		var err error
		if s.connection == nil {
			err = s.connect(ctx)
		}
		if err == nil {
			err = attempt(s.connection)
		}
		status, elapsed := classifyError(err), time.Since(start)
		if status == statusCommitted {
			return nil
		}
		if status == statusFailed || elapsed > retryTimeout || !s.hasConnected && elapsed > reachTimeout {
			return fmt.Errorf("region %s: %.80q: %w", s.region.Name, strings.Join(strings.Fields(sql), " "), err)
		}
		if status == statusUnknown || s.connection == nil {
			s.close()
			s.gatewayIndex++
		}
		if !clock.SleepUnlessDone(ctx, backoff) {
			return context.Cause(ctx)
		}
	}
}

// query runs a prepared statement. The rows are valid until the session's next statement.
func (s *session) query(ctx context.Context, sql string, arguments ...any) (rows []resultRow, err error) {
	err = s.retry(ctx, sql, func(c *connection) error {
		reply, err := c.execute(sql, arguments)
		rows = reply.rows
		return err
	})
	return rows, err
}

func (s *session) executeScript(ctx context.Context, script string) error {
	return s.retry(ctx, script, func(c *connection) error {
		_, err := c.executeScript(script)
		return err
	})
}

// readTokenAfter runs statements on one connection, and returns that connection's session token afterwards.
// PostgreSQL needs no token, so it is empty there.
func (s *session) readTokenAfter(ctx context.Context, statements ...string) (token string, err error) {
	if s.target.IsPostgres {
		return "", nil
	}
	err = s.retry(ctx, statements[0], func(c *connection) error {
		for _, statement := range statements {
			if _, err := c.executeScript(statement); err != nil {
				return err
			}
		}
		rows, err := c.executeScript("SHOW domicile.session_token")
		if err != nil {
			return err
		}
		if len(rows) != 1 || len(rows[0]) != 1 {
			return errors.New("SHOW domicile.session_token did not return exactly one value")
		}
		token = string(rows[0][0])
		return nil
	})
	return token, err
}

// replayBarrier holds the statements with which a workload waits for the replay of its writes.
type replayBarrier struct {
	// writeFormats run at each home, with its name in place of {home}.
	writeFormats []string
	// readSQL reads what they wrote. Its parameter is a home.
	readSQL string
}

var ridesBarrier = replayBarrier{
	writeFormats: []string{"SELECT sum(base_cents) FROM global.fare_rules", "UPDATE cities SET surge_percent = surge_percent WHERE home = '{home}' AND id = 1"},
	readSQL:      "SELECT count(*) FROM cities WHERE home = $1",
}

func waitForReplay(ctx context.Context, target *Target) (string, error) {
	return ridesBarrier.waitForReplay(ctx, target)
}

// collectToken returns a session token that covers every write acknowledged so far in any region.
// A read advances a token only to the versions that it examines, so each home gets a write that changes no value:
// it is sequenced after all the earlier writes of that home.
func (b replayBarrier) collectToken(ctx context.Context, target *Target) (string, error) {
	tokens := make([]string, len(target.Regions))
	group, groupContext := errgroup.WithContext(ctx)
	for i, region := range target.Regions {
		group.Go(func() (err error) {
			s := newSession(target, i, 0, "")
			defer s.close()
			var statements []string
			for _, format := range b.writeFormats {
				statements = append(statements, strings.ReplaceAll(format, "{home}", region.Name))
			}
			tokens[i], err = s.readTokenAfter(groupContext, statements...)
			return err
		})
	}
	err := group.Wait()
	return slices.Max(tokens), err
}

// waitForReplay returns once every region has executed every write acknowledged before the call, with the token
// that covers those writes.
func (b replayBarrier) waitForReplay(ctx context.Context, target *Target) (string, error) {
	token, err := b.collectToken(ctx, target)
	if err != nil {
		return "", err
	}
	group, groupContext := errgroup.WithContext(ctx)
	for regionIndex, region := range target.Regions {
		for gatewayIndex := range region.GatewayURLs {
			group.Go(func() error {
				s := newSession(target, regionIndex, gatewayIndex, token)
				defer s.close()
				for _, home := range target.Regions {
					if _, err := s.query(groupContext, b.readSQL, home.Name); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return token, group.Wait()
}

// sessionTask is one unit of work of runTasks.
type sessionTask func(ctx context.Context, s *session) error

// runTasks runs tasks on at most sessionCount sessions, which are spread over the gateways of one region.
func runTasks(ctx context.Context, target *Target, regionIndex, sessionCount int, token string, tasks []sessionTask) error {
	queue := make(chan sessionTask, len(tasks))
	for _, task := range tasks {
		queue <- task
	}
	close(queue)
	group, groupContext := errgroup.WithContext(ctx)
	for i := range min(sessionCount, len(tasks)) {
		group.Go(func() error {
			s := newSession(target, regionIndex, i, token)
			defer s.close()
			for task := range queue {
				if err := task(groupContext, s); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
