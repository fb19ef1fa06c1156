package csvimport

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// target describes the table, and the gateway that the rows are sent to.
type target struct {
	oid          uint32
	schema, name string
	// home is the home of all rows, or "" if a column names it.
	home          string
	gatewayRegion string
	columns       []column
}

type column struct {
	name                                 string
	valueType                            value.Type
	isHome, isPersonal, isKey, isNotNull bool
	// keyPosition is the 1-based position in the primary key.
	keyPosition int
}

func loadTarget(ctx context.Context, connection *pgx.Conn, table string) (*target, error) {
	rows, _ := connection.Query(ctx, `
		SELECT t.oid, d.table_schema, d.table_name, coalesce(d.table_home, ''), domicile.current_region(),
			d.column_name, a.atttypid, a.atttypmod, d.is_home, d.is_personal, a.attnotnull,
			coalesce((SELECT array_position(k.conkey, a.attnum) FROM pg_constraint k WHERE k.conrelid = t.oid AND k.contype = 'p'), 0)
		FROM pg_class t JOIN pg_namespace n ON n.oid = t.relnamespace JOIN pg_attribute a ON a.attrelid = t.oid
			JOIN domicile.columns d ON d.table_schema = n.nspname AND d.table_name = t.relname AND d.column_name = a.attname
		WHERE t.oid = to_regclass($1) ORDER BY a.attnum`, table)
	var t target
	var c column
	var typeOID uint32
	var typmod int32
	_, err := pgx.ForEachRow(rows, []any{
		&t.oid, &t.schema, &t.name, &t.home, &t.gatewayRegion, &c.name, &typeOID, &typmod, &c.isHome, &c.isPersonal, &c.isNotNull, &c.keyPosition,
	}, func() error {
		c.valueType, _ = value.LookupOID(typeOID)
		c.valueType.Modifier, c.isKey = typmod+1, c.keyPosition > 0
		t.columns = append(t.columns, c)
		return nil
	})
	if err == nil && len(t.columns) == 0 {
		err = fmt.Errorf("table %q does not exist", table)
	}
	return &t, err
}

func (t *target) formatName() string { return pgx.Identifier{t.schema, t.name}.Sanitize() }

// formatIdentityTest returns a condition that holds while the table's name refers to t.oid.
func (t *target) formatIdentityTest() string {
	return fmt.Sprintf("to_regclass(%s)::oid::bigint IS NOT DISTINCT FROM %d", builtin.QuoteLiteral(t.formatName()), t.oid)
}

// resolveColumns returns the column for each of names, ignoring case unless a name
// matches exactly. Its error does not quote a name, which is a value if the file has no header.
func (t *target) resolveColumns(names []string) ([]column, error) {
	var columns []column
	for position, name := range names {
		index := slices.IndexFunc(t.columns, func(c column) bool { return c.name == name })
		if index < 0 {
			index = slices.IndexFunc(t.columns, func(c column) bool { return strings.EqualFold(c.name, name) })
		}
		if index < 0 {
			index = slices.IndexFunc(t.columns, func(c column) bool { return strings.EqualFold(c.name, strings.TrimSpace(name)) })
		}
		if index < 0 {
			return nil, fmt.Errorf("field %d names no column of %s (%s)", position+1, t.name, formatColumnList(t.columns))
		}
		if slices.Contains(columns, t.columns[index]) {
			return nil, fmt.Errorf("field %d repeats column %q", position+1, t.columns[index].name)
		}
		columns = append(columns, t.columns[index])
	}
	return columns, nil
}

func formatColumnList(columns []column) string {
	names := make([]string, len(columns))
	for index, c := range columns {
		names[index] = pgx.Identifier{c.name}.Sanitize()
	}
	return strings.Join(names, ", ")
}

// unambiguousDate matches the start of a date whose fields have only one reading. Six digits may be DDMMYY.
var unambiguousDate = regexp.MustCompile(`^\s*(\d{4}\D|\d{5,6}-\d+-|\d{7}|[+-]?(?i:infinity))`)

// hasAmbiguousDate reports whether text, a value of kind, is or holds a date that does not start with its year.
func hasAmbiguousDate(kind value.Kind, text string) bool {
	if !kind.IsArray() {
		return (kind == value.Date || kind == value.Timestamp || kind == value.Timestamptz) && !unambiguousDate.MatchString(text)
	}
	elements, err := value.ParseText(value.NewType(value.Array+value.Text), text, time.UTC)
	return err == nil && slices.ContainsFunc(elements.ListElements(), func(element value.Value) bool {
		return !element.IsNull() && hasAmbiguousDate(kind.GetElement(), element.GetText())
	})
}

// checkField returns an error that does not quote f: in a malformed row any field may be personal.
func (c *column) checkField(f field) error {
	switch kind := c.valueType.Kind; {
	case f.isNull && c.isNotNull:
		return fmt.Errorf("column %q must not be NULL", c.name)
	case f.isNull || kind.IsText() && c.valueType.Modifier == 0:
		return nil
	case hasAmbiguousDate(kind, f.text):
		return fmt.Errorf("column %q needs a date that starts with its year, such as 2024-01-31", c.name)
	}
	if _, err := value.ParseText(c.valueType, f.text, time.UTC); err != nil {
		return fmt.Errorf("column %q has an invalid value for type %s (SQLSTATE %s)", c.name, c.valueType, sqlerr.Convert(err).Code)
	}
	return nil
}
