package transport

import (
	"cmp"
	"errors"
	"math"
	"net"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
)

// coalescingLimit is the size at which the write buffer is flushed, and from which a payload is
// written without being copied.
const coalescingLimit = 256 << 10

var errUnneeded = errors.New("the connection is idle, or the peer has dialed another")

// writeQueuedMessages writes each batch that accumulates during the previous write, until the
// connection ends.
func (c *connection) writeQueuedMessages() error {
	c.peer.outbound.Store(c)
	idleCheck := time.NewTicker(cmp.Or(c.peer.transport.config.IdleTimeout, defaultIdleTimeout))
	defer idleCheck.Stop()
	for isIdle := false; ; {
		isUnneeded := isIdle || c.peer.isDuplicate(c)
		if isUnneeded {
			c.peer.outbound.Store(nil)
		}
		if err := c.writeQueue(!isUnneeded); err != nil {
			return err
		} else if isUnneeded {
			return errUnneeded
		}
		select {
		case <-c.peer.wakeup:
		case <-idleCheck.C:
			isIdle = !c.wasUsed.Swap(false)
		case <-c.ended:
			return net.ErrClosed
		}
	}
}

// writeQueue completes the last direct write, and then writes the queued messages if takesMessages is set.
func (c *connection) writeQueue(takesMessages bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, err := c.socket.Write(nil); err != nil || !takesMessages {
		return err
	}
	batch, _ := c.peer.swapQueue(c.batch, math.MaxInt)
	return c.writeAndRecycle(batch)
}

// writeAndRecycle closes the socket after a failure, so that nothing follows an incomplete frame.
func (c *connection) writeAndRecycle(batch []message.Message) error {
	c.peer.sendMeter.StartTurn()
	err := c.writeBatch(batch)
	c.peer.sendMeter.EndTurn()
	if err != nil {
		c.peer.transport.droppedMessages.Add(uint64(len(batch)))
		c.closeSocket()
	}
	clear(batch)
	c.batch = batch
	return err
}

// writeBatch reads the routes and the cluster version after batch was taken, so they are as new as those that its senders knew.
func (c *connection) writeBatch(batch []message.Message) error {
	if routes := c.peer.transport.config.Directory.GetRoutes(); routes != c.sentRoutes {
		if !c.isCurrent(routes) {
			return ErrSuperseded
		}
		if c.sentRoutes = routes; len(routes.Placements) > 0 {
			batch = append([]message.Message{{Kind: message.Placements, Public: routes.Placements}}, batch...)
		}
	}
	for _, m := range c.announceVersion(batch) {
		c.peer.transport.sentCounts[m.Kind].Add(1)
		if err := c.writeMessage(m); err != nil {
			return err
		}
	}
	return c.flushBuffer()
}

func (c *connection) writeMessage(m message.Message) error {
	frame, rest := splitMessage(m)
	c.buffer = appendFrameHeader(c.buffer, frame)
	for _, part := range [...][]byte{frame.Public, frame.Personal} {
		if err := c.writePart(part); err != nil {
			return err
		}
	}
	if frame.Kind == message.Continued {
		return c.writeMessage(rest)
	}
	return nil
}

func (c *connection) writePart(part []byte) error {
	if len(c.buffer)+len(part) > coalescingLimit {
		if err := c.flushBuffer(); err != nil {
			return err
		}
	}
	if len(part) > coalescingLimit {
		return c.writeBytes(part)
	}
	c.buffer = append(c.buffer, part...)
	return nil
}

func (c *connection) flushBuffer() error {
	err := c.writeBytes(c.buffer)
	c.buffer = c.buffer[:0]
	return err
}

func (c *connection) writeBytes(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	c.peer.transport.writeCount.Add(1)
	c.wasUsed.Store(true)
	length, err := c.stream.Write(data)
	c.peer.transport.sentBytes.Add(uint64(length))
	if c.peer.isWideArea {
		c.peer.transport.wideAreaSentBytes.Add(uint64(length))
	}
	return err
}
