package sql

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSingleWordNeedsEvidenceOfACoincidence(t *testing.T) {
	for _, script := range []string{
		"UPDATE p SET card = btrim($1), note = $2",
		"UPDATE p SET card = $1; UPDATE p SET note = $2 WHERE card = $1",
		"CALL set_both($1, $2)",
	} {
		d := newCardsDatabase(t)
		// None of these shows that the application does not copy the name.
		for _, pair := range [][2]string{{"Ada", "ADA"}, {"", "anonymous"}, {"Florence", ""}, {"-", "-"}, {"0", "0"}, {"A", "A"}} {
			d.mustExecute(script, pair[:]...)
		}
		d.mustExecute("UPDATE p SET note = $2, card = $1", "Ada", "Rome")
		assert.Contains(t, d.executeScript(script, "Florence", "Florence"), repetitionRefusal, script)
		d.mustExecute(script, "Mary Ann", "New York")
		d.mustExecute("ALTER TABLE p ADD tier int")
		d.mustExecute(script, "Florence", "Florence")
	}
}

func TestEvidenceCoversOnlyItsArguments(t *testing.T) {
	d := newCardsDatabase(t)
	d.mustExecute("ALTER TABLE p ADD city text")
	const script = "UPDATE p SET card = $1, note = $2, city = $3"
	d.mustExecute(script, "Ada", "Ada", "Rome")
	assert.Contains(t, d.executeScript(script, "Florence", "Florence", "Rome"), repetitionRefusal)
	d.mustExecute(script, "Florence", "guest", "Florence")
}

func TestOtherRowsAreEvidenceOfACoincidence(t *testing.T) {
	var independent, copied []string
	for index := range 20 {
		name := "Flora" + strings.Repeat("x", index/2) + string(rune('a'+index))
		independent, copied = append(independent, fmt.Sprintf("('eu', %d, '%s', 'Rome')", index+2, name)), append(copied, fmt.Sprintf("('eu', %d, '%s', '%[2]s')", index+2, name))
	}
	const florence = "('eu', 99, 'Florence', 'Florence')"
	for _, separator := range []string{", ", "; INSERT INTO p VALUES "} {
		d := newCardsDatabase(t)
		assert.Contains(t, d.executeScript("INSERT INTO p VALUES "+strings.Join(copied, separator)), repetitionRefusal)
		d.mustExecute("INSERT INTO p VALUES " + florence + separator + strings.Join(independent, separator))
	}
	newCardsDatabase(t).mustExecute("INSERT INTO p VALUES " + florence + "; INSERT INTO p VALUES " + independent[0])
}

func TestWordThatWasReadNeedsEvidenceOfACoincidence(t *testing.T) {
	d := newCardsDatabase(t)
	d.mustExecute("UPDATE p SET card = 'Florence'")
	writeAfterRead := func(note string) error {
		run := d.runStatements("SELECT card FROM p; UPDATE p SET note = $1", Reconnaissance, note)
		run.isInteractive = true
		require.NoError(t, run.Reveal(run.results[0], run.store.Resolve))
		d.finishDryRun(run, Reconnaissance)
		return run.err
	}
	require.Error(t, writeAfterRead("Florence"))
	require.NoError(t, writeAfterRead("Rome"))
	require.NoError(t, writeAfterRead("Florence"))
}

func TestRowWithoutANameLeavesTheEvidenceOfOtherRows(t *testing.T) {
	formatScript := func(pairs ...string) (script string) {
		for index, pair := range pairs {
			script += fmt.Sprintf("INSERT INTO p VALUES ('eu', %d, %s);", index+2, pair)
		}
		return script
	}
	const florence, nameless = "'Florence', 'Florence'", "'-', 'Oslo'"
	assert.Contains(t, newCardsDatabase(t).executeScript(formatScript(florence, nameless)), repetitionRefusal)
	newCardsDatabase(t).mustExecute(formatScript(florence, nameless, "'Ada', 'Rome'"))
}

func TestValueThatWasReadInsideADocumentIsPersonal(t *testing.T) {
	d := newCardsDatabase(t)
	d.mustExecute("UPDATE p SET card = 'Ada \"A.\" Lovelace', note = 'Rue de Rivoli'")
	for _, document := range []string{
		"json_build_object('name', card, 'street', note)", "jsonb_build_array(id, jsonb_build_array(card, note))",
		"json_build_object('name', card, 'street', note)::text", "concat(jsonb_build_array(id, card, note))",
	} {
		writeAfterRead := func(note string) error {
			run := d.runStatements("SELECT "+document+" FROM p; UPDATE p SET note = $1", Reconnaissance, note)
			run.isInteractive = true
			require.NoError(t, run.Reveal(run.results[0], run.store.Resolve))
			d.finishDryRun(run, Reconnaissance)
			return run.err
		}
		require.ErrorContains(t, writeAfterRead(`Ada "A." Lovelace`), "personal", document)
		require.NoError(t, writeAfterRead("Rue de Rivoli"), document)
	}
}
