package pgwire

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

const (
	maxSavepointCount = 16384

	invalidSavepoint sqlerr.Code = "3B001"
)

// savepoint is a name and the settings that ROLLBACK TO restores. The gateway keeps the rows.
type savepoint struct {
	name              string
	serial            int
	current, onCommit settingValues
	restoreKeyUse     func()
}

// runSavepointControl runs SAVEPOINT, RELEASE or ROLLBACK TO, and returns the command tag.
func (c *connection) runSavepointControl(node *pg_query.TransactionStmt) (string, error) {
	t, s := &c.transaction, &c.settings
	if t.status == statusIdle {
		return "", sqlerr.New(sqlerr.NoActiveSQLTransaction, "savepoints can only be used in transaction blocks")
	}
	if node.Kind == pg_query.TransactionStmtKind_TRANS_STMT_SAVEPOINT {
		if len(t.savepoints) >= maxSavepointCount {
			return "", sqlerr.New(sqlerr.ProgramLimitExceeded, "a transaction can have at most %d savepoints", maxSavepointCount)
		}
		err := c.runInternalCall(sql.NewSavepoint())
		if err == nil {
			t.savepointSerial++
			t.savepoints = append(t.savepoints, savepoint{node.SavepointName, t.savepointSerial, s.current, s.onCommit, c.session.SaveIdempotencyKeyUse()})
		}
		return "SAVEPOINT", err
	}
	index := len(t.savepoints) - 1
	for index >= 0 && t.savepoints[index].name != node.SavepointName {
		index--
	}
	if index < 0 {
		return "", sqlerr.New(invalidSavepoint, "savepoint %q does not exist", node.SavepointName)
	}
	if node.Kind == pg_query.TransactionStmtKind_TRANS_STMT_RELEASE {
		err := c.runInternalCall(sql.NewSavepointRelease(index))
		if err == nil {
			// Unlike the other settings, READ ONLY ends with the subtransaction that set it.
			s.setValue(readOnlyIndex, t.savepoints[index].current[readOnlyIndex], true)
			t.savepoints = t.savepoints[:index]
		}
		return "RELEASE", err
	}
	if err := c.runInternalCall(sql.NewSavepointRollback(index)); err != nil {
		t.savepoints = nil // the rollback may be partial, so the transaction cannot continue
		return "", err
	}
	t.status, t.hasFailedAsWritable, t.savepoints = statusInBlock, false, t.savepoints[:index+1]
	t.savepoints[index].restoreKeyUse()
	s.current, s.onCommit = t.savepoints[index].current, t.savepoints[index].onCommit
	s.deriveEffectiveSettings()
	c.closePortalsSince(t.savepoints[index])
	return "ROLLBACK", nil
}

// runInternalCall runs a call that has no response in the interactive transaction.
func (c *connection) runInternalCall(call sql.InternalCall) error {
	parsed, err := parser.ParseInternal(call.Text)
	if err != nil {
		return err
	}
	c.beginInteractive()
	_, err = c.session.Execute([]gateway.Call{{Statement: &gateway.Statement{Parsed: parsed}, Arguments: call.Arguments}})
	return err
}
