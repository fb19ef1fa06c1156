package pgwire

import (
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Bounds for one connection.
const (
	maxStatementCount = 16384
	maxPortalCount    = 1024
)

// statement is a prepared statement of any kind. Parsed is nil for an empty query.
type statement struct {
	gateway.Statement
	// cursorQuery is the query of a DECLARE, and fetchedColumns describes the cursor of a FETCH.
	cursorQuery    *statement
	fetchedColumns []sql.Column
	charge         statementCharge
	// bindCount and hasSentColumns tell whether the client may rely on the columns.
	bindCount      int
	hasSentColumns bool
	// hasRun is set by the first result from the gateway.
	hasRun   bool
	counters statementCounters
}

func newStatement(parsed *parser.Statement, parameterOIDs []uint32) *statement {
	return &statement{Statement: gateway.Statement{Parsed: parsed, ParameterOIDs: parameterOIDs}}
}

// isForGateway reports whether the gateway, rather than this package, executes s.
func (s *statement) isForGateway() bool {
	return s.Parsed != nil && (s.Parsed.Kind == parser.Query || s.Parsed.Kind == parser.DDL || s.Parsed.Kind == parser.Explain)
}

func (s *statement) getParameterTypes() []value.Type {
	if s.cursorQuery != nil {
		return s.cursorQuery.getParameterTypes()
	}
	if s.Prepared == nil {
		return nil
	}
	return s.Prepared.ParameterTypes
}

func (s *statement) getColumns() (columns []sql.Column, returnsRows bool) {
	switch {
	case s.RequiredColumns != nil:
		return s.RequiredColumns, true
	case s.Prepared != nil:
		return s.Prepared.Columns, s.Prepared.ReturnsRows
	case s.Parsed != nil && s.Parsed.Kind == parser.Show:
		return getShowColumns(s.Parsed.Node.GetVariableShowStmt().Name), true
	default:
		return s.fetchedColumns, s.fetchedColumns != nil
	}
}

// describeStatement compiles s against the catalog that the queued calls leave.
func (c *connection) describeStatement(s *statement) error {
	if c.pipeline.hasDDL && s.Parsed.Kind != parser.DDL { // DDL is checked only when it runs
		if err := c.drainPipeline(); err != nil {
			return err
		}
	}
	c.settings.effective.ArrivalMark = c.getArrivalMark()
	err := c.session.Describe(&s.Statement)
	if err != nil && gateway.MayTakeAdvisoryLock(c.pipeline.calls) {
		// The previous holder of the lock may create what s lacks.
		if err = c.drainPipeline(); err == nil {
			err = c.describeStatement(s)
		}
	}
	return err
}

func (c *connection) findStatement(name string) (*statement, error) {
	if s := c.statements[name]; s != nil {
		return s, nil
	}
	return nil, sqlerr.New(sqlerr.InvalidSQLStatementName, "prepared statement %q does not exist", name)
}

func (c *connection) findPortal(name string) (*portal, error) {
	if p := c.portals[name]; p != nil {
		return p, nil
	}
	return nil, sqlerr.New(sqlerr.InvalidCursorName, "portal %q does not exist", name)
}

func (c *connection) handleParse(m *pgproto3.Parse) error {
	err := c.defineStatement(m.Name, m.Query, m.ParameterOIDs, nil)
	if err == nil {
		c.output.appendEmptyMessage(typeParseComplete)
	}
	return err
}

func (c *connection) defineStatement(name, query string, parameterOIDs []uint32, personalIndexes []int) error {
	switch {
	case name == "":
		c.setStatement("", nil)
		if err := c.checkTextAdmission(query); err != nil {
			return err
		}
	case c.statements[name] != nil:
		return sqlerr.New(sqlerr.DuplicatePreparedStatement, "prepared statement %q already exists", name)
	case len(c.statements) >= maxStatementCount:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "a session can have at most %d prepared statements", maxStatementCount)
	}
	defer c.releaseParseMemory()
	parsed, err := c.parseQuery(query)
	if err != nil {
		return err
	}
	if len(parsed) > 1 {
		return sqlerr.New(sqlerr.SyntaxError, "cannot insert multiple commands into a prepared statement")
	}
	s := newStatement(nil, append([]uint32(nil), parameterOIDs...))
	s.PersonalIndexes = personalIndexes
	if len(parsed) == 1 {
		s.Parsed = parsed[0]
		c.transaction.hasParsedScopeEnd = c.transaction.hasParsedScopeEnd || mayEndKeyScope(s.Parsed)
	}
	if err = c.checkNotFailed(s); err == nil && s.isForGateway() {
		err = c.describeStatement(s)
	} else if err == nil {
		err = c.prepareCursorStatement(s)
	}
	if c.releaseParseMemory(); err == nil {
		err = c.chargeStatement(s, name, len(query))
	}
	if err != nil {
		return err
	}
	c.setStatement(name, s)
	return nil
}

func (c *connection) handleBind(m *pgproto3.Bind) error {
	c.prefetchBuffers()
	s, err := c.findStatement(m.PreparedStatement)
	if err != nil {
		return err
	}
	if err = c.checkBind(m, s); err != nil {
		return err
	}
	if len(m.Parameters) > 0 {
		if err = c.applyTimeZoneChange(); err != nil {
			return err
		}
	}
	s.bindCount, s.AllowsNewColumns = s.bindCount+1, false
	p := c.firstPortal.allocatePortal(len(m.Parameters))
	p.statement, p.savepointSerial = s, c.transaction.savepointSerial
	p.formats = append(p.inlineFormats[:0], m.ResultFormatCodes...)
	if err := c.decodeArguments(p.arguments, m, s.getParameterTypes()); err != nil {
		return err
	}
	c.portals[m.DestinationPortal] = p
	if m.DestinationPortal != "" {
		if err := c.reportHeldMemory(); err != nil {
			delete(c.portals, m.DestinationPortal)
			return err
		}
	}
	c.output.appendEmptyMessage(typeBindComplete)
	return nil
}

