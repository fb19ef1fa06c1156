package sql

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// readTableOID returns the OID that the table payments has after script, whose transaction it then rolls back.
func (d *testDatabase) readTableOID(script string) string {
	original := d.store
	defer func() { d.store = original }()
	d.store = d.cloneStore(d.home)
	output := d.mustExecute(script + "; SELECT 'payments'::regclass::oid")
	match := regexp.MustCompile(`> (\d+)`).FindStringSubmatch(output)
	require.NotNil(d.t, match, output)
	return match[1]
}

func TestOIDOfARolledBackTableIsNotReused(t *testing.T) {
	d := newTestDatabase(t)
	const creation = "CREATE TABLE payments (id int PRIMARY KEY, tip int, fare int)"
	assert.NotEqual(t, d.readTableOID("CREATE TABLE payments (id int PRIMARY KEY, fare int, tip int)"), d.readTableOID(creation))
	d.mustExecute("CREATE TABLE payments (id int PRIMARY KEY, fare int, tip int)")
	assert.NotEqual(t, d.readTableOID("TRUNCATE payments"), d.readTableOID("DROP TABLE payments; "+creation))
}

func TestOnlyTruncateChangesTheOIDOfATable(t *testing.T) {
	d := newTestDatabase(t)
	const creation = "CREATE TABLE payments (id int, fare int);"
	original := d.readTableOID(creation)
	assert.Equal(t, original, d.readTableOID(creation+"ALTER TABLE payments ADD tip int, DROP fare; ALTER TABLE payments ADD PRIMARY KEY (id)"))
	truncated := d.readTableOID(creation + "TRUNCATE payments")
	assert.NotEqual(t, original, truncated)
	assert.NotContains(t, []string{original, truncated}, d.readTableOID(creation+"TRUNCATE payments; TRUNCATE payments"))
}

func TestVersion2StoresNoOID(t *testing.T) {
	d := newTestDatabase(t)
	for _, text := range []string{"CREATE TABLE payments (id int PRIMARY KEY)", "TRUNCATE payments"} {
		require.NotContains(t, d.replayAsVersion2(text), "ERROR")
		assert.Zero(t, d.loadCatalog().FindTable("", "payments").OID, text)
	}
}
