package sql

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

const repetitionRefusal = "ERROR 42501: a value that is personal elsewhere in the transaction cannot be used as a shared one"

func newCardsDatabase(t *testing.T) *testDatabase {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE p (home region, id bigint, card personal.text, note text, age personal.int8, total bigint,
			lat personal.float8, price numeric, birth personal.date, since timestamptz, token personal.uuid, data bytea, extra jsonb,
			PRIMARY KEY (home, id));
		CREATE PROCEDURE set_both(a personal.text, b text) LANGUAGE sql AS 'UPDATE p SET card = a, note = b'`)
	d.mustExecute("INSERT INTO p VALUES ('eu', 1, 'canary x', 'note', 30, 0)")
	return d
}

func TestRepeatedPersonalValueIsNotStoredAsShared(t *testing.T) {
	d := newCardsDatabase(t)
	for _, script := range []string{
		"INSERT INTO p VALUES ('eu', 2, '4111222233334444', right('4111222233334444', 4))",
		"UPDATE p SET card = '4111-2222-3333-4444', total = 4111222233334444",
		"UPDATE p SET card = '4111222233334444', price = 4.111222233334444e15::float8",
		"UPDATE p SET age = 0x2783, note = '10115'",
		"UPDATE p SET card = 'Canary X', note = E'\\x63anary x '",
		"UPDATE p SET card = 'canary x', data = '\\x63616e6172792078'",
		"UPDATE p SET lat = 52.520008, price = '52.52000800'",
		"UPDATE p SET birth = '1987-06-05', since = '1987-06-05 00:00'",
		"UPDATE p SET token = 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', note = 'A0EEBC999C0B4EF8BB6D6BB9BD380A11'",
		`UPDATE p SET card = 'canary@example.com', extra = '{"new": "canary@example.com", "old": null}'`,
		"UPDATE p SET card = '0151 1234567', note = 'call 01511234567 today'",
		"UPDATE p SET card = 'canary x', note = ('{other,canary x}'::text[])[2]",
		"UPDATE p SET card = c, note = 'canary x' FROM unnest('{canary x}'::text[]) c",
		"UPDATE p SET card = $1, note = $2",
		"UPDATE p SET note = 'canary x'; UPDATE p SET card = $1",
		"SELECT id FROM p WHERE card = 'canary x'; UPDATE p SET note = 'canary x'",
		"CALL set_both('canary x', 'canary x')",
		"DO $$ BEGIN UPDATE p SET note = 'canary x'; END $$; UPDATE p SET card = 'canary x'",
		"UPDATE p SET note = 'second x' WHERE card = 'canary x' OR 'canary x' = 'second x'",
	} {
		run := d.startTransaction(script, Reconnaissance, "canary x", "canary x")
		assert.Contains(t, formatOutcome(run, nil, run.err), repetitionRefusal, script)
		assert.NotContains(t, formatOutcome(run, nil, run.err), canary, script)
	}
}

// sequenceScript searches each program for the canary.
func TestRepeatedPersonalValueBecomesPersonal(t *testing.T) {
	d := newCardsDatabase(t)
	for _, test := range [][2]string{
		{"UPDATE p SET total = 1 WHERE 'canary x' IS NULL OR card = 'canary x'", "UPDATE 1"},
		{"UPDATE p SET total = 1 WHERE $1 = '' OR card = $2", "UPDATE 1"},
		{"UPDATE p SET total = 1 WHERE note LIKE '%canary x%' OR card = 'CANARY X'", "UPDATE 0"},
		{"SELECT id FROM p WHERE card = 'canary x' OR note = 'canary x'; UPDATE p SET total = 2", "> 1\n"},
		{"SELECT upper('canary x'), id FROM p; UPDATE p SET card = 'canary x'", "> CANARY X | 1\n"},
		{"UPDATE p SET card = 'canary x'; SELECT 1 / (total - total) FROM p WHERE note <> 'canary x'", "ERROR 22012"},
		{"UPDATE p SET card = 'canary-4444', note = domicile.disclose(right('canary-4444', 4)) RETURNING note", "> 4444\n"},
	} {
		assert.Contains(t, d.sequenceScript(test[0], "canary x", "canary x"), test[1], test[0])
	}
	run := d.startTransaction("UPDATE p SET total = 1 WHERE 'Zoe' IS NULL OR card = 'Zoe'", Reconnaissance)
	require.NoError(t, run.err)
	require.NotContains(t, string(run.EncodeProgram(run.calls)), "Zoe")
}

func TestCoincidencesAreAccepted(t *testing.T) {
	d := newCardsDatabase(t)
	var rows []string
	for index := range 200 {
		rows = append(rows, fmt.Sprintf("('eu', %d, '%d', 'note')", 21111+index, 21311-index))
	}
	for _, script := range []string{
		"INSERT INTO p VALUES ('eu', 42, 'eu', 'eu', 42, 42, 42, 42)",
		"UPDATE p SET age = 2024, total = 2024, card = 'n/a', note = 'n/a' WHERE id = 2024",
		"UPDATE p SET age = 1000000, total = 1000000, card = '', note = '', lat = 1.5, price = 1.5",
		"UPDATE p SET lat = 52.523, total = 52523, card = 'Brown', note = 'a brown car'",
		"UPDATE p SET card = '4111222233334444', note = '4444'",
		"INSERT INTO p VALUES " + strings.Join(rows, ", "),
		"DELETE FROM p; INSERT INTO p VALUES " + strings.Join(rows, "; INSERT INTO p VALUES "),
	} {
		d.mustExecute(script)
	}
	lookup := d.startTransaction("UPDATE p SET age = 42 WHERE home = 'eu' AND id = 42", Reconnaissance)
	require.Len(t, lookup.store.Accesses, 1)
	require.Nil(t, lookup.store.Accesses[0].Span.End, "the key must stay shared")

	rows[100] = "('eu', 7, '4111222233334444', '4111222233334444')"
	require.Contains(t, d.executeScript("DELETE FROM p; INSERT INTO p VALUES "+strings.Join(rows, ", ")), repetitionRefusal)
}

func TestSingleWordsMatchByCoincidence(t *testing.T) {
	d := newCardsDatabase(t)
	d.mustExecute("UPDATE p SET card = $1, note = $2 RETURNING card, note", "Ada", "Rome")
	d.mustExecute("CALL set_both('Ada', 'Rome')")
	d.mustExecute("UPDATE p SET card = c, note = ('{Rome}'::text[])[1] FROM unnest('{Ada}'::text[]) c")
	for _, word := range []string{"Florence", "Łucznica", "Вероника", "Fifteenlettered", "अमरावती"} {
		assert.Contains(t, d.executeScript("UPDATE p SET card = $1, note = $2 RETURNING card, note", word, word), word+" | "+word)
		d.mustExecute("CALL set_both('" + word + "', '" + strings.ToUpper(word) + " ')")
	}
	d.mustExecute("UPDATE p SET card = c, note = ('{Florence}'::text[])[1] FROM unnest('{Florence}'::text[]) c")
	for _, pair := range [][2]string{
		{"Sixteenlettersxy", "Sixteenlettersxy"}, {"Mary Ann", "Maryann"}, {"Maryann", "Mary Ann"}, {"Florence1", "Florence1"},
		{"Fifteenlettered", "for Fifteenlettered"}, {"Florence", "%Florence%"}, {"山田太郎", "山田太郎"}, {"김민준", "김민준"},
	} {
		assert.Contains(t, d.executeScript("UPDATE p SET card = $1, note = $2", pair[:]...), repetitionRefusal, pair)
	}
	assert.Contains(t, d.executeScript("DO $$ BEGIN UPDATE p SET note = 'Florence'; END $$; UPDATE p SET card = 'Florence'"), repetitionRefusal)
	// A word that the statement does not need as a shared value still stays out of the log.
	assert.Contains(t, d.sequenceScript("UPDATE p SET total = 1 WHERE 'canary' IS NULL OR card = 'canary'"), "UPDATE 0")
}

func TestInteractiveResultsAreVerifiedAfterConcealment(t *testing.T) {
	for concurrentWrite, expectedCode := range map[string]sqlerr.Code{"UPDATE p SET price = 1": "", "UPDATE p SET note = NULL": sqlerr.SerializationFailure} {
		d := newCardsDatabase(t)
		run := d.runStatements("SELECT 'canary x', card = 'canary x' OR note = 'canary x', note FROM p; UPDATE p SET total = 1", Reconnaissance)
		for i, call := range run.calls {
			run.ExpectResult(call, run.results[i])
		}
		d.mustExecute(concurrentWrite)
		d.finishDryRun(run, Reconnaissance)
		require.NoError(t, run.err)
		_, _, err := d.replayRun(run)
		require.True(t, expectedCode == "" && err == nil || sqlerr.HasCode(err, expectedCode), "%s: %v", concurrentWrite, err)
	}
}

func BenchmarkConcealRepeatedValues(b *testing.B) {
	d := newTestDatabase(b)
	d.mustExecute(workload.RidesSQL)
	run := d.startTransaction("SELECT request_trip('eu', 812345, 90071992547, 'eu', 41234, 3, 'standard', 12, 52.520008, 13.404954, '12 Main Street')", Reconnaissance)
	require.NoError(b, run.err)
	b.ReportAllocs()
	for b.Loop() {
		if isChanged, err := run.ConcealRepeatedValues(run.calls); isChanged || err != nil {
			b.Fatal(isChanged, err)
		}
	}
}
