package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const (
	orderSchema = `CREATE TABLE customers (id int PRIMARY KEY);
		CREATE TABLE orders (id int PRIMARY KEY, customer_id int);
		CREATE TABLE items (id int PRIMARY KEY, order_id int);
		CREATE TABLE global.fares (id int PRIMARY KEY)`
	orderRows = "INSERT INTO customers VALUES (1); INSERT INTO orders VALUES (1, 1)"
	// The new column locks items, which locks its parent.
	addOrderKeys = `ALTER TABLE orders ADD FOREIGN KEY (customer_id) REFERENCES customers;
		ALTER TABLE items ADD COLUMN note text, ADD FOREIGN KEY (order_id) REFERENCES orders`
)

func TestLockedTableKeepsItsStagedForeignKey(t *testing.T) {
	d := newStagedDatabase(t, addOrderKeys, orderSchema, orderRows)
	require.Contains(t, d.executeScript("DELETE FROM customers"), `ERROR 55P03: table "orders" is locked`)
	require.Contains(t, d.executeScript("UPDATE customers SET id = 2"), `ERROR 55P03: table "orders" is locked`)
}

func TestStageOfVersion2KeepsItsLocks(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute(orderSchema)
	stage := d.buildStage(d.startTransaction(addOrderKeys, Reconnaissance))
	stage.LockedTables = []txn.RelationID{d.loadCatalog().FindTable(catalog.GlobalSchema, "fares").ID}
	require.NoError(t, d.loadCatalog().SaveStage(d.store, stage))
	require.Empty(t, d.loadCatalog().FindTable("", "orders").ForeignKeys)
	require.True(t, d.loadCatalog().FindTable(catalog.GlobalSchema, "fares").IsLocked)
}

func TestLockedGlobalTableStaysReadable(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute(orderSchema + "; CREATE PROCEDURE add_fare(fare int) LANGUAGE sql AS $$ INSERT INTO global.fares VALUES (fare) $$")
	stage := d.buildStage(d.startTransaction(addOrderKeys, Reconnaissance))
	stage.LockedTables = []txn.RelationID{d.loadCatalog().FindTable(catalog.GlobalSchema, "fares").ID}
	d.stageChange(stage)
	d.mustExecute("INSERT INTO customers SELECT count(*) FROM global.fares")
	require.Contains(t, d.executeScript("INSERT INTO global.fares VALUES (1)"), "ERROR 55P03")
	require.Contains(t, d.executeScript("CALL add_fare(1)"), "ERROR 55P03")
	d.discardStage()
	d.mustExecute("CALL add_fare(1)")
}

func TestOnlyCallsOfAStagedChangeAwaitItsPublication(t *testing.T) {
	stage := &catalog.Stage{IsSinceVersion3: true, StartedAt: testNow, Home: 1, HasHomedRecord: true}
	staged, own, other := &catalog.Catalog{Stage: stage}, &DeferredCall{queuedAt: testNow}, &DeferredCall{queuedAt: testNow + 1}
	require.True(t, own.AwaitsPublication(staged, 1))
	require.False(t, own.AwaitsPublication(staged, 0))
	require.False(t, own.AwaitsPublication(catalog.NewEmpty(), 1))
	require.False(t, other.AwaitsPublication(staged, 1))
	stage.IsSinceVersion3, stage.StartedAt = false, 0
	require.True(t, other.AwaitsPublication(staged, 1))
}

func TestStagedChangeLocksAllOrNoneOfItsTruncatedTables(t *testing.T) {
	for _, lockedName := range []string{"riders", "other"} {
		d := newTestDatabase(t)
		d.mustExecute("CREATE TABLE plans (id int PRIMARY KEY); CREATE TABLE riders (plan_id int REFERENCES plans); CREATE TABLE other (id int)")
		stage := d.buildStage(d.startTransaction("TRUNCATE plans, riders", Reconnaissance))
		stage.LockedTables = []txn.RelationID{d.loadCatalog().FindTable("", lockedName).ID}
		d.stageChange(stage)
		require.Equal(t, lockedName == "riders", d.loadCatalog().FindTable("", "plans").IsLocked, lockedName)
	}
}
