package pgwire

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// This file has the statements and settings that pg_dump and its output need.

var (
	searchPathIndex          = getSettingIndex("search_path")
	synchronizeSeqscansIndex = getSettingIndex("synchronize_seqscans")
)

// isDump reports whether the session is in the transaction of pg_dump, which always has these settings. Its
// application_name would not do, since the environment can replace that.
func (s *settingStore) isDump() bool {
	return s.current[searchPathIndex] == "" && s.current[synchronizeSeqscansIndex] == "off" && s.getValue(readOnlyIndex) == "on"
}

// checkSearchPath refuses a name that lacks its schema while search_path is empty. The planner always looks in public.
func (c *connection) checkSearchPath(parsed *parser.Statement) error {
	if parsed == nil || c.settings.current[searchPathIndex] != "" {
		return nil
	}
	definitions, err := c.server.LoadCatalog()
	tree := parsed.Node
	if err == nil && tree == nil {
		tree, err = parser.ParseTree(parsed.Text)
	}
	if err != nil {
		return err
	}
	return pgcatalog.CheckQualified(definitions, tree)
}

// runLock accepts ACCESS SHARE, which only keeps DDL from a table that the transaction reads. Its snapshot has that effect.
func (c *connection) runLock(node *pg_query.LockStmt) (string, error) {
	const accessShareMode = 1
	if node.Mode != accessShareMode {
		return "", sqlerr.NewUnsupported("LOCK in a mode other than ACCESS SHARE")
	} else if !c.transaction.isBlock() {
		return "", sqlerr.New(sqlerr.NoActiveSQLTransaction, "LOCK TABLE can only be used in transaction blocks")
	}
	for _, relation := range node.Relations {
		if _, err := c.prepareGeneratedStatement("SELECT FROM "+formatTableName(relation.GetRangeVar()), nil); err != nil {
			return "", err
		}
	}
	return "LOCK TABLE", nil
}

// runPrepare defines a prepared statement, as a Parse message does.
func (c *connection) runPrepare(parsed *parser.Statement) (string, error) {
	node := parsed.Node.GetPrepareStmt()
	var parameterOIDs []uint32
	var personalIndexes []int
	for index, name := range node.Argtypes {
		definitions, err := c.server.LoadCatalog()
		if err != nil {
			return "", err
		}
		typ, err := pgcatalog.ResolveType(definitions, name.GetTypeName(), true)
		if err != nil {
			return "", err
		}
		if parameterOIDs = append(parameterOIDs, typ.OID()); typ.IsPersonal {
			personalIndexes = append(personalIndexes, index)
		}
	}
	tokens, err := parser.ScanTokens(parsed.Text)
	if err == nil {
		keyword := tokens[slices.IndexFunc(tokens, func(token parser.Token) bool { return token.Kind == pg_query.Token_AS })]
		err = c.defineStatement(node.Name, parsed.Text[keyword.End:], parameterOIDs, personalIndexes)
	}
	return "PREPARE", err
}

// bindExecute returns the portal of node, an EXECUTE in a simple query.
func (c *connection) bindExecute(node *pg_query.ExecuteStmt) (*portal, error) {
	s, err := c.findStatement(node.Name)
	if err != nil {
		return nil, err
	}
	types := s.getParameterTypes()
	if len(node.Params) != len(types) {
		return nil, sqlerr.New(sqlerr.SyntaxError, "wrong number of parameters for prepared statement %q", node.Name).
			WithDetail("Expected %d parameters but got %d.", len(types), len(node.Params))
	}
	if len(types) > 0 {
		if err := c.applyTimeZoneChange(); err != nil {
			return nil, err
		}
	}
	p := &portal{statement: s, isSimpleQuery: true, arguments: make([]value.Value, len(types))}
	for index, parameter := range node.Params {
		// Any other argument would need an assignment cast.
		constant, isNumeric := parameter.GetAConst(), types[index].Kind.IsNumber()
		if constant.GetIsnull() {
			continue
		} else if constant.GetSval() == nil && (!isNumeric || constant.GetIval() == nil) {
			return nil, sqlerr.NewUnsupported("an argument of EXECUTE other than a string literal, an integer for a number, or NULL")
		}
		text, _ := formatConstant(parameter) // it accepts both kinds
		if p.arguments[index], err = decodeArgument([]byte(text), 0, types[index], c.settings.effective.TimeZone); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// findQueuedCallScript returns the statements in parsed if it creates an event trigger that stands for a queued call, and else "".
func findQueuedCallScript(parsed *parser.Statement) string {
	node := parsed.Node.GetCreateEventTrigStmt()
	if !strings.HasPrefix(node.GetTrigname(), pgcatalog.CallTriggerPrefix) || len(node.Whenclause) != 1 {
		return ""
	}
	return node.Whenclause[0].GetDefElem().GetArg().GetList().GetItems()[0].GetString_().GetSval()
}