// decodeArguments fills arguments from m, whose parameter count and formats have been checked.
func (c *connection) decodeArguments(arguments []value.Value, m *pgproto3.Bind, types []value.Type) (err error) {
	for index, parameterType := range types {
		format := formatCodes(m.ParameterFormatCodes).getFormat(index)
		if arguments[index], err = decodeArgument(m.Parameters[index], format, parameterType, c.settings.effective.TimeZone); err != nil {
			return addErrorDetail(err, "The value is parameter $%d.", index+1)
		}
	}
	return nil
}

func (c *connection) checkNewPortal(name string) error {
	if name != "" && c.portals[name] != nil {
		return sqlerr.New(sqlerr.DuplicateCursor, "portal %q already exists", name)
	} else if name != "" && len(c.portals) >= maxPortalCount {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "a transaction can have at most %d portals", maxPortalCount)
	}
	return nil
}

func (c *connection) checkBind(m *pgproto3.Bind, s *statement) error {
	if err := c.checkNewPortal(m.DestinationPortal); err != nil {
		return err
	}
	if err := c.prepareCursorStatement(s); err != nil {
		return err
	}
	if expected := len(s.getParameterTypes()); len(m.Parameters) != expected {
		return sqlerr.New(sqlerr.ProtocolViolation, "bind message supplies %d parameters, but prepared statement %q requires %d",
			len(m.Parameters), m.PreparedStatement, expected)
	}
	if err := checkFormats(m.ParameterFormatCodes, len(m.Parameters), "parameter"); err != nil {
		return err
	}
	if columns, returnsRows := s.getColumns(); returnsRows {
		if err := checkFormats(m.ResultFormatCodes, len(columns), "result"); err != nil {
			return err
		}
	}
	return c.checkNotFailed(s)
}

func checkFormats(codes formatCodes, valueCount int, subject string) error {
	if len(codes) > 1 && len(codes) != valueCount {
		return sqlerr.New(sqlerr.ProtocolViolation, "bind message has %d %s formats for %d values", len(codes), subject, valueCount)
	}
	for _, code := range codes {
		if code != pgproto3.TextFormat && code != pgproto3.BinaryFormat {
			return sqlerr.New(sqlerr.InvalidParameterValue, "unsupported format code: %d", code)
		}
	}
	return nil
}

// decodeArgument converts data, which is nil for NULL. Its error never quotes a personal value.
func decodeArgument(data []byte, format int16, t value.Type, zone *time.Location) (value.Value, error) {
	if data == nil {
		return value.Null, nil
	}
	return decodeValue(data, format, t, zone)
}

// decodeValue is decodeArgument for a value that is not NULL. A text shares the memory of data if that is a string.
func decodeValue[T string | []byte](data T, format int16, t value.Type, zone *time.Location) (argument value.Value, err error) {
	if format == pgproto3.BinaryFormat {
		argument, err = value.ParseBinary(t, []byte(data))
	} else {
		argument, err = value.ParseColumnText(t, string(data), zone)
	}
	if err != nil && t.IsPersonal {
		err = sqlerr.New(sqlerr.Convert(err).Code, "invalid input for type %s", t)
	}
	return argument, err
}

// addErrorDetail returns a copy of err with a sentence before its Detail.
func addErrorDetail(err error, format string, arguments ...any) error {
	annotated := *sqlerr.Convert(err)
	annotated.Detail = strings.TrimSpace(fmt.Sprintf(format, arguments...) + " " + annotated.Detail)
	return &annotated
}

func (c *connection) handleDescribe(m *pgproto3.Describe) error {
	switch m.ObjectType {
	case 'S':
		s, err := c.findStatement(m.Name)
		if err == nil {
			err = c.checkNotFailed(s)
		}
		if err != nil {
			return err
		}
		var description pgproto3.ParameterDescription
		for _, parameterType := range s.getParameterTypes() {
			description.ParameterOIDs = append(description.ParameterOIDs, parameterType.OID())
		}
		c.output.appendMessage(&description)
		c.sendColumns(s, nil)
		return nil
	case 'P':
		p, err := c.findPortal(m.Name)
		if err == nil {
			c.describePortal(p)
		}
		return err
	default:
		return sqlerr.New(sqlerr.ProtocolViolation, "invalid Describe message subtype %d", m.ObjectType)
	}
}

func (c *connection) sendColumns(s *statement, formats formatCodes) {
	s.hasSentColumns, s.AllowsNewColumns = true, false
	if columns, returnsRows := s.getColumns(); returnsRows {
		c.output.appendRowDescription(columns, formats)
	} else {
		c.output.appendEmptyMessage(typeNoData)
	}
}

func (c *connection) handleExecute(m *pgproto3.Execute) error {
	p, err := c.findPortal(m.Portal)
	if err != nil {
		return err
	}
	if p.isStarted {
		return c.resumePortal(p, m.MaxRows)
	}
	return c.executePortal(p, m.MaxRows)
}

func (c *connection) handleClose(m *pgproto3.Close) error {
	switch m.ObjectType {
	case 'S':
		c.setStatement(m.Name, nil)
	case 'P':
		delete(c.portals, m.Name)
	default:
		return sqlerr.New(sqlerr.ProtocolViolation, "invalid Close message subtype %d", m.ObjectType)
	}
	c.output.appendEmptyMessage(typeCloseComplete)
	return nil
}
