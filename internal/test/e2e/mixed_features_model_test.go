package e2e

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const mixedSchema = `
	CREATE TABLE riders (home region, id bigint, name personal.text, balance bigint NOT NULL, PRIMARY KEY (home, id));
	CREATE TABLE cards (home region, id bigint, rider_id bigint, token personal.text, PRIMARY KEY (home, id),
		CONSTRAINT cards_data_subject FOREIGN KEY (home, rider_id) REFERENCES riders (home, id));
	CREATE TABLE trips (home region, card_id bigint, id bigint, pickup personal.text, PRIMARY KEY (home, card_id, id),
		FOREIGN KEY (home, card_id) REFERENCES cards (home, id));
	CREATE TABLE postings (home region, rider_id bigint, balance bigint, PRIMARY KEY (home, rider_id, balance));
	CREATE TABLE fares (home region, id bigint, amount int, PRIMARY KEY (home, id));
	CREATE FUNCTION post_balance() RETURNS trigger LANGUAGE plpgsql AS $$
	BEGIN INSERT INTO postings VALUES (NEW.home, NEW.id, NEW.balance); RETURN NULL; END $$;
	CREATE TRIGGER post_balance AFTER UPDATE OF balance ON riders FOR EACH ROW EXECUTE FUNCTION post_balance();
	CREATE PUBLICATION everything FOR ALL TABLES;
	CREATE PUBLICATION posting_history FOR TABLE postings WITH (publish = 'insert')`

// mixedTable names the columns of a table. The last one is personal if hasPersonalColumn is set.
type mixedTable struct {
	columns           []string
	hasPersonalColumn bool
}

var mixedTables = map[string]mixedTable{
	"riders":   {[]string{"home", "id", "balance", "name"}, true},
	"trips":    {[]string{"home", "card_id", "id", "pickup"}, true},
	"cards":    {[]string{"home", "id", "rider_id", "token"}, true},
	"postings": {[]string{"home", "rider_id", "balance"}, false},
	"fares":    {[]string{"home", "id", "amount"}, false},
}

// mixedKey identifies a row. partition is its rider, or the ID of a fare.
type mixedKey struct {
	table, home       string
	partition, serial int
}

type mixedRow struct{ sharedText, personalText string }

// mixedModel is the acknowledged rows. The table posting_history stands for all insertions into postings.
type mixedModel map[mixedKey]mixedRow

func (m mixedModel) setRider(home string, id, balance int, name string) {
	m[mixedKey{"riders", home, id, 0}] = mixedRow{fmt.Sprintf("%s|%d|%d", home, id, balance), name}
}

// postBalance is an update of a rider, with the row of its trigger.
func (m mixedModel) postBalance(home string, id, balance int, name string) {
	m.setRider(home, id, balance, name)
	for _, table := range []string{"postings", "posting_history"} {
		m[mixedKey{table, home, id, balance}] = mixedRow{sharedText: fmt.Sprintf("%s|%d|%d", home, id, balance)}
	}
}

func (m mixedModel) eraseRider(id int) {
	for key, row := range m {
		if key.home == "eu" && key.partition == id && mixedTables[key.table].hasPersonalColumn {
			m[key] = mixedRow{row.sharedText, "NULL"}
		}
	}
}

func (m mixedModel) truncateTable(table string) {
	maps.DeleteFunc(m, func(key mixedKey, _ mixedRow) bool { return key.table == table })
}

// listRows returns the sorted rows of table in home, each in the format of client.query.
func (m mixedModel) listRows(table, home string, withPersonalColumn bool) (rows []string) {
	for key, row := range m {
		if key.table != table || key.home != home {
			continue
		} else if withPersonalColumn {
			row.sharedText += "|" + row.personalText
		}
		rows = append(rows, row.sharedText)
	}
	slices.Sort(rows)
	return rows
}

// requireModelRows compares the rows of home, which is that of c, with expected.
func (c client) requireModelRows(expected mixedModel, home, description string) {
	c.t.Helper()
	for name, table := range mixedTables {
		rows := c.query(fmt.Sprintf("SELECT %s FROM %s WHERE home = '%s'", strings.Join(table.columns, ", "), name, home))
		requireEqualLines(c.t, expected.listRows(name, home, table.hasPersonalColumn), strings.FieldsFunc(rows, func(r rune) bool { return r == ';' }), description+" "+name)
	}
}

// requireEqualLines reports only the differences. expected is sorted.
func requireEqualLines(t testing.TB, expected, actual []string, description string) {
	t.Helper()
	slices.Sort(actual)
	subtract := func(lines, others []string) []string {
		lines = slices.DeleteFunc(slices.Clone(lines), func(line string) bool {
			_, isFound := slices.BinarySearch(others, line)
			return isFound
		})
		return lines[:min(len(lines), 10)]
	}
	require.True(t, slices.Equal(expected, actual), "%s: %d rows, expected %d; missing %v; unexpected %v",
		description, len(actual), len(expected), subtract(expected, actual), subtract(actual, expected))
}
