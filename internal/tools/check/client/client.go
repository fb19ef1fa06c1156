package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

const (
	// answerTimeout bounds an operation, apart from a fault's duration. Only a statement that ignores
	// its timeout, or DDL that never ends, reaches it.
	answerTimeout  = 2 * time.Minute
	maxThinkTime   = 40 * time.Millisecond
	reconnectDelay = 50 * time.Millisecond
	// reconnectPercent is the share of operations after which a client moves to another gateway.
	reconnectPercent = 5
)

// client runs one operation at a time, on one connection at a time.
type client struct {
	*Workload
	random *rand.Rand
	// region is where the client connects. A client that changesRegion chooses it anew for each connection.
	region        string
	changesRegion bool
	// foreignPercent is the share of keys that are chosen from all homes instead of from region.
	foreignPercent int

	connection *connection
	session    int64
	token      string
}

func choose[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func (c *client) drawPercent(percent int) bool { return c.random.IntN(100) < percent }

func (c *client) chooseHome() string {
	if c.drawPercent(c.foreignPercent) {
		return choose(c.random, c.regions...)
	}
	return c.region
}

func (c *client) chooseReadMode() string {
	return choose(c.random, history.ModeFresh, history.ModeFresh, history.ModeSession, history.ModeStale)
}

func (c *client) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(c.random.Int64N(int64(limit))))
}

// run calls runOnce, with a connection, until the workload stops.
func (c *client) run(ctx context.Context, runOnce func(*client, context.Context)) {
	defer c.disconnect()
	c.startSession()
	for !c.isStopping.Load() && ctx.Err() == nil {
		if c.connection == nil && !c.reconnect(ctx) {
			time.Sleep(reconnectDelay)
			continue
		}
		runOnce(c, ctx)
		if c.isPostgres() {
			// Its transactions are so short that they overlap only without think time.
			continue
		}
		if c.drawPercent(reconnectPercent) {
			c.disconnect()
		}
		c.sleepUpTo(maxThinkTime)
	}
}

func (c *client) startSession() { c.session, c.token = c.allocateID(), c.setupToken }

func (c *client) reconnect(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, c.config.MaxFaultDuration+answerTimeout)
	defer cancel()
	if c.changesRegion {
		c.region = choose(c.random, c.regions...)
	}
	c.connection, _ = c.connect(ctx, choose(c.random, c.gateways[c.region]...), c.token, statementTimeout)
	return c.connection != nil
}

func (c *client) disconnect() {
	if c.connection != nil {
		c.connection.close()
		c.connection = nil
	}
}

// runOperation sends statements as the transaction o, records it, and reports whether it committed.
func (c *client) runOperation(ctx context.Context, o *history.Operation, statements ...*statement) bool {
	return c.recordOperation(ctx, o, func(ctx context.Context) error { return c.connection.runTransaction(ctx, o.Form, statements) })
}

// recordOperation records o with the outcome of send. It does nothing without a working connection.
func (c *client) recordOperation(ctx context.Context, o *history.Operation, send func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(ctx, c.config.MaxFaultDuration+answerTimeout)
	defer cancel()
	if o.ReadMode == "" || c.isPostgres() {
		o.ReadMode = history.ModeFresh
	}
	if c.connection != nil && c.connection.readMode != o.ReadMode {
		if c.connection.readMode = o.ReadMode; c.connection.runText(ctx, "SET domicile.read_mode = '"+o.ReadMode+"'") != nil {
			c.disconnect()
		}
	}
	if c.connection == nil {
		return false
	}
	o.Session, o.TokenBefore, o.Node, o.Region = c.session, c.token, c.connection.gateway.Name, c.region
	o.Start = c.ReadClock()
	err := send(ctx)
	o.End = c.ReadClock()
	recordOutcome(o, err)
	if o.Code == "40003" {
		// During a fault no node may be able to answer.
		_, _ = c.connection.recordStatus(ctx, o)
	}
	if !c.isPostgres() {
		if o.Token, err = c.connection.fetchToken(ctx); err == nil {
			c.token = o.Token
		} else if c.disconnect(); o.Outcome == history.Committed {
			// The last known token does not cover o, so the session cannot be continued.
			c.startSession()
		}
	}
	c.addOperation(o)
	return o.Outcome == history.Committed
}
