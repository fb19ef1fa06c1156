package workload

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// rowsPerInsert bounds the rows of one INSERT.
const rowsPerInsert = 250

// Load creates the schema and inserts about riderCount riders with their accounts, drivers and trips. It resumes an
// interrupted load. If the database already has a dataset, that dataset's size applies instead of riderCount.
// With several drivers each inserts its share, and driver 0 creates the schema.
func Load(ctx context.Context, unchecked Target, riderCount int64) error {
	target, err := unchecked.normalize()
	if err != nil {
		return err
	}
	if riderCount < 1 {
		return fmt.Errorf("rider count %d must be positive", riderCount)
	}
	status, token, err := initializeSchema(ctx, target, riderCount)
	if err != nil {
		return err
	}
	if !slices.Contains(status.isComplete, false) {
		target.printProgress("load: using the %d riders that the database already holds", status.data.countRiders())
		return nil
	}
	if len(status.isComplete) != target.DriverCount {
		return fmt.Errorf("the incomplete load started with driver count %d and cannot resume with driver count %d",
			len(status.isComplete), target.DriverCount)
	}
	if status.isComplete[target.DriverIndex] {
		return nil
	}
	if err := loadHomes(ctx, target, status.data, token); err != nil {
		return err
	}
	s := newSession(target, 0, 0, token)
	defer s.close()
	_, err = s.query(ctx, "UPDATE global.workload_loads SET is_complete = true WHERE loader_index = $1", int64(target.DriverIndex))
	return err
}

// initializeSchema returns the load's status and a token that covers the schema.
func initializeSchema(ctx context.Context, target *Target, riderCount int64) (*loadStatus, string, error) {
	s := newSession(target, 0, 0, "")
	defer s.close()
	for {
		status, err := readLoadStatus(ctx, s)
		switch {
		case err != nil:
		case status != nil:
			token, err := s.readTokenAfter(ctx, "SELECT count(*) FROM global.workload_loads")
			return status, token, err
		case target.DriverIndex == 0:
			err = createSchema(ctx, s, riderCount)
		default:
			target.printProgress("load: waiting for driver 0 to create the schema")
			clock.SleepUnlessDone(ctx, time.Second)
			err = context.Cause(ctx)
		}
		if err != nil {
			return nil, "", err
		}
	}
}

// createSchema runs atomic steps and skips those that an earlier attempt committed. The last step publishes the load.
func createSchema(ctx context.Context, s *session, riderCount int64) error {
	s.target.printProgress("load: creating the schema")
	if err := executeSchemaScripts(ctx, s, RidesSQL, loadTableSQL); err != nil {
		return err
	}
	var loads [][]any
	for i := range s.target.DriverCount {
		loads = append(loads, []any{int64(i), s.target.joinRegionNames(), riderCount, false})
	}
	if err := insertRows(ctx, s, "global.fare_rules", listFareRules()); err != nil {
		return err
	}
	return insertRows(ctx, s, "global.workload_loads", loads)
}

func listFareRules() (rows [][]any) {
	for i, product := range products {
		rows = append(rows, []any{product, int64(250 + 50*i), int64(100 + 20*i)})
	}
	return rows
}

// insertRows inserts rows in one transaction. The division of the dataset into transactions is deterministic,
// so a duplicate key means that an earlier attempt committed all these rows. Run checks the row counts.
func insertRows(ctx context.Context, s *session, table string, rows [][]any) error {
	if len(rows) == 0 {
		return nil
	}
	sql, arguments := formatInsert(table, rows)
	_, err := s.query(ctx, sql, arguments...)
	if hasCode(err, sqlerr.UniqueViolation) {
		return nil
	}
	return err
}

func formatInsert(table string, rows [][]any) (string, []any) {
	sql := []byte("INSERT INTO " + table + " VALUES ")
	arguments := make([]any, 0, len(rows)*len(rows[0]))
	for _, row := range rows {
		sql = append(sql, '(')
		for _, field := range row {
			arguments = append(arguments, field)
			sql = append(strconv.AppendInt(append(sql, '$'), int64(len(arguments)), 10), ',')
		}
		sql = append(sql[:len(sql)-1], "),"...)
	}
	return strings.TrimSuffix(string(sql), ","), arguments
}

// copyRows is insertRows by COPY, which needs no statement for each row count. No text in rows needs an escape sequence.
func copyRows(ctx context.Context, s *session, table string, rows [][]any) error {
	if len(rows) == 0 {
		return nil
	}
	var data []byte
	for _, row := range rows {
		for _, field := range row {
			data = append(appendCopyField(data, field), '\t')
		}
		data[len(data)-1] = '\n'
	}
	sql := "COPY " + table + " FROM STDIN"
	err := s.retry(ctx, sql, func(c *connection) error {
		if err := c.extendDeadline(); err != nil {
			return err
		}
		_, err := c.pg.CopyFrom(context.Background(), bytes.NewReader(data), sql)
		return err
	})
	if hasCode(err, sqlerr.UniqueViolation) {
		return nil
	}
	return err
}

func appendCopyField(data []byte, field any) []byte {
	switch typed := field.(type) {
	case int64:
		return strconv.AppendInt(data, typed, 10)
	case float64:
		return strconv.AppendFloat(data, typed, 'g', -1, 64)
	case string:
		return append(data, typed...)
	case time.Time:
		return typed.UTC().AppendFormat(data, "2006-01-02 15:04:05.000000Z07")
	default:
		return fmt.Append(data, field)
	}
}
