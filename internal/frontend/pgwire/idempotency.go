package pgwire

import (
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// An idempotency key ends with the transaction that it was set for. Otherwise an unrelated write would claim it, and
// the resend would be refused as a duplicate. The gateway reports the writes that reach it. This file finds those
// that fail earlier, or that an error prevents.

// hasIdempotencyKey reports whether a key is set, or will be if the transaction ends.
func (s *settingStore) hasIdempotencyKey() bool {
	return s.current[idempotencyKeyIndex] != "" || s.onCommit[idempotencyKeyIndex] != "" || s.onRollback[idempotencyKeyIndex] != ""
}

// noteFailedStatement is called for a statement that has failed, or that an error has prevented from running.
func (c *connection) noteFailedStatement(s *gateway.Statement) {
	if t := &c.transaction; !t.endsIdempotencyKey && c.settings.hasIdempotencyKey() {
		if t.endsIdempotencyKey = mayWriteWithRoutines(s, c.session.IsReadOnlyRoutine); t.endsIdempotencyKey {
			t.failedWrite = s.Parsed
		}
	}
}

// noteFailedQuery is noteFailedStatement for each of statements. A write after one that ends the scope of the key may have
// another key or none, so it does not make the failed transaction a duplicate.
func (c *connection) noteFailedQuery(statements []*parser.Statement, isInKeyScope bool) {
	t := &c.transaction
	for _, parsed := range statements {
		s := &gateway.Statement{Parsed: parsed}
		if isInKeyScope = isInKeyScope && !mayEndKeyScope(parsed); isInKeyScope {
			c.noteFailedStatement(s)
		} else if !t.hasSkippedLaterWrite && c.settings.hasIdempotencyKey() {
			t.hasSkippedLaterWrite = mayWriteWithRoutines(s, c.session.IsReadOnlyRoutine)
		}
	}
}

// mayEndKeyScope reports whether the statements after parsed may have another transaction or another key.
func mayEndKeyScope(parsed *parser.Statement) bool {
	return isCommitOrRollback(parsed) || changesIdempotencyKey(parsed)
}

// noteFailedMessage is noteFailedStatement for the statement of a message of the extended protocol.
func (c *connection) noteFailedMessage(message pgproto3.FrontendMessage) {
	if !c.settings.hasIdempotencyKey() {
		return
	}
	switch m := message.(type) {
	case *pgproto3.Parse:
		parsed, err := c.parseQuery(m.Query)
		if c.noteFailedQuery(parsed, !c.transaction.hasParsedScopeEnd); err != nil {
			c.transaction.endsIdempotencyKey = true
		}
	case *pgproto3.Describe:
		if _, isKnown := c.findStatementSummary(m.Name); m.ObjectType == 'S' && !isKnown && !c.isSkippingToSync {
			c.transaction.endsIdempotencyKey = true
		}
	case *pgproto3.Bind:
		summary, isKnown := c.findStatementSummary(m.PreparedStatement)
		if summary.mayWrite && !c.transaction.endsIdempotencyKey {
			c.noteUnboundWrite(summary, m)
			if s := c.statements[m.PreparedStatement]; s != nil {
				c.transaction.failedWrite = s.Parsed
			}
		}
		// The Parse of an unknown statement has been noted if an error has skipped it.
		if summary.mayWrite || !isKnown && !c.isSkippingToSync {
			c.transaction.endsIdempotencyKey = true
		}
	}
}

// noteFailedCalls is noteFailedStatement for a pipeline that has failed.
func (c *connection) noteFailedCalls(calls []gateway.Call) {
	for _, call := range calls {
		c.noteFailedStatement(call.Statement)
	}
}

// convertDuplicateError returns the error of a duplicate instead of err if that is about the names of a write whose key
// is claimed. The original may have dropped or renamed what its resend uses.
func (c *connection) convertDuplicateError(err error) error {
	firstWrite := c.transaction.failedWrite
	if p := c.transaction.firstWrite; p != nil {
		firstWrite = p.statement.Parsed
	}
	if !c.transaction.endsIdempotencyKey || firstWrite == nil || c.settings.effective.IdempotencyKey == "" || !slices.Contains(undefinedNameCodes, sqlerr.Convert(err).Code) {
		return err
	}
	if claimError := c.session.CheckIdempotencyKey(firstWrite); claimError != nil && !sql.IsOtherRequestError(claimError) {
		return claimError
	}
	return err
}

// failedParse is a Parse that has failed with err while a claimed key was set. A driver may prepare a write before it sends the SET of
// that write's key, so the answer is duplicate only if a Bind of the statement follows directly.
type failedParse struct {
	name           string
	err, duplicate error
}

// answerFailedParse sends the error of c.failedParse, unless next, the message after it, does not decide which.
func (c *connection) answerFailedParse(next pgproto3.FrontendMessage) {
	if _, isDescribe := next.(*pgproto3.Describe); isDescribe {
		return
	}
	err := addErrorDetail(c.failedParse.err, "The domicile.idempotency_key that was set at this Parse has already committed.")
	if bind, isBind := next.(*pgproto3.Bind); isBind && bind.PreparedStatement == c.failedParse.name {
		err = c.failedParse.duplicate
	}
	c.failedParse = nil
	c.appendError("ERROR", sqlerr.Convert(err))
	c.output.flushBuffer()
}

var undefinedNameCodes = []sqlerr.Code{sqlerr.UndefinedTable, sqlerr.UndefinedColumn, sqlerr.UndefinedFunction}

func isAnalyzeOption(option *pg_query.Node) bool {
	return option.GetDefElem().GetDefname() == "analyze"
}

// mayWrite is false only if s is known not to write. Without a plan, a call of any routine may.
func mayWrite(s *gateway.Statement) bool {
	return mayWriteWithRoutines(s, func(_, _ string) bool { return false })
}

// mayWriteWithRoutines is mayWrite, except for the calls of the functions that isReadOnlyRoutine accepts.
func mayWriteWithRoutines(s *gateway.Statement, isReadOnlyRoutine func(schema, name string) bool) bool {
	switch {
	case s.Parsed == nil || s.Parsed.Kind == parser.Explain && !slices.ContainsFunc(s.Parsed.Node.GetExplainStmt().GetOptions(), isAnalyzeOption):
		return false
	case s.Prepared != nil:
		return s.Prepared.WritesHomed || s.Prepared.WritesGlobal
	}
	root, err := parser.ParseTree(s.Parsed.Text)
	writes := err != nil || s.Parsed.Kind == parser.DDL || root.GetCopyStmt().GetIsFrom()
	parser.Walk(root, func(message proto.Message) bool {
		switch node := message.(type) {
		case *pg_query.InsertStmt, *pg_query.UpdateStmt, *pg_query.DeleteStmt, *pg_query.MergeStmt, *pg_query.CallStmt, *pg_query.DoStmt:
			writes = true
		case *pg_query.FuncCall:
			schema, name := "", node.Funcname[len(node.Funcname)-1].GetString_().GetSval()
			if len(node.Funcname) > 1 {
				schema = node.Funcname[len(node.Funcname)-2].GetString_().GetSval()
			}
			isBuiltin := (schema == "" || schema == "pg_catalog") && (builtin.IsFunction(name) || builtin.IsAggregate(name))
			writes = writes || !isBuiltin && !isReadOnlyRoutine(schema, name)
		}
		return !writes
	})
	return writes
}
