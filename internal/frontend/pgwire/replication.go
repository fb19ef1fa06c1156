package pgwire

import (
	"context"
	"encoding/binary"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/changefeed"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	keepaliveInterval  = time.Second
	statusPollInterval = 50 * time.Millisecond
)

// setReplicationMode handles the startup parameter "replication".
func (c *connection) setReplicationMode(mode string) error {
	if normalized, err := normalizeBool(mode); err == nil && normalized == "off" {
		return nil
	}
	if c.isReplication = strings.EqualFold(mode, "database") && c.server.Feeds != nil && c.task != nil; !c.isReplication {
		return sqlerr.NewUnsupported("the replication protocol").WithHint("Logical replication needs replication=database.")
	}
	return nil
}

// runReplicationCommand returns false if text is SQL.
func (c *connection) runReplicationCommand(text string) (isCommand bool, _ error) {
	c.transaction.isSyncUnused = false
	command, err := changefeed.ParseCommand(text)
	if command.Name == "" || err != nil {
		return err != nil, err
	}
	if err := c.server.Feeds.Authorize(c.settings.effective.Role); err != nil {
		return true, err
	}
	if !command.UsesSnapshot && (c.transaction.status != statusIdle || c.transaction.isInteractive || len(c.pipeline.entries) > 0) {
		return true, sqlerr.New(sqlerr.ActiveSQLTransaction, "%s cannot run inside a transaction", command.Name)
	}
	switch ctx, feeds := context.Background(), c.server.Feeds; command.Name {
	case changefeed.IdentifySystem:
		c.appendTextResult([]string{"systemid", "timeline", "xlogpos", "dbname"},
			strconv.Itoa(int(feeds.Home)+1), "1", value.ConvertToLSN(feeds.Gateway.ReadClock()).String(), "domicile")
	case changefeed.CreateSlot:
		var start catalog.RestartPoint
		if start, err = c.createSlot(&command, feeds.Gateway.NewEffectWriter()); err == nil {
			var snapshotName string
			if command.ExportsSnapshot {
				snapshotName = start.Position.String()
			}
			c.appendTextResult([]string{"slot_name", "consistent_point", "snapshot_name", "output_plugin"}, command.SlotName, start.LSN.String(), snapshotName, changefeed.PluginName)
		}
	case changefeed.DropSlot:
		writer := feeds.Gateway.NewEffectWriter()
		for err = feeds.DropSlot(ctx, writer, command.SlotName, true); command.Waits && sqlerr.HasCode(err, sqlerr.ObjectInUse); err = feeds.DropSlot(ctx, writer, command.SlotName, true) {
			if c.parkUntilWake(statusPollInterval); c.isCancelRequested.Load() {
				return true, newCanceledError()
			}
		}
	default:
		err = c.streamChanges(ctx, command.Options)
	}
	if err == nil {
		c.output.appendCommandComplete(command.Name)
	}
	return true, err
}

func newCanceledError() error {
	return sqlerr.New(sqlerr.QueryCanceled, "canceling statement due to user request")
}

func (c *connection) createSlot(command *changefeed.Command, writer gateway.EffectWriter) (catalog.RestartPoint, error) {
	if command.UsesSnapshot {
		return c.createSyncSlot(command)
	}
	return c.server.Feeds.CreateSlot(context.Background(), writer, command.SlotName, c.getSlotSession(command), command.ExportsSnapshot)
}

// getSlotSession returns 0 unless command creates a temporary slot.
func (c *connection) getSlotSession(command *changefeed.Command) changefeed.SessionID {
	if !command.IsTemporary {
		return 0
	} else if c.slotSession == 0 {
		c.slotSession = c.server.Feeds.RegisterSession()
	}
	return c.slotSession
}

func (c *connection) dropTemporarySlots() {
	if c.transaction.isSyncUnused {
		c.transaction.tableSync.AbandonSlot(context.Background())
	}
	if c.slotSession != 0 {
		c.server.Feeds.EndSession(context.Background(), c.slotSession)
	}
}

// runSlotFunction runs pgcatalog.CreateSlotFunction, DropSlotFunction or ListSlotsFunction, whose caller has checked the privilege.
func (c *connection) runSlotFunction(call *eval.GatewayCall, writer gateway.EffectWriter) (value.Value, error) {
	if c.server.Feeds == nil {
		return value.Null, sqlerr.NewUnsupported("%s on this server", call.Function)
	} else if call.Function == pgcatalog.ListSlotsFunction {
		encoded, err := c.server.Feeds.EncodeStates(context.Background())
		return value.NewBytea(encoded), err
	}
	name := call.Arguments[0].GetText()
	if call.Function == pgcatalog.DropSlotFunction {
		return value.NewVoid(), c.server.Feeds.DropSlot(context.Background(), writer, name, false)
	} else if err := changefeed.CheckPlugin(call.Arguments[1].GetText()); err != nil {
		return value.Null, err
	}
	start, err := c.createSlot(&changefeed.Command{Options: changefeed.Options{SlotName: name}, IsTemporary: len(call.Arguments) > 2 && call.Arguments[2].GetBool()}, writer)
	return value.NewUnsigned(value.PgLSN, uint64(start.LSN)), err
}

