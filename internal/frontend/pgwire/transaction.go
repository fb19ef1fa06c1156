package pgwire

import (
	"maps"
	"time"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/changefeed"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// transactionStatus is the status that ReadyForQuery reports.
type transactionStatus uint8

const (
	// statusIdle is outside BEGIN and COMMIT, where each Query or Sync ends an implicit transaction.
	statusIdle transactionStatus = iota
	statusInBlock
	statusFailed
)

// copyCommitFactor times the duration of a block's COPY extends the timeout of its COMMIT, which runs the rows
// again, logs them and replays them.
const copyCommitFactor = 10

// transaction is the state of the current transaction. The zero value has run nothing.
type transaction struct {
	status transactionStatus
	// isInteractive is set once Session.Begin has been called. That happens only when results are
	// needed before the commit, so a block that arrives whole is a one-shot transaction too.
	isInteractive         bool
	isMultiStatementQuery bool
	// awaitsRelease is set in a failed block that the gateway has rolled back, and whose locks it may still be releasing.
	awaitsRelease bool
	// tableSync is set by USE_SNAPSHOT.
	tableSync *changefeed.TableSync
	// isSyncUnused is set until a query follows USE_SNAPSHOT. The client may have gone before it received the result.
	isSyncUnused bool
	// hasWrite is set once an interactive transaction has run a statement that may write.
	hasWrite bool
	// copyDuration is the time for which the gateway has run requests with a COPY.
	copyDuration time.Duration
	// skippedCopyRowCount counts the rows of the last COPY FROM that a trigger has skipped.
	skippedCopyRowCount int
	// hasCopyFrom describes the calls that have left the pipeline.
	hasCopyFrom bool
	// suspendedPortals holds portals until reportClosedPortals finds them closed.
	suspendedPortals []*portal
	// endsIdempotencyKey is set by a write that may not reach the gateway. hasFailedAsWritable is set while a
	// block that is not READ ONLY is failed: its client may have had a write still to send.
	endsIdempotencyKey, hasFailedAsWritable bool
	// failedWrite is the statement that has set endsIdempotencyKey, if it is known.
	failedWrite *parser.Statement
	// hasSkippedLaterWrite replaces endsIdempotencyKey for a write that follows a statement with mayEndKeyScope.
	hasSkippedLaterWrite bool
	// hasParsedScopeEnd is set from the Parse of a statement with mayEndKeyScope until the next execution. A driver may
	// prepare a whole batch first, so a write that is parsed meanwhile may have another key.
	hasParsedScopeEnd bool
	savepoints        []savepoint
	// savepointSerial counts the savepoints so far, released ones included.
	savepointSerial int
	// firstWrite is the first portal of the extended protocol that writes. unboundWriteDigest identifies a write whose Bind failed.
	firstWrite         *portal
	unboundWriteDigest callDigest
}

func (t *transaction) isBlock() bool { return t.status != statusIdle || t.isMultiStatementQuery }

func (c *connection) beginInteractive() {
	if !c.transaction.isInteractive {
		c.session.Begin()
		c.transaction.isInteractive = true
	}
}

// commitTransaction runs the queued calls and commits. If a call fails the transaction stays open, for
// the caller to abort, because the error precedes the COMMIT. If the commit isImplicit, the last statement
// completes only if it succeeds.
func (c *connection) commitTransaction(isImplicit bool) error {
	c.hasRunCommit = true
	isCommitError, err := c.runQueuedCalls(!isImplicit)
	if err != nil {
		if isCommitError || sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) {
			// The transaction has ended or may have committed, so it must not appear to await a ROLLBACK.
			c.rollBackTransaction()
		}
		return err
	}
	if c.transaction.hasWrite && c.output.hasSentToken {
		if c.rollBackTransaction(); isImplicit {
			c.output.retractCommandComplete()
		}
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "more than %d bytes of output lie between SHOW domicile.session_token and the commit", maxPipelineBytes).
			WithHint("Send SHOW after the commit.")
	}
	if c.transaction.isInteractive {
		if c.setTimeoutExemption(isImplicit && c.transaction.hasCopyFrom); c.settings.effective.StatementTimeout > 0 {
			c.settings.effective.StatementTimeout += copyCommitFactor * c.transaction.copyDuration
		}
		err = c.commitInteractive()
		c.setTimeoutExemption(false)
		if err != nil && isImplicit {
			c.output.retractCommandComplete()
		}
	}
	if err == nil {
		c.settings.commitChanges()
		c.holdCursors()
	} else {
		c.settings.discardChanges()
	}
	c.resetTransaction()
	return err
}

