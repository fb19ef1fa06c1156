package feedreplica

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// Consumer applies each transaction of one slot to a Replica exactly once, across connections. It is not goroutine-safe.
type Consumer struct {
	Replica           *Replica
	Slot, Publication string
	// Canary is a text that no message may have. It is not empty.
	Canary string
	// IsConfirming makes the Consumer confirm what it has applied. Otherwise the next gateway must number those transactions again.
	IsConfirming bool
	// AppliedLSN is above the transactions that the Replica has.
	AppliedLSN       pglogrepl.LSN
	TransactionCount int
}

// Connect opens a replication connection to url.
func Connect(ctx context.Context, url string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["replication"] = "database"
	return pgconn.ConnectConfig(ctx, config)
}

// StreamUntil applies the slot's transactions until an error, or until isDone returns true, which it calls after each commit and keepalive. It
// then ends the stream, so that connection can run another command.
func (c *Consumer) StreamUntil(ctx context.Context, connection *pgconn.PgConn, isDone func() bool) error {
	options := pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names '" + c.Publication + "'"}}
	if err := pglogrepl.StartReplication(ctx, connection, c.Slot, c.AppliedLSN, options); err != nil {
		return err
	}
	relations := map[uint32]*pglogrepl.RelationMessage{}
	var transaction []pglogrepl.Message
	for {
		data, err := receiveCopyData(ctx, connection)
		if err != nil {
			return err
		} else if bytes.Contains(data, []byte(c.Canary)) {
			return fmt.Errorf("%w: a message has the personal value %q", ErrInconsistent, c.Canary)
		}
		if data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
			keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
			if err != nil {
				return fmt.Errorf("%w: %w", ErrInconsistent, err)
			}
			if c.AppliedLSN = max(c.AppliedLSN, keepalive.ServerWALEnd); c.sendStatus(ctx, connection) != nil || isDone() {
				break
			}
			continue
		}
		message, err := parseMessage(data[1:])
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInconsistent, err)
		}
		if transaction = append(transaction, message); message.Type() != pglogrepl.MessageTypeCommit {
			continue
		}
		if err := c.commitTransaction(relations, transaction); err != nil {
			return err
		} else if transaction = transaction[:0]; isDone() {
			break
		}
	}
	if err := c.sendStatus(ctx, connection); err != nil {
		return err
	}
	_, err := pglogrepl.SendStandbyCopyDone(ctx, connection)
	return err
}

func receiveCopyData(ctx context.Context, connection *pgconn.PgConn) ([]byte, error) {
	received, err := connection.ReceiveMessage(ctx)
	switch message := received.(type) {
	case *pgproto3.CopyData:
		return message.Data, nil
	case *pgproto3.ErrorResponse:
		return nil, pgconn.ErrorResponseToPgError(message)
	case nil:
		return nil, err
	}
	return nil, fmt.Errorf("%w: received %T, expected CopyData", ErrInconsistent, received)
}

func parseMessage(data []byte) (pglogrepl.Message, error) {
	record, err := pglogrepl.ParseXLogData(slices.Clone(data))
	if err != nil {
		return nil, err
	}
	return pglogrepl.Parse(record.WALData)
}

func (c *Consumer) commitTransaction(relations map[uint32]*pglogrepl.RelationMessage, messages []pglogrepl.Message) error {
	begin, _ := messages[0].(*pglogrepl.BeginMessage)
	commit := messages[len(messages)-1].(*pglogrepl.CommitMessage)
	if begin == nil || begin.FinalLSN != commit.CommitLSN || commit.CommitLSN < c.AppliedLSN {
		return fmt.Errorf("%w: the transaction %+v commits at %v, after %v was applied", ErrInconsistent, begin, commit.CommitLSN, c.AppliedLSN)
	}
	c.AppliedLSN = commit.TransactionEndLSN
	c.TransactionCount++
	return c.Replica.applyTransaction(relations, messages)
}

func (c *Consumer) sendStatus(ctx context.Context, connection *pgconn.PgConn) error {
	var status pglogrepl.StandbyStatusUpdate
	if c.IsConfirming {
		status.WALWritePosition = c.AppliedLSN
	}
	return pglogrepl.SendStandbyStatusUpdate(ctx, connection, status)
}