// appendTextResult appends a result of one row, in which an empty text is NULL.
func (c *connection) appendTextResult(names []string, texts ...string) {
	var columns []sql.Column
	var fields []value.Value
	for i, name := range names {
		columns, fields = append(columns, sql.Column{Name: name, Type: value.NewType(value.Text)}), append(fields, value.Null)
		if texts[i] != "" {
			fields[i] = value.NewText(texts[i])
		}
	}
	c.output.appendRowDescription(columns, nil)
	c.output.appendRow(typeDataRow, fields, columns, nil, time.UTC)
}

func (c *connection) streamChanges(ctx context.Context, options changefeed.Options) error {
	options.Principal = c.settings.effective.Role
	stream, err := c.server.Feeds.OpenStream(ctx, options, c.task.Wake)
	if err != nil {
		return err
	}
	c.output.appendMessage(&pgproto3.CopyBothResponse{})
	err = c.relayStream(stream)
	if closeErr := stream.Close(ctx); err == nil {
		err = closeErr
	}
	if err == nil {
		c.output.appendEmptyMessage(typeCopyDone)
		c.output.appendCommandComplete("COPY 0")
	}
	return err
}

// relayStream returns nil once stream has failed, or the client has sent CopyDone.
func (c *connection) relayStream(stream *changefeed.Stream) error {
	// A client that has stopped reading may still send status updates.
	c.polled.SetNonBlockingWrite(true)
	defer c.polled.SetNonBlockingWrite(false)
	var nextLSN value.LSN
	for keepaliveAt := time.Now(); !c.output.hasFailed; {
		if time.Since(keepaliveAt) >= keepaliveInterval && !c.polled.HasUnwritten() {
			c.output.buffer, keepaliveAt = append(c.output.buffer, stream.BuildKeepalive(nextLSN)...), time.Now()
		}
		c.output.flushBuffer()
		if isDone, err := c.receiveStatusUpdates(stream); isDone || err != nil {
			return err
		} else if c.polled.HasUnwritten() {
			// No error can reach a client that does not read, so the connection ends without one.
			c.flushUnwritten(stream)
			c.output.hasFailed = c.output.hasFailed || stream.HasClientTimedOut()
			continue
		}
		select {
		case fragment, isOpen := <-stream.Output:
			if !isOpen {
				return nil
			}
			c.output.buffer, nextLSN = append(c.output.buffer, fragment.Messages...), fragment.NextLSN
			stream.ReleaseFragment(fragment)
			c.task.Yield()
		default:
			c.parkUntilWake(statusPollInterval)
		}
	}
	return nil
}

// flushUnwritten waits at most statusPollInterval for space in the socket's buffer.
func (c *connection) flushUnwritten(stream *changefeed.Stream) {
	defer time.AfterFunc(statusPollInterval, c.task.Wake).Stop()
	writtenLength, err := c.polled.FlushOrPark()
	if c.output.hasFailed = c.output.hasFailed || err != nil; writtenLength > 0 {
		stream.NoteClientRead()
	}
}

// parkUntilWake suspends the connection's task for at most timeout.
func (c *connection) parkUntilWake(timeout time.Duration) {
	defer time.AfterFunc(timeout, c.task.Wake).Stop()
	c.task.Park()
}

// receiveStatusUpdates handles the messages that have arrived, without waiting for more.
func (c *connection) receiveStatusUpdates(stream *changefeed.Stream) (isDone bool, _ error) {
	const statusUpdateLength, flushedLSNOffset = 34, 9
	c.input.isFlushPending = true
	defer func() { c.input.isFlushPending = false }()
	for !c.isCancelRequested.Load() {
		message, err := c.receiveMessage()
		if errors.Is(err, errFlushDue) {
			return false, nil
		}
		if _, isDone = message.(*pgproto3.CopyDone); isDone || err != nil {
			return true, err
		}
		update, isCopyData := message.(*pgproto3.CopyData)
		if !isCopyData || len(update.Data) != statusUpdateLength || update.Data[0] != 'r' {
			return true, newFatalError(sqlerr.ProtocolViolation, "expected a standby status update or CopyDone during replication")
		}
		stream.ConfirmLSN(value.LSN(binary.BigEndian.Uint64(update.Data[flushedLSNOffset:])))
	}
	return true, newCanceledError()
}

// importSnapshot implements SET TRANSACTION SNAPSHOT. A snapshot's name is its position.
func (c *connection) importSnapshot(name string) error {
	position, isToken := txn.ParseToken(name)
	importer, canImport := c.session.(gateway.SnapshotImporter)
	switch {
	case !canImport || !isToken || c.server.Feeds == nil:
		return sqlerr.NewUnsupported("importing a snapshot other than that of %s", changefeed.CreateSlot)
	case !c.transaction.isBlock() || c.transaction.isInteractive || len(c.pipeline.calls) > 0:
		return sqlerr.New(sqlerr.ActiveSQLTransaction, "SET TRANSACTION SNAPSHOT must be called in a transaction block, before any query")
	}
	if err := c.server.Feeds.Authorize(c.settings.effective.Role); err != nil {
		return err
	}
	if err := c.session.AdvanceToken(position); err != nil {
		return err
	}
	c.beginInteractive()
	importer.ImportSnapshot(position)
	return nil
}
