package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
)

var errConnectionLost = errors.New("the node crashed")

// SQLSummary counts the transactions of SQL sessions by what was checked.
type SQLSummary struct {
	CommitCount, InteractiveCommitCount, ResolvedCount, RetriedCount int
	// StatusCount counts the final answers of domicile.transaction_status.
	StatusCount int
	ErrorCounts map[sqlerr.Code]int
}

func (t *sqlTransaction) isOutcomeUnknown() bool {
	return errors.Is(t.err, errConnectionLost) || sqlerr.HasCode(t.err, sqlerr.StatementCompletionUnknown)
}

// getDataErrorCode returns the SQLSTATE of t if serial execution must give it too, and "" for success or an error that faults may cause.
func (t *sqlTransaction) getDataErrorCode() sqlerr.Code {
	if t.err == nil || t.isOutcomeUnknown() || sql.IsDuplicateTransaction(t.err) {
		return ""
	}
	transient := []sqlerr.Code{sqlerr.HomeUnavailable, sqlerr.LockNotAvailable, sqlerr.QueryCanceled, sqlerr.CannotConnectNow}
	if t.isInteractive {
		// A node that restarts keeps only the newest versions.
		transient = append(transient, sqlerr.SerializationFailure, sqlerr.SnapshotTooOld)
	}
	if t.mode == gateway.ReadStale {
		transient = append(transient, sqlerr.UndefinedTable, sqlerr.SnapshotTooOld)
	}
	if code := sqlerr.Convert(t.err).Code; !slices.Contains(transient, code) {
		return code
	}
	return ""
}

// sqlChecker compares what the sessions returned with their statements, run alone on the serial state.
type sqlChecker struct {
	*simulation
	serial *serialState
	// keyHolders holds the transaction that committed with each idempotency key.
	keyHolders map[string]*sqlTransaction
}

func (s *simulation) checkSQLTransactions(serial *serialState) error {
	c := sqlChecker{s, serial, map[string]*sqlTransaction{}}
	s.summary.SQL.ErrorCounts = map[sqlerr.Code]int{}
	for _, t := range s.sqlTransactions {
		if t.idempotencyKey != "" && len(c.listCommits(t)) > 0 {
			if c.keyHolders[t.idempotencyKey] != nil {
				return fmt.Errorf("%v it is the second commit with idempotency key %s", t, t.idempotencyKey)
			}
			c.keyHolders[t.idempotencyKey] = t
		}
	}
	erasedAt := s.findErasureTimes(serial)
	for _, t := range s.sqlTransactions {
		if err := cmp.Or(checkErasures(t, erasedAt), c.checkTransaction(t)); err != nil {
			return fmt.Errorf("%v %w", t, err)
		}
		if failure, isSQLError := errors.AsType[*sqlerr.Error](t.err); isSQLError {
			s.summary.SQL.ErrorCounts[failure.Code]++
		}
	}
	return nil
}

func (c sqlChecker) listCommits(t *sqlTransaction) []*txn.Record {
	return slices.DeleteFunc(slices.Clone(t.records), func(record *txn.Record) bool { return c.serial.outcomes[record.ID].Status != shard.StatusCommitted })
}

func (c sqlChecker) checkTransaction(t *sqlTransaction) error {
	commitCount := len(c.listCommits(t))
	switch {
	case commitCount > 1:
		return fmt.Errorf("%d of its attempts committed", commitCount)
	case !t.isFinished || errors.Is(t.err, errConnectionLost):
		return nil
	case t.endToken.Less(t.startToken):
		return errors.New("the session token decreased")
	case t.statusOf != nil:
		return c.checkStatus(t)
	case t.err != nil && !t.isOutcomeUnknown() && commitCount > 0:
		return errors.New("it committed, but its error says that it did not")
	case t.err == nil && len(t.records) > 0 && commitCount == 0:
		return errors.New("it was acknowledged, but no attempt committed")
	case sql.IsOtherRequestError(t.err):
		return errors.New("it is a resend, but was refused as a different request")
	case sql.IsDuplicateTransaction(t.err) && c.keyHolders[t.idempotencyKey] == nil:
		return errors.New("it was refused as a duplicate, but nothing committed with its key")
	case t.createsSchema:
		return nil
	}
	var err error
	if t.isInteractive || len(t.records) == 0 {
		err = c.checkSnapshot(t)
	}
	if err == nil && len(t.records) > 0 && (t.err == nil || t.getDataErrorCode() != "") {
		err = c.checkWrite(t, t.records[len(t.records)-1])
	}
	return err
}