func (c *connection) rollBackTransaction() {
	if c.transaction.isInteractive {
		c.session.Rollback()
	}
	c.settings.discardChanges()
	c.resetTransaction()
}

func (c *connection) resetTransaction() {
	if t := &c.transaction; c.session.TakeIdempotencyKeyUse() || (t.endsIdempotencyKey || t.hasFailedAsWritable || t.hasSkippedLaterWrite) && c.settings.hasIdempotencyKey() {
		c.settings.clearIdempotencyKey()
	}
	c.output.updateTokens(c.session.GetToken())
	c.transaction, c.output.tokenOffsets, c.output.hasSentToken = transaction{}, nil, false
	maps.DeleteFunc(c.portals, func(_ string, p *portal) bool { return !p.isHeld })
	c.consumeArrivalMark()
}

// abortTransaction rolls back after an error. A transaction block then refuses statements until it ends,
// or returns to a savepoint.
func (c *connection) abortTransaction() {
	if c.transaction.status == statusInBlock {
		c.transaction.hasFailedAsWritable = !c.settings.effective.IsReadOnly
	}
	if len(c.transaction.savepoints) > 0 {
		c.transaction.status = statusFailed
		return
	}
	status, awaitsRelease := c.transaction.status, c.transaction.isInteractive || c.transaction.awaitsRelease
	if c.rollBackTransaction(); status != statusIdle {
		c.transaction.status, c.transaction.awaitsRelease = statusFailed, awaitsRelease
	}
}

// checkNotFailed returns 25P02 in a failed block, unless s is empty or ends the block.
func (c *connection) checkNotFailed(s *statement) error {
	if c.transaction.status != statusFailed || s.Parsed == nil || isCommitOrRollback(s.Parsed) {
		return c.checkSearchPath(s.Parsed)
	}
	return sqlerr.New(sqlerr.InFailedSQLTransaction, "current transaction is aborted, commands ignored until end of transaction block")
}

// isCommitOrRollback includes ROLLBACK TO.
func isCommitOrRollback(parsed *parser.Statement) bool {
	switch parsed.Node.GetTransactionStmt().GetKind() {
	case pg_query.TransactionStmtKind_TRANS_STMT_COMMIT, pg_query.TransactionStmtKind_TRANS_STMT_ROLLBACK, pg_query.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return true
	default:
		return false
	}
}

// runTransactionControl returns the command tag.
func (c *connection) runTransactionControl(node *pg_query.TransactionStmt) (string, error) {
	if node.Chain {
		return "", sqlerr.NewUnsupported("AND CHAIN")
	}
	switch node.Kind {
	case pg_query.TransactionStmtKind_TRANS_STMT_BEGIN:
		return "BEGIN", c.beginBlock(node.Options)
	case pg_query.TransactionStmtKind_TRANS_STMT_START:
		return "START TRANSACTION", c.beginBlock(node.Options)
	case pg_query.TransactionStmtKind_TRANS_STMT_COMMIT, pg_query.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		if c.transaction.status == statusIdle {
			c.sendNotice(sqlerr.New(sqlerr.NoActiveSQLTransaction, "there is no transaction in progress"))
		}
		if node.Kind == pg_query.TransactionStmtKind_TRANS_STMT_COMMIT && c.transaction.status != statusFailed {
			return "COMMIT", c.commitTransaction(false)
		}
		if c.transaction.awaitsRelease {
			c.session.Rollback()
		}
		c.rollBackTransaction()
		return "ROLLBACK", nil
	case pg_query.TransactionStmtKind_TRANS_STMT_SAVEPOINT, pg_query.TransactionStmtKind_TRANS_STMT_RELEASE,
		pg_query.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return c.runSavepointControl(node)
	default:
		return "", sqlerr.NewUnsupported("two-phase commit")
	}
}

// beginBlock turns the implicit transaction, with what it has already done, into a block.
func (c *connection) beginBlock(modes []*pg_query.Node) error {
	if c.transaction.status == statusInBlock {
		c.sendNotice(sqlerr.New(sqlerr.ActiveSQLTransaction, "there is already a transaction in progress"))
	}
	c.transaction.status = statusInBlock
	return c.setTransactionModes(modes, "", true)
}

// setTransactionModes assigns the settings that the grammar names after each mode, such as
// transaction_read_only, with namePrefix before each name.
func (c *connection) setTransactionModes(modes []*pg_query.Node, namePrefix string, isLocal bool) error {
	for _, mode := range modes {
		text, err := formatConstant(mode.GetDefElem().GetArg())
		if err == nil {
			err = c.assignSetting(assignment{namePrefix + mode.GetDefElem().GetDefname(), text}, isLocal)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
