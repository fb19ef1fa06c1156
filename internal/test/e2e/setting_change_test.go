package e2e

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestSetConfigAppliesAtOnce(t *testing.T) {
	t.Parallel()
	const setZone, inTokyo, inUTC = "SELECT set_config('TimeZone', 'Asia/Tokyo', true)", "2024-01-01 01:00:00+00", "2024-01-01 10:00:00+00"
	const insert = "INSERT INTO bookings VALUES ('2024-01-01 10:00')"
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone}})
	connect(t, cluster, "eu").query(`CREATE TABLE bookings (pickup_at timestamptz, id serial, PRIMARY KEY (pickup_at, id));
		CREATE PROCEDURE book(zone_name text, local_time timestamp) LANGUAGE plpgsql AS $$
			BEGIN PERFORM set_config('TimeZone', zone_name, true); INSERT INTO bookings VALUES (local_time); END $$`)
	const takeRows = "DELETE FROM bookings RETURNING pickup_at"

	for name, test := range map[string]struct {
		texts    []string
		expected string
	}{
		"query string":    {[]string{"BEGIN; " + setZone + "; " + insert + "; COMMIT"}, inTokyo},
		"EXECUTE":         {[]string{"PREPARE book (timestamptz) AS INSERT INTO bookings VALUES ($1)", setZone + "; EXECUTE book ('2024-01-01 10:00')"}, inTokyo},
		"between writes":  {[]string{insert + "; " + setZone + "; " + insert}, inTokyo + ";" + inUTC},
		"anonymous block": {[]string{"DO $$ BEGIN PERFORM set_config('TimeZone', 'Asia/Tokyo', true); END $$; " + insert}, inTokyo},
		"routine":         {[]string{"CALL book('Asia/Tokyo', '2024-01-01 10:00')"}, inTokyo},
		"savepoint":       {[]string{"BEGIN", "SAVEPOINT s", "CALL book('Asia/Tokyo', '2024-01-01 10:00')", "ROLLBACK TO s", "INSERT INTO bookings VALUES ('2024-01-01 10:00'::timestamp)", "COMMIT"}, inUTC},
		"exception handlers": {[]string{`DO $$ DECLARE local_time timestamp := '2024-01-01 10:00'; BEGIN
			BEGIN
				PERFORM set_config('TimeZone', 'Asia/Tokyo', false);
				BEGIN PERFORM set_config('TimeZone', 'Europe/Rome', false); RAISE 'inner'; EXCEPTION WHEN OTHERS THEN ASSERT current_setting('TimeZone') = 'Asia/Tokyo'; END;
				RAISE 'outer';
			EXCEPTION WHEN raise_exception THEN INSERT INTO bookings VALUES (local_time); END;
		END $$`}, inUTC},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, cluster, "eu")
			for _, text := range test.texts {
				c.query(text)
			}
			c.requireRows(test.expected, takeRows)
		})
	}

	t.Run("parameters and results", func(t *testing.T) {
		c, batch := connect(t, cluster, "eu"), &pgconn.Batch{}
		const show = "SELECT '2024-01-01 01:00+00'::timestamptz"
		batch.ExecParams(show, nil, nil, nil, nil)
		batch.ExecParams("SELECT set_config($1, $2, true)", [][]byte{[]byte("timezone"), []byte("Asia/Tokyo")}, nil, nil, nil)
		batch.ExecParams("INSERT INTO bookings VALUES ($1) RETURNING *", [][]byte{[]byte("2024-01-01 10:00")}, nil, nil, nil)
		results, err := c.PgConn().ExecBatch(t.Context(), batch).ReadAll()
		require.NoError(t, err)
		require.Equal(t, inTokyo+" 2024-01-01 10:00:00+09", string(results[0].Rows[0][0])+" "+string(results[2].Rows[0][0]))
		c.requireRows(inTokyo, takeRows)
	})

	t.Run("a routine beside other statements", func(t *testing.T) {
		c := connect(t, cluster, "eu")
		c.requireCode("0A000", "CALL book('Asia/Tokyo', '2024-01-01 10:00'); "+insert)
		c.query("CALL book('UTC', '2024-01-01 10:00'); " + insert)
		c.requireRows(inUTC+";"+inUTC, takeRows)
	})
}