func (c sqlChecker) checkStatus(question *sqlTransaction) error {
	if question.err != nil || question.responses[0].fields[1] == "pending" {
		return nil
	}
	c.summary.SQL.StatusCount++
	status, commits := question.responses[0].fields[1], c.listCommits(question.statusOf)
	if (status == "committed") != (len(commits) > 0) {
		return fmt.Errorf("the status is %s, and %d attempts committed", status, len(commits))
	}
	if len(commits) > 0 && question.endToken.Less(c.serial.outcomes[commits[0].ID].Position) {
		return errors.New("the token does not cover the committed transaction")
	}
	return nil
}

// checkSnapshot needs no access to the position that the gateway chose. The token afterwards is the higher of the earlier
// token and the newest version examined, so the results hold at every position from that token up to the snapshot. In
// mode fresh, that range reaches what the region had acknowledged.
func (c sqlChecker) checkSnapshot(t *sqlTransaction) error {
	if len(t.responses) == 0 && t.getDataErrorCode() == "" {
		return nil
	}
	c.summary.ReadCount++
	if sql.IsDuplicateTransaction(t.err) && !t.isInteractive {
		t.readToken = c.findReadToken(t)
	}
	c.serial.readHomes = 0
	if _, err := c.compareResults(t, includeGlobalWrites(t.readToken)); err != nil || t.mode != gateway.ReadFresh {
		return err
	}
	floor := t.readToken
	for home, position := range t.acknowledged {
		if c.serial.readHomes.With(t.node.region).Contains(home) {
			floor = txn.MaxPosition(floor, position)
		}
	}
	if floor == t.readToken {
		return nil
	}
	if _, err := c.compareResults(t, includeGlobalWrites(floor)); err != nil {
		return fmt.Errorf("a fresh read misses an acknowledged write: %w", err)
	}
	return nil
}

// findReadToken returns the highest position between the tokens of t at which its results hold, or else its first token. t has returned
// results and failed as a duplicate in one request, so the check of its idempotency key may have raised the last token above their snapshot.
func (c sqlChecker) findReadToken(t *sqlTransaction) txn.Position {
	positions := []txn.Position{t.endToken}
	for _, outcome := range c.serial.outcomes {
		if t.startToken.Less(outcome.Position) && outcome.Position.Less(t.endToken) {
			positions = append(positions, outcome.Position)
		}
	}
	slices.SortFunc(positions, txn.Position.Compare)
	for _, position := range slices.Backward(positions) {
		if _, err := c.compareResults(t, includeGlobalWrites(position)); err == nil {
			return position
		}
	}
	return t.startToken
}

// includeGlobalWrites raises position above the global records of its era, which every snapshot in that era includes.
func includeGlobalWrites(position txn.Position) txn.Position {
	return txn.MaxPosition(position, txn.Position{Era: position.Era, TieBreak: math.MaxUint64})
}

// checkWrite requires that the client saw, and that record wrote, what the statements give at the position of record.
func (c sqlChecker) checkWrite(t *sqlTransaction, record *txn.Record) error {
	position := c.serial.outcomes[record.ID].Position
	if !t.startToken.Less(position) || t.endToken != position {
		return fmt.Errorf("its tokens do not match its position %v", position)
	}
	expected, err := c.compareResults(t, position.GetPredecessor())
	if err != nil || t.err != nil {
		return err
	}
	c.countCommit(t, record)
	c.serial.position = position
	expected.VisitWrites(func(write workspace.Write) {
		actualText, expectedText := formatRow(c.serial.getRow(write.Key), c.serial.Resolve), formatRow(write.Row, expected.Resolve)
		// System rows hold the time of the transaction.
		if write.Key.GetRelation() >= txn.FirstUserRelationID && actualText != expectedText {
			err = fmt.Errorf("its record leaves %s at key %x, and its statements write %s", actualText, write.Key, expectedText)
		}
	})
	return err
}

