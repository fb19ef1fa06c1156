package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"
)

// checkPgx uses pgx and its pool as an application does.
func checkPgx(t *testing.T, sqlURL string) {
	ctx := t.Context()
	config, err := pgxpool.ParseConfig(sqlURL)
	require.NoError(t, err)
	config.ConnConfig.BuildContextWatcherHandler = func(connection *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.CancelRequestContextWatcherHandler{Conn: connection, DeadlineDelay: progressTimeout}
	}
	pool, err := pgxpool.NewWithConfig(ctx, config)
	require.NoError(t, err)
	defer pool.Close()

	instant := time.Date(2024, 2, 29, 1, 2, 3, 456789000, time.UTC).Local()
	for id, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		expected := []any{int64(id), true, 0.1, "tab\t'é'\\", []byte{0, 255}, "Ada"}
		rows, _ := pool.Query(ctx, `INSERT INTO samples (home, id, flag, ratio, label, data, name, instant) VALUES ('eu', $1, $2, $3, $4, $5, $6, $7)
			RETURNING id, flag, ratio, label, data, name, instant`, append(append([]any{mode}, expected...), instant)...)
		row, err := pgx.CollectExactlyOneRow(rows, pgx.CollectableRow.Values)
		require.NoError(t, err, mode)
		require.Equal(t, expected, row[:len(expected)], mode)
		require.WithinDuration(t, instant, row[len(expected)].(time.Time), 0)
	}

	for id, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeDescribeExec} {
		_, err := pool.Exec(ctx, "INSERT INTO trips VALUES ($1, $2, $3)", mode, id, "requested", []string{"accepted"})
		require.NoError(t, err, mode)
		var rowCount int
		require.NoError(t, pool.QueryRow(ctx, "SELECT count(*) FROM trips WHERE state = ANY($1) AND state = $2 AND $2 < 'accepted'",
			mode, []string{"requested", "completed"}, "requested").Scan(&rowCount), mode)
		require.Equal(t, id+1, rowCount, mode)
	}

	const insert = "INSERT INTO accounts VALUES ('eu', $1, $2, 10)"
	require.NoError(t, pgx.BeginFunc(ctx, pool, func(transaction pgx.Tx) error {
		var batch pgx.Batch
		for id := range 250 {
			batch.Queue(insert, id, fmt.Sprint("name ", id))
		}
		require.NoError(t, transaction.SendBatch(ctx, &batch).Close())
		require.Equal(t, "23505", getCode(pgx.BeginFunc(ctx, transaction, func(nested pgx.Tx) error {
			_, err := nested.Exec(ctx, insert, 1, "other")
			return err
		})))
		return nil
	}))
	var failing pgx.Batch
	for _, id := range []int{300, 1, 301} {
		failing.Queue(insert, id, "other")
	}
	require.Equal(t, "23505", getCode(pool.SendBatch(ctx, &failing).Close()))
	_, err = pool.CopyFrom(ctx, pgx.Identifier{"accounts"}, []string{"home", "id", "balance"}, pgx.CopyFromRows([][]any{{"us", 1, 5}}))
	require.NoError(t, err)

	shortContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err = pool.Exec(shortContext, "SELECT pg_sleep(3600)")
	require.ErrorContains(t, err, "due to user request")
}
