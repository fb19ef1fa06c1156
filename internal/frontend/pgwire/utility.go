package pgwire

import (
	"fmt"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

// runUtility runs a statement that is not for the gateway. Without an error, the result is nil only
// for COPY, which responds through the pipeline.
func (c *connection) runUtility(p *portal) (*sql.Result, error) {
	parsed := p.statement.Parsed
	node := parsed.Node
	// COMMIT runs the queued calls itself, in one shot, and COPY TO joins them.
	isCommit, isCopyTo := node.GetTransactionStmt().GetKind() == pg_query.TransactionStmtKind_TRANS_STMT_COMMIT, parsed.Kind == parser.Copy && !node.GetCopyStmt().IsFrom
	if !isCommit && !isCopyTo && (!c.mayPrecedeQueuedCalls(parsed) || !c.closeSegment()) {
		if err := c.drainPipeline(); err != nil {
			return nil, err
		}
	}
	var tag string
	err := c.prepareCursorStatement(p.statement)
	if err != nil {
		return nil, err
	}
	switch parsed.Kind {
	case parser.Transaction:
		tag, err = c.runTransactionControl(node.GetTransactionStmt())
	case parser.Set:
		tag, err = c.runSet(node.GetVariableSetStmt())
	case parser.Deallocate:
		tag, err = c.runDeallocate(node.GetDeallocateStmt())
	case parser.Discard:
		tag, err = c.runDiscard(node.GetDiscardStmt())
	case parser.Show:
		return c.runShow(node.GetVariableShowStmt().Name)
	case parser.Copy:
		return c.runCopy(parsed)
	default:
		return c.runOtherStatement(p)
	}
	return &sql.Result{Tag: tag}, err
}

// runOtherStatement runs a statement of the kind parser.Other.
func (c *connection) runOtherStatement(p *portal) (_ *sql.Result, err error) {
	parsed, tag := p.statement.Parsed, ""
	switch node := parsed.Node; {
	case node.GetDeclareCursorStmt() != nil:
		return c.declareCursor(p)
	case node.GetFetchStmt() != nil:
		return c.runFetch(node.GetFetchStmt(), p.formats)
	case node.GetClosePortalStmt() != nil:
		tag, err = c.closeCursor(node.GetClosePortalStmt().Portalname)
	case node.GetVacuumStmt() != nil:
		tag, err = c.runVacuum(node.GetVacuumStmt())
	case node.GetLockStmt() != nil:
		tag, err = c.runLock(node.GetLockStmt())
	case node.GetPrepareStmt() != nil:
		tag, err = c.runPrepare(parsed)
	case node.GetExecuteStmt() != nil:
		err = sqlerr.NewUnsupported("EXECUTE in the extended query protocol")
	case node.GetUnlistenStmt() != nil:
		tag = "UNLISTEN" // pools send it, and no session listens
	default:
		nodeType := strings.TrimPrefix(fmt.Sprintf("%T", node.GetNode()), "*pg_query.Node_")
		keyword, _, _ := strings.Cut(parsed.Text, " ")
		err = sqlerr.NewUnsupported("statement %s (%s)", strings.ToUpper(keyword), nodeType)
	}
	return &sql.Result{Tag: tag}, err
}

func (c *connection) runDeallocate(node *pg_query.DeallocateStmt) (string, error) {
	if node.Name == "" {
		c.deallocateNamedStatements()
		return "DEALLOCATE ALL", nil
	}
	_, err := c.findStatement(node.Name)
	if err == nil {
		c.deallocateStatement(node.Name)
	}
	return "DEALLOCATE", err
}

func (c *connection) deallocateNamedStatements() {
	for name := range c.statements {
		if name != "" {
			c.deallocateStatement(name)
		}
	}
}

// runDiscard keeps the session token, which never decreases.
func (c *connection) runDiscard(node *pg_query.DiscardStmt) (string, error) {
	if node.Target == pg_query.DiscardMode_DISCARD_ALL {
		if c.transaction.isBlock() || c.transaction.isInteractive {
			return "", sqlerr.New(sqlerr.ActiveSQLTransaction, "DISCARD ALL cannot run inside a transaction block")
		}
		c.deallocateNamedStatements()
		c.session.Discard()
		clear(c.portals)
		c.settings.resetAll()
		c.settings.setValue(roleIndex, c.settings.initial[roleIndex], false)
		c.settings.commitChanges()
	}
	if node.Target == pg_query.DiscardMode_DISCARD_SEQUENCES {
		c.session.DiscardSequences()
	}
	// A session has no plans or temporary tables of its own to discard.
	return strings.ReplaceAll(node.Target.String(), "_", " "), nil
}

func (c *connection) runSet(node *pg_query.VariableSetStmt) (string, error) {
	isTransactionMode := node.Kind == pg_query.VariableSetKind_VAR_SET_MULTI && node.Name == "TRANSACTION"
	if (node.IsLocal || isTransactionMode) && !c.transaction.isBlock() {
		c.sendNotice(sqlerr.New(sqlerr.NoActiveSQLTransaction, "SET LOCAL and SET TRANSACTION can only be used in transaction blocks"))
	}
	switch kind := node.Kind; {
	case isTransactionMode:
		return "SET", c.setTransactionModes(node.Args, "", true)
	case kind == pg_query.VariableSetKind_VAR_SET_MULTI && node.Name == "SESSION CHARACTERISTICS":
		return "SET", c.setTransactionModes(node.Args, "default_", node.IsLocal)
	case kind == pg_query.VariableSetKind_VAR_SET_MULTI && node.Name == "TRANSACTION SNAPSHOT":
		return "SET", c.importSnapshot(node.Args[0].GetAConst().GetSval().GetSval())
	case kind == pg_query.VariableSetKind_VAR_SET_VALUE:
		text, err := formatSetArguments(node)
		if err != nil {
			return "", err
		}
		return "SET", c.assignSetting(assignment{node.Name, text}, node.IsLocal)
	case kind == pg_query.VariableSetKind_VAR_SET_DEFAULT:
		return "SET", c.settings.resetValue(node.Name, node.IsLocal)
	case kind == pg_query.VariableSetKind_VAR_RESET:
		return "RESET", c.settings.resetValue(node.Name, false)
	case kind == pg_query.VariableSetKind_VAR_RESET_ALL:
		c.settings.resetAll()
		return "RESET", nil
	default:
		return "", sqlerr.NewUnsupported("this form of SET %s", node.Name)
	}
}

func formatSetArguments(node *pg_query.VariableSetStmt) (string, error) {
	if index, err := findAssignedSetting(node.Name); err != nil {
		return "", err
	} else if len(node.Args) > 1 && !settingDefinitions[index].isList {
		return "", sqlerr.New(sqlerr.InvalidParameterValue, "SET %s takes only one argument", node.Name)
	}
	if cast := node.Args[0].GetTypeCast(); cast != nil {
		return formatZoneInterval(cast)
	}
	texts := make([]string, len(node.Args))
	for index, argument := range node.Args {
		var err error
		if texts[index], err = formatConstant(argument); err != nil {
			return "", err
		}
	}
	return strings.Join(texts, ", "), nil
}

// formatZoneInterval returns the argument of SET TIME ZONE INTERVAL as a number of hours.
func formatZoneInterval(cast *pg_query.TypeCast) (string, error) {
	typ, err := value.LookupTypeName(cast.TypeName)
	if err != nil {
		return "", err
	}
	offset, err := value.ParseText(typ, cast.Arg.GetAConst().GetSval().GetSval(), nil)
	if interval := offset.GetInterval(); interval.Months != 0 || interval.Days != 0 {
		err = sqlerr.New(sqlerr.InvalidParameterValue, "a time zone interval cannot have months or days")
	}
	return strconv.FormatFloat(float64(offset.GetInterval().Microseconds)/datetime.Hour, 'f', -1, 64), err
}

// formatConstant returns the text of an argument of SET or of an option of BEGIN or COPY.
func formatConstant(node *pg_query.Node) (string, error) {
	constant := node.GetAConst()
	switch {
	case constant.GetSval() != nil:
		return constant.GetSval().Sval, nil
	case constant.GetIval() != nil:
		return strconv.Itoa(int(constant.GetIval().Ival)), nil
	case constant.GetFval() != nil:
		return constant.GetFval().Fval, nil
	case node.GetString_() != nil:
		return node.GetString_().Sval, nil
	case node.GetInteger() != nil:
		return strconv.Itoa(int(node.GetInteger().Ival)), nil
	case node.GetBoolean() != nil:
		return strconv.FormatBool(node.GetBoolean().Boolval), nil
	default:
		return "", sqlerr.NewUnsupported("an option value that is not a string, a number or an identifier")
	}
}

// assignment is a setting's name and its value as the client wrote them.
type assignment struct{ name, text string }

func (c *connection) assignSetting(a assignment, isLocal bool) error {
	index, err := findAssignedSetting(a.name)
	if err != nil {
		return err
	}
	normalized, err := settingDefinitions[index].normalizeValue(a.text)
	switch {
	case err != nil:
		return err
	case index == roleIndex:
		if normalized, err = c.resolveRoleChange(normalized); err != nil {
			return err
		}
	case index == sessionTokenIndex:
		return c.advanceToken(normalized)
	case index == readOnlyIndex && normalized == "off" && c.settings.effective.IsReadOnly && (c.transaction.isInteractive || len(c.pipeline.calls) > 0):
		return sqlerr.New(sqlerr.ActiveSQLTransaction, "transaction read-write mode must be set before any query")
	}
	c.settings.setValue(index, normalized, isLocal)
	return nil
}

// advanceToken takes effect at once and survives a rollback, because the token never decreases.
func (c *connection) advanceToken(text string) error {
	token, _ := txn.ParseToken(text)
	if c.transaction.isInteractive && c.transaction.savepointSerial == 0 && c.session.GetToken().Less(token) {
		// The transaction's snapshot may already be older than token. After a SAVEPOINT, the gateway knows whether it is in use.
		return gateway.NewLateTokenError()
	}
	return c.session.AdvanceToken(token)
}

func getShowColumns(name string) []sql.Column {
	textType := value.NewType(value.Text)
	if name == "all" {
		return []sql.Column{{Name: "name", Type: textType}, {Name: "setting", Type: textType}, {Name: "description", Type: textType}}
	}
	if index, err := findSetting(name); err == nil {
		name = settingDefinitions[index].name
	}
	return []sql.Column{{Name: name, Type: textType}}
}

func (c *connection) runShow(name string) (*sql.Result, error) {
	result := &sql.Result{Columns: getShowColumns(name), Tag: "SHOW"}
	if name == "all" {
		for index, definition := range settingDefinitions {
			result.Rows = append(result.Rows, []value.Value{value.NewText(definition.name), c.showSetting(index), value.Null})
		}
		return result, nil
	}
	index, err := findSetting(name)
	if err != nil {
		return nil, err
	}
	result.Rows = [][]value.Value{{c.showSetting(index)}}
	return result, nil
}

func (c *connection) showSetting(index int) value.Value {
	if index == sessionTokenIndex {
		return value.NewText(c.session.GetToken().String())
	} else if index == readOnlyIndex && c.isIdleStandby() {
		return value.NewText("on")
	}
	return value.NewText(c.settings.getValue(index))
}
