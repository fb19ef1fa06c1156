package pgwire

import (
	"crypto/sha256"
	"fmt"

	"github.com/jackc/pgx/v5/pgproto3"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// After 0A000 or 26000 outside a block, some drivers prepare the statements again and resend them, unknown to the
// application. The failure has ended the idempotency key, and a resend has the same messages as an unrelated, identical
// write. The former must not run without the key, nor the latter with it. So the next write is refused if it equals the
// failed one, or if the server does not know the failed statement.

// maxDeallocatedCount bounds connection.deallocated.
const maxDeallocatedCount = 1024

type digest = [sha256.Size]byte

// callDigest identifies a statement and its arguments.
type callDigest struct{ text, parameterTypes, arguments digest }

// mayBeResentAs ignores the arguments if a new plan has changed their types, since a driver then encodes them differently.
func (d callDigest) mayBeResentAs(other callDigest) bool {
	return d.text == other.text && (d.parameterTypes != other.parameterTypes || d.arguments == other.arguments)
}

// resendableKey records that a key has ended with a transaction that a driver may resend.
type resendableKey struct {
	// callDigest identifies the transaction's first write. It is zero if that is unknown.
	callDigest callDigest
}

// statementSummary is what identifies the calls of a statement, without its text and plan.
type statementSummary struct {
	textDigest     digest
	parameterTypes []value.Type
	mayWrite       bool
}

// summarizeStatement returns the zero value unless s may write.
func summarizeStatement(s *statement) statementSummary {
	if !mayWrite(&s.Statement) {
		return statementSummary{}
	}
	encoded := fmt.Appendf(nil, "%q", s.Parsed.Text)
	for _, literal := range s.Parsed.Literals {
		encoded = fmt.Appendf(encoded, "%q", literal.Text)
	}
	return statementSummary{sha256.Sum256(encoded), s.getParameterTypes(), true}
}

// deallocateStatement removes an existing statement by SQL, so the driver may still bind name.
func (c *connection) deallocateStatement(name string) {
	if c.deallocated == nil || len(c.deallocated) >= maxDeallocatedCount {
		c.deallocated = map[digest]statementSummary{}
	}
	c.deallocated[sha256.Sum256([]byte(name))] = summarizeStatement(c.statements[name])
	c.setStatement(name, nil)
}

func (c *connection) findStatementSummary(name string) (summary statementSummary, isKnown bool) {
	if s := c.statements[name]; s != nil {
		return summarizeStatement(s), true
	}
	summary, isKnown = c.deallocated[sha256.Sum256([]byte(name))]
	return summary, isKnown
}

// noteUnboundWrite is called for the Bind of a write that has failed, or that an error has skipped.
func (c *connection) noteUnboundWrite(summary statementSummary, m *pgproto3.Bind) {
	if len(m.Parameters) != len(summary.parameterTypes) || checkFormats(m.ParameterFormatCodes, len(m.Parameters), "parameter") != nil {
		return
	}
	arguments := make([]value.Value, len(m.Parameters))
	if c.decodeArguments(arguments, m, summary.parameterTypes) != nil {
		return
	}
	if computed := c.computeCallDigest(summary, arguments); !c.isSkippingToSync {
		c.transaction.unboundWriteDigest = computed
	} else if c.resendableKey != nil && c.resendableKey.callDigest == (callDigest{}) {
		c.resendableKey.callDigest = computed
	}
}

// saveResendableKey precedes the abort of the transaction for err.
func (c *connection) saveResendableKey(err error) {
	t, key := &c.transaction, c.settings.onRollback[idempotencyKeyIndex]
	isResendable := gateway.IsChangedPlanError(err) || sqlerr.HasCode(err, sqlerr.InvalidSQLStatementName)
	switch {
	case key == "" || t.status != statusIdle || !isResendable:
		c.resendableKey = nil
	case t.firstWrite != nil:
		c.resendableKey = &resendableKey{c.computeCallDigest(summarizeStatement(t.firstWrite.statement), t.firstWrite.arguments)}
	default:
		c.resendableKey = &resendableKey{t.unboundWriteDigest}
	}
}

// trackResend precedes the execution of p. It returns 55000 if p may be a resend that has lost its key.
func (c *connection) trackResend(p *portal) error {
	if c.resendableKey != nil && c.resendableKey.callDigest == (callDigest{}) && !c.settings.hasIdempotencyKey() {
		// The unknown statement may have been a read, so the write for which the key was set can follow at any time.
		if mayWrite(&p.statement.Statement) {
			return newEndedKeyError()
		} else if changesIdempotencyKey(p.statement.Parsed) {
			c.resendableKey = nil
		}
		return nil
	}
	if s := p.statement; c.transaction.firstWrite == nil && s.Prepared != nil && mayWrite(&s.Statement) {
		if c.resendableKey != nil && !c.settings.hasIdempotencyKey() && c.resendableKey.callDigest.mayBeResentAs(c.computeCallDigest(summarizeStatement(s), p.arguments)) {
			return newEndedKeyError()
		}
		c.transaction.firstWrite, c.resendableKey = p, nil
	} else if c.resendableKey != nil && !mayPrecedeResend(p) {
		c.resendableKey = nil
	}
	return nil
}

func newEndedKeyError() error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "domicile.idempotency_key has ended with the error of an outdated or unknown prepared statement").
		WithHint("Set the key again, or repeat the write to run it without one.")
}

func changesIdempotencyKey(parsed *parser.Statement) bool {
	if node := parsed.Node.GetVariableSetStmt(); node != nil {
		return node.Kind == pg_query.VariableSetKind_VAR_RESET_ALL || getSettingIndex(node.Name) == idempotencyKeyIndex
	}
	return parsed.Node.GetDiscardStmt().GetTarget() == pg_query.DiscardMode_DISCARD_ALL
}

// mayPrecedeResend reports whether p may be a driver's own statement, such as a query for a new type, or one that
// preceded the write in the failed transaction.
func mayPrecedeResend(p *portal) bool {
	switch parsed := p.statement.Parsed; {
	case p.isSimpleQuery:
		return parsed.Kind == parser.Deallocate
	case parsed.Kind == parser.Set:
		return !changesIdempotencyKey(parsed)
	default:
		return parsed.Kind != parser.Discard && !mayWrite(&p.statement.Statement)
	}
}

func (c *connection) computeCallDigest(summary statementSummary, arguments []value.Value) callDigest {
	var encoded []byte
	for _, argument := range arguments {
		if encoded = append(encoded, ','); !argument.IsNull() {
			encoded = fmt.Appendf(encoded, "%q", argument.AppendText(nil, c.settings.effective.TimeZone))
		}
	}
	return callDigest{summary.textDigest, sha256.Sum256(fmt.Append(nil, summary.parameterTypes)), sha256.Sum256(encoded)}
}
