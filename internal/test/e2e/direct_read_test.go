package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// protocolRead is a statement whose parameters are a home and an ID, and the way to send it.
type protocolRead struct {
	text, home string
	id         int
	// protocol is "simple", "unnamed", "limited" or "named".
	protocol     string
	resultFormat int16
}

// describeOutcome returns all that the client sees of r.
func (r *protocolRead) describeOutcome(c client) string {
	ctx, connection, result := c.t.Context(), c.PgConn(), &pgconn.Result{}
	parameters, formats := [][]byte{[]byte(r.home), fmt.Append(nil, r.id)}, []int16{r.resultFormat}
	if r.resultFormat == 1 {
		parameters[1] = []byte{0, 0, 0, byte(r.id)}
	}
	switch r.protocol {
	case "simple":
		results, err := connection.Exec(ctx, strings.NewReplacer("$1", "'"+r.home+"'", "$2", fmt.Sprint(r.id)).Replace(r.text)).ReadAll()
		if result.Err = err; err == nil {
			result = results[0]
		}
	case "limited":
		return r.describeLimitedExecution(c, parameters, formats)
	case "unnamed":
		result = connection.ExecParams(ctx, r.text, parameters, nil, formats, formats).Read()
	default:
		if _, result.Err = c.Prepare(ctx, "name of "+r.text, r.text); result.Err == nil {
			result = connection.ExecPrepared(ctx, "name of "+r.text, parameters, formats, formats).Read()
		}
	}
	if result.Err != nil {
		return result.Err.Error()
	}
	return fmt.Sprintf("%v %q %s", result.FieldDescriptions, result.Rows, result.CommandTag)
}

// describeLimitedExecution returns the responses to an Execute of at most two rows.
func (r *protocolRead) describeLimitedExecution(c client, parameters [][]byte, formats []int16) (responses string) {
	frontend := c.PgConn().Frontend()
	frontend.Send(&pgproto3.Parse{Query: r.text})
	frontend.Send(&pgproto3.Bind{Parameters: parameters, ParameterFormatCodes: formats, ResultFormatCodes: formats})
	frontend.Send(&pgproto3.Execute{MaxRows: 2})
	frontend.Send(&pgproto3.Sync{})
	require.NoError(c.t, frontend.Flush())
	for {
		response, err := c.PgConn().ReceiveMessage(c.t.Context())
		require.NoError(c.t, err)
		if _, isLast := response.(*pgproto3.ReadyForQuery); isLast {
			return responses
		}
		responses += fmt.Sprintf("%T %[1]v\n", response)
	}
}

// A statement inside a transaction block is never a direct read.
func TestDirectReadsEqualReadsInTransactions(t *testing.T) {
	const userCount, roundCount, readsPerRound = 4, 14, 25
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, NodesPerZone: 2, Secure: true}})
	random, writer := rand.New(rand.NewPCG(1, 2)), connect(t, cluster, "eu-a-1")
	pickText := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	readers := []client{connect(t, cluster, "eu-b-2"), connect(t, cluster, "us-c-1")}
	writer.query(`CREATE TABLE users (home region, id int, name personal.text, kind int, PRIMARY KEY (home, id));
		CREATE TABLE visits (home region, id int, line int, latitude personal.float8, at timestamptz, stay interval, share float8,
			PRIMARY KEY (home, id, line), FOREIGN KEY (home, id) REFERENCES users);
		CREATE TABLE global.kinds (kind int PRIMARY KEY, label text); CREATE ROLE guest; GRANT SELECT ON users TO guest`)
	writer.query(fmt.Sprintf("INSERT INTO users SELECT 'eu', id, 'canary', nullif(id, 1) FROM generate_series(1, %d) id", userCount))
	changes := []string{
		"INSERT INTO global.kinds VALUES (2, 'two'), (3, NULL)", "ALTER TABLE users ADD COLUMN rank numeric DEFAULT 1.50",
		"CALL domicile.erase('users', 'eu', 2)", "ALTER TABLE visits ADD COLUMN tags text[]", "UPDATE global.kinds SET label = 'other'",
		"REVOKE SELECT ON users FROM guest; GRANT SELECT ON visits TO guest", "ALTER TABLE users DROP COLUMN rank",
	}
	for round := range roundCount {
		if round%2 == 1 {
			writer.query(changes[round/2])
		} else {
			writer.query(fmt.Sprintf("INSERT INTO visits SELECT home, id, %d, 52.52, now(), '1 day 2 hours', 0.1::float8 * kind FROM users WHERE home = 'eu'", round))
		}
		token := writer.query("SHOW domicile.session_token")
		for range readsPerRound {
			reader := readers[random.IntN(len(readers))]
			reader.query(fmt.Sprintf(`SET domicile.session_token = '%s'; SET domicile.read_mode = '%s'; SET TimeZone = '%s'; SET IntervalStyle = '%s';
				SET extra_float_digits = %s; SET ROLE %s`, token, pickText("fresh", "session"), pickText("UTC", "Asia/Tokyo"),
				pickText("postgres", "iso_8601"), pickText("1", "3"), pickText("NONE", "NONE", "guest")))
			read := protocolRead{
				home: pickText("eu", "eu", "eu", "us"), id: random.IntN(userCount + 1), protocol: pickText("simple", "unnamed", "limited", "named"), resultFormat: int16(random.IntN(2)),
				text: pickText(
					"SELECT * FROM users WHERE home = $1 AND id = $2",
					"SELECT name, label FROM users JOIN global.kinds USING (kind) WHERE home = $1 AND id = $2",
					"SELECT * FROM visits WHERE home = $1 AND id = $2 ORDER BY line DESC LIMIT 3",
					"SELECT at, stay, share FROM visits WHERE home = $1 AND id = $2 AND line > 2",
					"SELECT max(at)::date, 10 / count(*) FROM visits WHERE home = $1 AND id = $2"),
			}
			actual := read.describeOutcome(reader)
			reader.query("BEGIN")
			expected := read.describeOutcome(reader)
			reader.query("ROLLBACK")
			require.Equal(t, expected, actual, "round %d: %+v", round, read)
			if strings.Contains(actual, "cached plan must not change") {
				require.NoError(t, reader.Deallocate(t.Context(), "name of "+read.text))
			}
		}
	}
	servedCount := sumSecureMetric(t, cluster, "", "domicile_direct_reads_total") - sumSecureMetric(t, cluster, "", "domicile_direct_reads_declined_total")
	require.Greater(t, servedCount, float64(roundCount*readsPerRound/3))
	require.Positive(t, sumSecureMetric(t, cluster, "", "domicile_forwarded_statements_served_total"))
}