// formatRow replaces each reference in stored by its value, since a retry may give the same value another reference.
func formatRow(stored row.Row, resolve func(txn.Reference) ([]byte, bool)) string {
	var fields [][]byte
	for len(stored) > 0 {
		var field row.Field
		encoded := stored[:stored.MeasureField()]
		stored = stored.DecodeNext(&field)
		if field.Tag == row.TagReference {
			encoded, _ = resolve(field.Reference)
		}
		fields = append(fields, encoded)
	}
	return fmt.Sprintf("%q", fields)
}

func (c sqlChecker) countCommit(t *sqlTransaction, record *txn.Record) {
	summary := &c.summary.SQL
	summary.CommitCount++
	if t.isInteractive {
		summary.InteractiveCommitCount++
	}
	if c.observer.records[record.ID].record.IsResolved {
		summary.ResolvedCount++
	}
	if len(t.records) > 1 {
		summary.RetriedCount++
	}
}

// mayWithholdResponses reports whether t, which failed at position, may omit all responses before its error. That requires
// a sequenced transaction, and a later erasure of one of the values that those responses would have returned.
func (c sqlChecker) mayWithholdResponses(t *sqlTransaction, returned map[txn.Reference]bool, position txn.Position) bool {
	return len(t.responses) == 0 && !t.isInteractive && len(t.records) > 0 && c.serial.isAnyErasedAbove(returned, position)
}

// compareResults runs the calls of t on the serial state at position, and returns their writes.
func (c sqlChecker) compareResults(t *sqlTransaction, position txn.Position) (*workspace.Recorder, error) {
	// A token may precede the schema, since key-value programs write rows before it exists.
	c.serial.position = txn.MaxPosition(position, c.serial.schemaPosition)
	readHomes := c.serial.readHomes
	catalog := c.loadCatalog(c.serial)
	c.serial.position, c.serial.readHomes = position, readHomes
	// No gateway has this owner.
	referenceOwner := txn.ID{Serial: 1}
	store := workspace.NewRecorder(c.serial, t.node.region, referenceOwner)
	alone := c.engine.NewTransaction(sql.Environment{Home: t.node.region, ReferenceOwner: referenceOwner})
	returned := map[txn.Reference]bool{}
	resolve := func(reference txn.Reference) ([]byte, bool) {
		returned[reference] = true
		return store.Resolve(reference)
	}
	run := func(call sqlCall) ([]string, error) {
		prepared, err := c.engine.Prepare(catalog, call.statement, nil)
		if err != nil {
			return nil, err
		}
		bound, err := alone.Bind(prepared, slices.Clone(call.arguments))
		if err != nil {
			return nil, err
		}
		result, err := alone.Run(catalog, store, bound, sql.Reconnaissance)
		if err == nil {
			err = alone.Reveal(result, resolve)
		}
		if err != nil {
			return nil, err
		}
		return formatResult(result), nil
	}
	code := t.getDataErrorCode()
	for i, call := range t.calls {
		if i == len(t.responses) && code == "" {
			break
		}
		expected, err := run(call)
		if i >= len(t.responses) && err != nil && sqlerr.Convert(err).Code == code {
			if i > len(t.responses) && !c.mayWithholdResponses(t, returned, position) {
				return nil, fmt.Errorf("it has %d responses, and serial execution at %v fails at call %d", len(t.responses), position, i)
			}
			return store, nil
		}
		if err != nil || i < len(t.responses) && !slices.Equal(t.responses[i].fields, expected) {
			return nil, fmt.Errorf("the responses are %v, and serial execution of call %d at %v gives %v, error %v", t.responses, i, position, expected, fmt.Sprint(err))
		}
	}
	if code != "" || t.err == nil && len(t.responses) != len(t.calls) {
		return nil, fmt.Errorf("it has %d responses, and serial execution at %v has no error", len(t.responses), position)
	}
	return store, nil
}
