package sql

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func newPINDatabase(t *testing.T, pinType string) *testDatabase {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE cards (id int PRIMARY KEY, pin ` + pinType + `); CREATE TABLE calls (id int PRIMARY KEY, count int);
		CREATE FUNCTION count_call(result boolean) RETURNS boolean LANGUAGE plpgsql AS $$
			BEGIN UPDATE calls SET count = count + 1; RETURN result; END $$`)
	d.mustExecute("INSERT INTO cards VALUES (0, 'letter'), (1, '4711'), (2, NULL); INSERT INTO calls VALUES (1, 0)")
	return d
}

func TestPersonalConnectiveSkipsTheOperandsThatASharedOneSkips(t *testing.T) {
	shared, personal := newPINDatabase(t, "text"), newPINDatabase(t, "personal.text")
	texts := []string{"SELECT id FROM cards WHERE pin = '4711' AND count_call(true)"}
	for _, condition := range []string{
		"pin = '4711' AND count_call(true)",
		"pin = '4711' OR count_call(false)",
		"id = 1 AND count_call(true) AND pin > ''",
		"pin > '' AND count_call(id = 0) AND pin = 'x' AND count_call(true)",
		"(pin = '4711' AND count_call(false)) OR (count_call(true) AND NOT (pin < 'a' OR count_call(NULL))) OR count_call(true)",
		"(pin = '4711' AND count_call(true)) = (pin = 'x' OR count_call(true))",
		"pin !~ '^[0-9]+$' OR coalesce(pin::bigint, 0) > 5",
		"length(pin) = 6 OR pin::int IS NULL",
		"pin > 'a' OR 1 / id = 1",
		"pin > 'a' OR (SELECT 1 / cards.id FROM calls) = 1",
	} {
		texts = append(texts, fmt.Sprintf("SELECT %s FROM cards", condition), fmt.Sprintf("SELECT CASE WHEN %s THEN 1 END FROM cards", condition))
	}
	for _, text := range texts {
		text = "UPDATE calls SET count = 0; " + text + "; SELECT count FROM calls"
		assert.Equal(t, shared.mustExecute(text), personal.executeScript(text), text)
	}
}

func TestVersion2EvaluatesEveryInputOfAPersonalConnective(t *testing.T) {
	d := newPINDatabase(t, "personal.text")
	outcome := d.replayAsVersion2("SELECT pin = pin OR 1 / id = 1 FROM cards")
	assert.True(t, strings.HasPrefix(outcome, "ERROR 22012"), outcome)
}
