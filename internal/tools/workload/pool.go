package workload

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/prefetch"
)

const (
	// queueTimeout is how long an operation may wait for a connection before it is dropped.
	queueTimeout   = 10 * time.Second
	reconnectDelay = 250 * time.Millisecond
	// maxDialsPerGateway bounds the connections that one pool adds at a time, so that a gateway that hangs delays no other.
	maxDialsPerGateway = 4
	maxInitialDials    = 16
)

// pool holds one eventLoop's connections for one class at one region. Classes do not share connections, so a slow class
// cannot delay a fast one, and a session token that covers foreign rows cannot make a local read wait.
type pool struct {
	loop        *eventLoop
	regionIndex int
	class       class
	// gatewayIndexes has the indexes in Region.GatewayURLs of the pool's gateways. Every other gatewayIndex here is an index in it.
	gatewayIndexes []int
	// ownerPools is nil unless the class is routed. It is then parallel to regionRoutes.ownerSets.
	ownerPools []*pool
	// size includes the connections that are being opened. It grows to maxSize.
	size, maxSize             int
	connectedCount, busyCount int
	// regularCount is the part of the first size that is used in turn. The rest starts as spares.
	regularCount int
	// idle is in the order of the last use, so all gateways get equal shares while they are equally fast.
	idle []*client
	// spares is a stack of the idle connections beyond regularCount. They are used last, so that a stall leaves the server no more connections to cycle through.
	spares []*client
	queue  []*operation
	// descriptions holds the statements that every connection prepares under the same names.
	descriptions map[string]*pgconn.StatementDescription
	// growthCount counts the connections that are being added, and growthCounts divides it by gateway.
	growthCount  int
	growthCounts []int
	nextGateway  int
}

// dialResult is the end of an attempt to open a connection during the run.
type dialResult struct {
	pool         *pool
	gatewayIndex int
	isGrowth     bool
	// client is nil after a failure.
	client *client
}

// openClient may be called on any goroutine.
func (p *pool) openClient(ctx context.Context, gatewayIndex int) (*client, error) {
	target, offered := p.loop.target, p.loop.traffic
	setupSQL := ""
	if target.IsPostgres {
		setupSQL = "SET default_transaction_isolation = '" + target.Isolation + "'"
	} else if offered.token != "" {
		setupSQL = formatSetToken(offered.token)
	}
	c, err := openClient(ctx, target.Regions[p.regionIndex].GatewayURLs[p.gatewayIndexes[gatewayIndex]], setupSQL, offered.statements[p.class])
	if err != nil {
		return nil, err
	}
	if c.pool, c.gatewayIndex = p, gatewayIndex; !target.isDriven(p.regionIndex) {
		if err := c.measureNetworkDelay(); err != nil {
			c.close()
			return nil, err
		}
	}
	return c, nil
}

// openInitialClients returns nil for each connection to a gateway that is down, unless all are.
func (p *pool) openInitialClients(ctx context.Context) ([]*client, error) {
	clients, failures := make([]*client, p.size), make([]error, p.size)
	var group errgroup.Group
	group.SetLimit(maxInitialDials)
	for i := range clients {
		group.Go(func() error {
			if clients[i], failures[i] = p.openClient(ctx, i%len(p.growthCounts)); classifyError(failures[i]) == statusFailed {
				return failures[i]
			}
			if clients[i] != nil {
				clients[i].isSpare = i >= p.regularCount
			}
			return nil
		})
	}
	regionName := p.loop.target.Regions[p.regionIndex].Name
	if err := group.Wait(); err != nil {
		return clients, fmt.Errorf("region %s: %w", regionName, err)
	}
	switch failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) {
	case 0:
	case p.size:
		return clients, fmt.Errorf("region %s: %w", regionName, failures[0])
	default:
		p.loop.target.printProgress("run: %d of %d connections to region %s failed, and will be retried: %v", len(failures), p.size, regionName, failures[0])
	}
	return clients, nil
}

// addClient makes c idle. If c is nil, its connection is opened in the background.
func (p *pool) addClient(ctx context.Context, c *client, gatewayIndex int) {
	if c == nil {
		p.startDial(ctx, gatewayIndex, false)
		return
	}
	if p.descriptions == nil {
		p.descriptions = maps.Clone(c.statements)
	}
	p.connectedCount++
	p.loop.clients[int32(c.socket.descriptor)] = c
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(c.socket.descriptor)}
	if unix.EpollCtl(p.loop.epollSet, unix.EPOLL_CTL_ADD, c.socket.descriptor, &event) != nil {
		p.replaceClient(ctx, c)
		return
	}
	p.releaseClient(c)
}

func (p *pool) releaseClient(c *client) {
	if c.isSpare {
		p.spares = append(p.spares, c)
	} else {
		p.idle = append(p.idle, c)
	}
}

// takeClient requires an idle connection.
func (p *pool) takeClient() *client {
	if len(p.idle) == 0 {
		c := p.spares[len(p.spares)-1]
		p.spares = p.spares[:len(p.spares)-1]
		return c
	}
	// An idle connection has left the processor's cache.
	if len(p.idle) > 2 {
		prefetch.GetObjectRange(p.idle[1].socket).Prefetch()
		prefetch.GetObjectRange(p.idle[2]).Prefetch()
	}
	return popFirst(&p.idle)
}

// replaceClient closes c, which is not idle. The region's other gateways take its load until it has reconnected.
func (p *pool) replaceClient(ctx context.Context, c *client) {
	p.connectedCount--
	delete(p.loop.clients, int32(c.socket.descriptor))
	c.close()
	if c.isSpare {
		p.size--
	} else {
		p.startDial(ctx, c.gatewayIndex, false)
	}
}

// startDial makes one attempt if isGrowth, and else repeats it until ctx ends.
func (p *pool) startDial(ctx context.Context, gatewayIndex int, isGrowth bool) {
	p.loop.dialers.Go(func() {
		c, err := p.openClient(ctx, gatewayIndex)
		for err != nil && clock.SleepUnlessDone(ctx, reconnectDelay+rand.N(reconnectDelay)) && !isGrowth {
			c, err = p.openClient(ctx, gatewayIndex)
		}
		// The channel has room for every connection.
		p.loop.dialResults <- dialResult{p, gatewayIndex, isGrowth, c}
	})
}

func (p *pool) finishDial(ctx context.Context, dial dialResult) {
	if dial.isGrowth {
		p.growthCount--
		p.growthCounts[dial.gatewayIndex]--
	}
	if dial.client == nil {
		p.size--
		return
	}
	dial.client.isSpare = dial.isGrowth
	p.addClient(ctx, dial.client, dial.gatewayIndex)
}

// grow adds connections once three quarters are busy, so that they are open before an operation has to wait.
func (p *pool) grow(ctx context.Context) {
	for range p.growthCounts {
		if p.size >= p.maxSize || 4*(p.busyCount+len(p.queue)) <= 3*(p.connectedCount+p.growthCount) {
			return
		}
		if p.nextGateway = (p.nextGateway + 1) % len(p.growthCounts); p.growthCounts[p.nextGateway] < maxDialsPerGateway {
			p.size++
			p.growthCount++
			p.growthCounts[p.nextGateway]++
			p.startDial(ctx, p.nextGateway, true)
		}
	}
}

// popFirst clears the vacated element, so that the array does not retain it.
func popFirst[T any](queue *[]*T) *T {
	first := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return first
}
