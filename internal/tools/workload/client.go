package workload

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"
)

const (
	messageHeaderBytes = 5
	minReadBytes       = 16 << 10
)

// client is a connection that an eventLoop drives without blocking. pgx logs it in, and it then sends the bytes that pgx would.
type client struct {
	socket *detachableSocket
	// stream is socket, or TLS over it.
	stream       net.Conn
	pool         *pool
	gatewayIndex int
	isSpare      bool
	statements   map[string]*pgconn.StatementDescription
	// networkDelay is the lowest round-trip time to a gateway in another region than the driver's, and else 0.
	networkDelay time.Duration

	// operation is nil while the client is idle.
	operation  *operation
	sentAt     time.Time
	retryCount int64
	// retryAt is set during the backoff after a conflict.
	retryAt time.Time
	block   *transactionBlock
	// preparing is the statement whose description the client awaits, if any.
	preparing *pgconn.StatementDescription
	// partialReply holds the input so far of a reply that has not arrived at once.
	partialReply []byte
}

// openClient connects to url, runs setupSQL unless it is empty, and prepares statements.
func openClient(ctx context.Context, url, setupSQL string, statements []*statement) (*client, error) {
	login, err := openConnection(ctx, url, func(socket net.Conn) net.Conn { return &detachableSocket{Conn: socket} })
	if err != nil {
		return nil, err
	}
	defer login.close()
	if setupSQL != "" {
		if _, err := login.executeScript(setupSQL); err != nil {
			return nil, err
		}
	}
	for _, s := range statements {
		if _, err := login.prepare(s.sql); err != nil {
			return nil, fmt.Errorf("prepare %s: %w", s.name, err)
		}
	}
	if err := login.pg.SyncConn(ctx); err != nil {
		return nil, err
	}
	if !login.stopWatching() {
		return nil, context.Cause(ctx)
	}
	hijacked, err := login.pg.Hijack()
	if err != nil {
		return nil, err
	}
	socket := hijacked.Conn
	if secure, isSecure := socket.(*tls.Conn); isSecure {
		socket = secure.NetConn()
	}
	c := &client{socket: socket.(*detachableSocket), stream: hijacked.Conn, statements: login.statements}
	if err := c.socket.detach(); err != nil {
		return nil, errors.Join(err, c.socket.Close())
	}
	return c, nil
}

// measureNetworkDelay takes the kernel's lowest sample, so that no queueing counts as the network's.
func (c *client) measureNetworkDelay() error {
	info, err := unix.GetsockoptTCPInfo(c.socket.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err == nil {
		c.networkDelay = time.Duration(info.Min_rtt) * time.Microsecond
	}
	return err
}

func (c *client) close() {
	// The server rolls an open transaction back, so a failure loses nothing.
	message, _ := (&pgproto3.Terminate{}).Encode(nil)
	_, _ = c.stream.Write(message)
	_ = c.socket.Close()
}

// wireBuffers holds the request or the reply in progress. All clients of one eventLoop share it, so it stays in the processor's cache.
type wireBuffers struct {
	input, output []byte
	arguments     argumentBuffers
	dataRow       pgproto3.DataRow
	fields        [][]byte
	rows          []resultRow
}

// sendStatement sends Bind, Execute and Sync, with a Describe for a statement without result columns.
func (b *wireBuffers) sendStatement(c *client, description *pgconn.StatementDescription, arguments []any) error {
	parameters, err := b.arguments.encode(description, arguments)
	if err != nil {
		return err
	}
	bind := pgproto3.Bind{PreparedStatement: description.Name, ParameterFormatCodes: binaryFormat, Parameters: parameters, ResultFormatCodes: binaryFormat}
	if b.output, err = bind.Encode(b.output[:0]); err != nil {
		return err
	}
	if len(description.Fields) == 0 {
		return b.sendMessages(c, describePortalMessage, executeMessage)
	}
	return b.sendMessages(c, executeMessage)
}

func (b *wireBuffers) sendPreparation(c *client, sql string) error {
	c.preparing, b.output = &pgconn.StatementDescription{Name: formatStatementName(len(c.statements)), SQL: sql}, b.output[:0]
	return b.sendMessages(c, &pgproto3.Parse{Name: c.preparing.Name, Query: sql}, &pgproto3.Describe{ObjectType: 'S', Name: c.preparing.Name})
}

var describePortalMessage, executeMessage = &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}

// sendMessages writes b.output, messages and a Sync.
func (b *wireBuffers) sendMessages(c *client, messages ...pgproto3.FrontendMessage) (err error) {
	for _, message := range messages {
		if b.output, err = message.Encode(b.output); err != nil {
			return err
		}
	}
	if b.output, err = (&pgproto3.Sync{}).Encode(b.output); err == nil {
		_, err = c.stream.Write(b.output)
	}
	return err
}

// serverReply is the messages up to a ReadyForQuery.
type serverReply struct {
	result
	err error
	// transactionStatus is that of ReadyForQuery, or 0 if the connection has ended.
	transactionStatus byte
}

// receiveReply reads the input of c. The reply is valid until the next call.
func (b *wireBuffers) receiveReply(c *client) (reply serverReply, isComplete bool) {
	b.input, c.partialReply = append(b.input[:0], c.partialReply...), nil
	for !isComplete {
		b.input = slices.Grow(b.input, minReadBytes)
		length, err := c.stream.Read(b.input[len(b.input):cap(b.input)])
		switch b.input = b.input[:len(b.input)+length]; {
		case length > 0:
			reply, isComplete = b.decodeReply(c.preparing)
		case errors.Is(err, unix.EAGAIN):
			c.partialReply = slices.Clone(b.input)
			return reply, false
		default:
			return serverReply{err: err}, true
		}
	}
	return reply, true
}

// decodeReply decodes b.input. description, if not nil, receives the description of a statement.
func (b *wireBuffers) decodeReply(description *pgconn.StatementDescription) (reply serverReply, isComplete bool) {
	b.fields, b.rows = b.fields[:0], b.rows[:0]
	for input := b.input; len(input) >= messageHeaderBytes; {
		end := max(messageHeaderBytes, 1+int(binary.BigEndian.Uint32(input[1:])))
		if end > len(input) {
			break
		}
		var err error
		switch body := input[messageHeaderBytes:end]; {
		case input[0] == 'D':
			err = b.dataRow.Decode(body)
			b.fields = append(b.fields, b.dataRow.Values...)
			b.rows = append(b.rows, b.fields[len(b.fields)-len(b.dataRow.Values):])
		case input[0] == 'C':
			var message pgproto3.CommandComplete
			err = message.Decode(body)
			reply.affectedRows = pgconn.NewCommandTag(string(message.CommandTag)).RowsAffected()
		case input[0] == 'Z':
			var message pgproto3.ReadyForQuery
			if err = message.Decode(body); err == nil {
				reply.rows, reply.transactionStatus = b.rows, message.TxStatus
				return reply, true
			}
		case input[0] == 'E':
			var message pgproto3.ErrorResponse
			err = message.Decode(body)
			if reply.err = pgconn.ErrorResponseToPgError(&message); message.Severity == "FATAL" {
				err = reply.err
			}
		case input[0] == 't' && description != nil:
			var message pgproto3.ParameterDescription
			err = message.Decode(body)
			description.ParamOIDs = message.ParameterOIDs
		case input[0] == 'T' && description != nil:
			var message pgproto3.RowDescription
			err = message.Decode(body)
			description.Fields = make([]pgconn.FieldDescription, len(message.Fields))
		}
		if err != nil {
			return serverReply{err: err}, true
		}
		input = input[end:]
	}
	return reply, false
}
