package csvimport

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A file without the primary key does not identify its stored rows, so its rows are matched by value with a scan of the table.

var rowHashSeed = maphash.MakeSeed()

// rowHash identifies a row's values in the file's columns. personal is 0 if all personal values are NULL.
type rowHash struct{ shared, personal uint64 }

// hashRow takes the output text of each of f.columns, or nil for NULL.
func (f *file) hashRow(texts [][]byte) (h rowHash) {
	for index, c := range f.columns {
		part := &h.shared
		if c.isPersonal {
			part = &h.personal
		}
		if texts[index] != nil {
			*part = maphash.Comparable(rowHashSeed, [3]uint64{*part, uint64(index), maphash.Bytes(rowHashSeed, texts[index])})
		}
	}
	return h
}

// formatField returns the text that the server sends for the value of f, or nil for NULL.
func (c *column) formatField(f field, zone *time.Location) ([]byte, error) {
	if f.isNull {
		return nil, nil
	}
	parsed, err := value.ParseText(c.valueType, f.text, zone)
	if err != nil {
		return nil, fmt.Errorf("column %q has an invalid value for type %s", c.name, c.valueType)
	}
	return []byte(parsed.FormatText(zone)), nil
}

// hashRecords returns the lines of the file's rows by their hash.
func (p *Import) hashRecords(zone *time.Location) (map[rowHash][]int, error) {
	lines, texts := map[rowHash][]int{}, make([][]byte, len(p.file.columns))
	return lines, p.file.readChunks(func(c *chunk) (err error) {
		for _, r := range c.records {
			for index, each := range r.fields {
				if texts[index], err = p.file.columns[index].formatField(each, zone); err != nil {
					return fmt.Errorf("line %d: %w", r.line, err)
				}
			}
			if h := p.file.hashRow(texts); h.personal != 0 && p.committed[c.lines[0]] != "" {
				lines[h] = append(lines[h], r.line)
			} else {
				lines[h] = append(lines[h], verifiedLine)
			}
		}
		return nil
	})
}

// verifiedLine replaces the line of a row that this run has sent or that has no personal value. It sorts first.
const verifiedLine = 0

// formatPageQuery returns the query for the file's columns and then keyColumns. It returns one page, which
// follows the key in the parameters unless isFirstPage.
func (f *file) formatPageQuery(keyColumns []column, isFirstPage bool) string {
	query := fmt.Sprintf("SELECT %s FROM %s t WHERE true", formatColumnList(slices.Concat(f.columns, keyColumns)), f.target.formatName())
	for _, index := range f.listColumnIndexes(func(c column) bool { return c.isHome }) {
		query += fmt.Sprintf(" AND %s = %s", formatColumnList(f.columns[index:index+1]), builtin.QuoteLiteral(f.target.gatewayRegion))
	}
	if !isFirstPage {
		parameters := make([]string, len(keyColumns))
		for index := range parameters {
			parameters[index] = fmt.Sprintf("$%d", index+1)
		}
		query += fmt.Sprintf(" AND %s >= $1 AND (%s) > (%s)", formatColumnList(keyColumns[:1]), formatColumnList(keyColumns), strings.Join(parameters, ", "))
	}
	return fmt.Sprintf("%s ORDER BY %s LIMIT %d", query, formatColumnList(keyColumns), f.chunkLineCount)
}

// scanTable calls visit for each stored row of the gateway's home. A table with personal columns has a primary key.
func (f *file) scanTable(ctx context.Context, s *session, visit func(rowHash)) error {
	keyColumns := slices.DeleteFunc(slices.Clone(f.target.columns), func(c column) bool { return !c.isKey || c.isHome })
	slices.SortFunc(keyColumns, func(a, b column) int { return cmp.Compare(a.keyPosition, b.keyPosition) })
	for lastKey := [][]byte(nil); ; {
		var rows [][][]byte
		if err := s.runWithRetries(ctx, func(ctx context.Context, connection *pgx.Conn) error {
			result := connection.PgConn().ExecParams(ctx, f.formatPageQuery(keyColumns, lastKey == nil), lastKey, nil, nil, nil).Read()
			rows = result.Rows
			return result.Err
		}); err != nil {
			return err
		}
		for _, row := range rows {
			visit(f.hashRow(row))
			lastKey = row[len(f.columns):]
		}
		if len(rows) < f.chunkLineCount {
			return nil
		}
	}
}

// compareWithScan returns an error for the first skipped row that may be stored with other personal values.
func (p *Import) compareWithScan(ctx context.Context, s *session) error {
	var zone *time.Location
	if err := s.runWithRetries(ctx, func(_ context.Context, connection *pgx.Conn) (err error) {
		zone, err = value.LoadTimeZone(connection.PgConn().ParameterStatus("TimeZone"))
		return err
	}); err != nil {
		return err
	}
	lines, err := p.hashRecords(zone)
	if err != nil {
		return err
	}
	for _, equalLines := range lines {
		slices.Sort(equalLines)
	}
	// unmatchedCounts counts the stored rows that equal no row of the file: by shared hash if erased, otherwise by personal hash.
	unmatchedCounts, hasPersonalValues := map[rowHash]int{}, map[uint64]bool{}
	if err := p.file.scanTable(ctx, s, func(h rowHash) {
		switch {
		case len(lines[h]) > 0:
			lines[h] = lines[h][1:]
		case h.personal == 0:
			unmatchedCounts[h]++
		default:
			unmatchedCounts[rowHash{personal: h.personal}]++
			hasPersonalValues[h.shared] = true
		}
	}); err != nil || len(hasPersonalValues) == 0 {
		return err // every missing row is erased or deleted
	}
	missingRows := map[int]rowHash{}
	for h, equalLines := range lines {
		for _, line := range equalLines {
			missingRows[line] = h
		}
	}
	delete(missingRows, verifiedLine)
	for _, line := range slices.Sorted(maps.Keys(missingRows)) {
		h := missingRows[line]
		// The row is accounted for if its shared values were updated, or else if it was erased.
		match := rowHash{personal: h.personal}
		if unmatchedCounts[match] == 0 {
			match = rowHash{shared: h.shared}
		}
		if unmatchedCounts[match]--; hasPersonalValues[h.shared] || unmatchedCounts[match] < 0 {
			return fmt.Errorf("line %d differs from every stored row; if the file is right and the row was not deleted, UPDATE that row", line)
		}
	}
	return nil
}
