package knownissues

import (
	"cmp"
	"sync"
)

// Each call makes at most one iteration. The concurrent calls make a guess stale.
func contendOnLoopWithGuard(c *cluster) string {
	const sessionCount, callCount = 4, 30
	c.openSession("eu").runSQL(`CREATE TABLE meters (id int PRIMARY KEY, units int, bill_count int); CREATE TABLE bills (id int PRIMARY KEY);
		INSERT INTO meters VALUES (1, 0, 0);
		CREATE PROCEDURE add_units(unit_count int) LANGUAGE plpgsql AS $$ DECLARE bill_id int; BEGIN
			UPDATE meters SET units = units + unit_count WHERE id = 1;
			LOOP
				UPDATE meters SET units = units - 10, bill_count = bill_count + 1 WHERE id = 1 AND units >= 10 RETURNING bill_count INTO bill_id;
				EXIT WHEN NOT FOUND;
				INSERT INTO bills VALUES (bill_id);
			END LOOP;
		END $$`)
	var callErrors [sessionCount]error
	var group sync.WaitGroup
	for i := range sessionCount {
		s := c.openSessionWithTimeout("eu", defaultStatementTimeout)
		group.Go(func() {
			for call := 0; call < callCount && callErrors[i] == nil; call++ {
				_, callErrors[i] = s.trySQL("CALL add_units(7)")
			}
		})
	}
	group.Wait()
	return cmp.Or(describeRaceErrors("53200", callErrors[:]...), describeRaceErrors("57014", callErrors[:]...))
}
