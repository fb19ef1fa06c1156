package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/audit"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// modelValue has the owners of a value when it was written, and when its row last had it.
type modelValue struct {
	firstOwner, lastOwner int
	// isLive means that the row has the value at the declaration.
	isLive bool
}

type modelCard struct {
	owner int
	// values holds the token, the label and the shop of the payment.
	values [3]string
}

// runCardHistory changes cards before their subject key, and returns every value that they have had.
func (c backupCluster) runCardHistory(random *rand.Rand, personCount int) map[string]*modelValue {
	values, cards := map[string]*modelValue{}, map[int]*modelCard{}
	for range 150 {
		id, owner := random.IntN(12), 1+random.IntN(personCount)
		card, statement := cards[id], ""
		setValue := func(index int) string {
			card.values[index] = fmt.Sprintf("value-%04d.", len(values))
			values[card.values[index]] = &modelValue{firstOwner: card.owner}
			return card.values[index]
		}
		switch action := random.IntN(6); {
		case card == nil:
			card = &modelCard{owner: owner}
			cards[id], statement = card, fmt.Sprintf("INSERT INTO cards VALUES ('eu', %d, %d, '%s', '%s'); INSERT INTO payments VALUES ('eu', %[1]d, 1, '%[5]s')",
				id, owner, setValue(0), setValue(1), setValue(2))
		case action == 0:
			delete(cards, id)
			card, statement = &modelCard{}, fmt.Sprintf("DELETE FROM cards WHERE home = 'eu' AND id = %d", id)
		case action == 1:
			card.owner, statement = owner, fmt.Sprintf("UPDATE cards SET person_id = %d WHERE home = 'eu' AND id = %d", owner, id)
		case action == 2:
			card.owner = owner
			statement = fmt.Sprintf("UPDATE cards SET person_id = %d, token = '%s' WHERE home = 'eu' AND id = %d", owner, setValue(0), id)
		case action == 3:
			statement = fmt.Sprintf("UPDATE payments SET shop = '%s' WHERE home = 'eu' AND card_id = %d", setValue(2), id)
		default:
			statement = fmt.Sprintf("UPDATE cards SET token = '%s', label = '%s' WHERE home = 'eu' AND id = %d", setValue(0), setValue(1), id)
		}
		c.writer.query(statement)
		for _, text := range card.values {
			if value := values[text]; value != nil {
				value.lastOwner = card.owner
			}
		}
	}
	for _, card := range cards {
		for _, text := range card.values {
			values[text].isLive = true
		}
	}
	return values
}

func TestErasureReachesExactlyItsSubjectInRandomChangesBeforeASubjectKey(t *testing.T) {
	t.Parallel()
	const personCount = 4
	c := startContinuousCluster(t, devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()})
	c.writer.query(`
		CREATE TABLE people (home region, id bigint, name personal.text, PRIMARY KEY (home, id));
		CREATE TABLE cards (home region, id bigint, person_id bigint, token personal.text, label personal.text, PRIMARY KEY (home, id));
		CREATE TABLE payments (home region, card_id bigint, id bigint, shop personal.text,
			PRIMARY KEY (home, card_id, id), FOREIGN KEY (home, card_id) REFERENCES cards ON DELETE CASCADE)`)
	c.writer.query(fmt.Sprintf("INSERT INTO people SELECT 'eu', id FROM generate_series(1, %d) id", personCount))
	c.runCommand("backup", "--name", "main", "--continuous")
	values := c.runCardHistory(rand.New(rand.NewPCG(1, 0)), personCount)
	c.writer.query("ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people")
	c.eraseAfterRewrite("people", 99)
	texts := slices.Sorted(maps.Keys(values))
	requireDecryptable := func(isExpected func(*modelValue) bool) {
		result, err := audit.Scan([]string{c.getBackupPath()}, texts)
		require.NoError(t, err)
		for i, text := range texts {
			require.True(t, !isExpected(values[text]) || len(result.Paths[i]) > 0, "%s is lost: %+v", text, values[text])
		}
	}
	requireDecryptable(func(*modelValue) bool { return true })

	c.eraseAfterRewrite("people", 1)
	isKept := func(value *modelValue) bool { return (value.firstOwner != 1 || value.isLive) && value.lastOwner != 1 }
	c.waitUntilBackupsLack(slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return isKept(values[text]) })...)
	requireDecryptable(isKept)
}
