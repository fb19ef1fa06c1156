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
	// labels is nil unless the column is the home column, an enum or an array of one. It is a pointer, so that columns are comparable.
	labels *labelSet
}

// labelSet is the valid texts of a column, or of its elements.
type labelSet struct {
	texts []string
	// description completes "the column has a value that is not".
	description string
}

// containsAll reports whether s has v, a text, or each element of v, an array of text.
func (s *labelSet) containsAll(v value.Value) bool {
	if v.GetKind() != value.Array {
		return v.IsNull() || slices.Contains(s.texts, v.GetText())
	}
	return !slices.ContainsFunc(v.ListElements(), func(element value.Value) bool { return !s.containsAll(element) })
}

// loadLabels sets the labels of t.columns, and the valueType of those with an enum. typeOIDs has the type of each column.
func (t *target) loadLabels(ctx context.Context, connection *pgx.Conn, typeOIDs []uint32) error {
	for index, oid := range typeOIDs {
		c, labels, err := &t.columns[index], &labelSet{}, error(nil)
		if _, isBuiltIn := value.LookupOID(oid); c.isHome {
			err = connection.QueryRow(ctx, "SELECT array_agg(home) FROM domicile.homes").Scan(&labels.texts)
			labels.description = "a home (" + strings.Join(labels.texts, ", ") + ")"
		} else if !isBuiltIn {
			var isArray bool
			err = connection.QueryRow(ctx, `SELECT 'a label of type ' || t.typname, t.oid <> $1, (SELECT array_agg(enumlabel::text) FROM pg_enum WHERE enumtypid = t.oid)
				FROM pg_type t WHERE t.typtype = 'e' AND $1 IN (t.oid, t.typarray)`, oid).Scan(&labels.description, &isArray, &labels.texts)
			if c.valueType = value.NewType(value.Text); isArray {
				c.valueType = value.NewType(value.Array + value.Text)
			}
		} else {
			continue
		}
		if c.labels = labels; err != nil {
			return fmt.Errorf("read the valid values of column %q: %w", c.name, err)
		}
	}
	return nil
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
	var typeOIDs []uint32
	var typmod int32
	_, err := pgx.ForEachRow(rows, []any{
		&t.oid, &t.schema, &t.name, &t.home, &t.gatewayRegion, &c.name, &typeOID, &typmod, &c.isHome, &c.isPersonal, &c.isNotNull, &c.keyPosition,
	}, func() error {
		c.valueType, _ = value.LookupOID(typeOID)
		c.valueType.Modifier, c.isKey = typmod+1, c.keyPosition > 0
		t.columns, typeOIDs = append(t.columns, c), append(typeOIDs, typeOID)
		return nil
	})
	if err == nil && len(t.columns) == 0 {
		err = fmt.Errorf("table %q does not exist", table)
	} else if err == nil {
		err = t.loadLabels(ctx, connection, typeOIDs)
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
	case f.isNull || kind.IsText() && c.valueType.Modifier == 0 && c.labels == nil:
		return nil
	case hasAmbiguousDate(kind, f.text):
		return fmt.Errorf("column %q needs a date that starts with its year, such as 2024-01-31", c.name)
	}
	parsed, err := value.ParseText(c.valueType, f.text, time.UTC)
	if err != nil {
		return fmt.Errorf("column %q has an invalid value for type %s (SQLSTATE %s)", c.name, c.valueType, sqlerr.Convert(err).Code)
	}
	if c.labels != nil && !c.labels.containsAll(parsed) {
		return fmt.Errorf("column %q has a value that is not %s", c.name, c.labels.description)
	}
	return nil
}
