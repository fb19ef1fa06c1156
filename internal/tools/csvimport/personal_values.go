package csvimport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// The ledger's digests omit personal values, so the rows of the chunks that an import skips are compared with the table.

// ErrUnverifiedValues reports that every chunk has committed, but not all personal values of the file are known to be stored.
var ErrUnverifiedValues = errors.New("all rows are imported, but those of an earlier run may have other personal values than the file")

// verifySkippedChunks returns ErrUnverifiedValues unless the personal values of the skipped chunks are stored, erased or deleted.
func (p *Import) verifySkippedChunks(ctx context.Context) error {
	if len(p.committed) == 0 || !p.file.hasPersonalColumns() {
		return nil
	}
	s := &session{options: p.file.options, region: p.file.target.gatewayRegion}
	defer s.disconnect()
	compare := p.compareWithScan
	if p.file.hasKeyColumns() {
		compare = p.compareByKey
	}
	if err := compare(ctx, s); err != nil {
		return fmt.Errorf("%w: %w", ErrUnverifiedValues, err)
	}
	return nil
}

func (p *Import) compareByKey(ctx context.Context, s *session) error {
	return p.file.readChunks(func(c *chunk) error {
		if p.committed[c.lines[0]] == "" || len(c.personalRecords) == 0 {
			return nil
		}
		return s.runWithRetries(ctx, func(ctx context.Context, connection *pgx.Conn) error {
			return p.file.compareWithTable(ctx, connection.PgConn(), c.personalRecords)
		})
	})
}

// listColumnIndexes returns the indexes in f.columns of the columns that satisfy isSelected.
func (f *file) listColumnIndexes(isSelected func(column) bool) (indexes []int) {
	for index, c := range f.columns {
		if isSelected(c) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// fetchPersonalValues returns, for each of records, the personal columns of the row with its key.
func (f *file) fetchPersonalValues(ctx context.Context, connection *pgconn.PgConn, records []record) ([]*pgconn.Result, error) {
	keyIndexes := f.listColumnIndexes(func(c column) bool { return c.isKey })
	var conditions []string
	for _, index := range keyIndexes {
		conditions = append(conditions, fmt.Sprintf("%s = $%d", pgx.Identifier{f.columns[index].name}.Sanitize(), len(conditions)+1))
	}
	personalColumns := slices.DeleteFunc(slices.Clone(f.columns), func(c column) bool { return !c.isPersonal })
	query := fmt.Sprintf("SELECT %s FROM %s WHERE %s", formatColumnList(personalColumns), f.target.formatName(), strings.Join(conditions, " AND "))
	var batch pgconn.Batch
	for _, r := range records {
		var key [][]byte
		for _, index := range keyIndexes {
			key = append(key, []byte(r.fields[index].text))
		}
		batch.ExecParams(query, key, nil, nil, nil)
	}
	return connection.ExecBatch(ctx, &batch).ReadAll()
}

// compareWithTable returns an error for the first personal value of records in place of which the table has another.
func (f *file) compareWithTable(ctx context.Context, connection *pgconn.PgConn, records []record) error {
	zone, err := value.LoadTimeZone(connection.ParameterStatus("TimeZone"))
	if err != nil {
		return err
	}
	results, err := f.fetchPersonalValues(ctx, connection, records)
	if err != nil {
		return err
	}
	personalIndexes := f.listColumnIndexes(func(c column) bool { return c.isPersonal })
	for recordIndex, r := range records {
		for _, storedRow := range results[recordIndex].Rows {
			for resultIndex, index := range personalIndexes {
				if storedRow[resultIndex] == nil || r.fields[index].isNull {
					continue
				}
				expected, err := f.columns[index].formatField(r.fields[index], zone)
				if err != nil || string(expected) != string(storedRow[resultIndex]) {
					return fmt.Errorf("line %d: column %q differs from the stored value; if the file is right, UPDATE that row", r.line, f.columns[index].name)
				}
			}
		}
	}
	return nil
}
