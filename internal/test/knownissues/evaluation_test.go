package knownissues

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
)

// Settling the first invoice settles the second too, so the statement must not reach that one as open.
func joinLimitedLockingSubquery(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(`CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE invoices (id int PRIMARY KEY, customer_id int, settlement_count int);
		CREATE FUNCTION settle_invoice(invoice_id int) RETURNS void LANGUAGE sql AS
			'UPDATE invoices SET settlement_count = settlement_count + 1 WHERE id = invoice_id OR settlement_count = 0'`)
	s.runSQL("INSERT INTO customers VALUES (1); INSERT INTO invoices VALUES (1, 1, 0), (2, 1, 0)")
	violation := s.probeSQL(`SELECT settle_invoice(due.id) FROM (SELECT * FROM invoices WHERE settlement_count = 0 ORDER BY id LIMIT 5 FOR UPDATE) due
		JOIN customers ON customers.id = due.customer_id`)
	if strings.HasPrefix(violation, "0A000") {
		return ""
	}
	if s.runSQL("SELECT max(settlement_count) FROM invoices") == "2" {
		return "an invoice is settled twice"
	}
	return violation
}

func callRoutineBelowFalseCondition(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(`CREATE TABLE members (id int PRIMARY KEY); CREATE TABLE campaigns (id int PRIMARY KEY); CREATE TABLE reminders (id int PRIMARY KEY);
		CREATE FUNCTION send_reminder(member_id int) RETURNS int LANGUAGE sql AS 'INSERT INTO reminders VALUES (member_id) RETURNING id'`)
	s.runSQL("INSERT INTO members VALUES (1), (2), (3)")
	violation := s.probeSQL("SELECT * FROM (SELECT send_reminder(id) FROM members) sent WHERE EXISTS (SELECT 1 FROM campaigns)")
	if strings.HasPrefix(violation, "0A000") {
		return ""
	}
	if callCount := s.runSQL("SELECT count(*) FROM reminders"); callCount != "0" {
		return "the routine ran " + callCount + " times for a query without rows"
	}
	return violation
}

func lookUpIntervalTextInOtherStyle(c *cluster) string {
	const query = "SELECT count(*) FROM rentals WHERE duration::text = 'PT3H'"
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE rentals (id int PRIMARY KEY, duration interval)")
	s.runSQL("INSERT INTO rentals VALUES (1, '3 hours')")
	s.runSQL("SET IntervalStyle = iso_8601")
	require.Equal(c.t, "1", s.runSQL(query))
	violation := s.probeSQL("CREATE INDEX ON rentals ((duration::text))")
	if strings.HasPrefix(violation, "42P17") {
		return ""
	}
	if s.runSQL(query) == "0" {
		return "the index hides a matching row"
	}
	return violation
}

func sleepAfterSetConfigOfTimeout(c *cluster) string {
	violation := c.openSession("eu").probeSQL("SELECT set_config('statement_timeout', '200', true); SELECT pg_sleep(1)", "57014")
	if violation == "" {
		return "a sleep of 1 s outlasts a statement_timeout of 0.2 s"
	} else if strings.HasPrefix(violation, "57014") {
		return ""
	}
	return violation
}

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

func commitAfterLogarithms(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE signals (id int PRIMARY KEY, power numeric, level numeric, label text)")
	s.runSQL("INSERT INTO signals SELECT g, g + 0.5, 0, 'signal' FROM generate_series(1, 1000) g")
	formatBlock := func(level string) []string {
		return []string{"BEGIN", "UPDATE signals SET level = " + level, "UPDATE signals SET label = label || '!' WHERE id = 1"}
	}
	startedAt := time.Now()
	s.runSQL(append(formatBlock("ln(power)"), "COMMIT")...)
	timeout := 2*time.Second + 2*time.Since(startedAt)
	s.runSQL(formatBlock("log(power)")...)
	_, err := s.trySQL(fmt.Sprintf("SET statement_timeout = %d", timeout.Milliseconds()), "COMMIT")
	if code := getServerError(err).Code; code == "40003" || code == "57014" {
		return "COMMIT times out without a conflict"
	}
	return describeRaceErrors("", err)
}

func insertWithDefaultFromTextNow(c *cluster) string {
	s := c.openSession("eu")
	if strings.HasPrefix(s.probeSQL("CREATE TABLE visits (id int PRIMARY KEY, day date DEFAULT ('now'::text)::date)"), "0A000") {
		return ""
	}
	return s.probeSQL("INSERT INTO visits (id) VALUES (1)")
}

func convertColumnToTypeOfItsDefault(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TYPE parcel_size AS ENUM ('small', 'large')")
	s.runSQL("CREATE TABLE parcels (id int PRIMARY KEY, size text DEFAULT 'small'::parcel_size)")
	return s.probeSQL("ALTER TABLE parcels ALTER size TYPE parcel_size USING size::parcel_size")
}

func violateDeferredKeyInWholeBlock(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE employees (id int PRIMARY KEY, manager_id int REFERENCES employees DEFERRABLE INITIALLY DEFERRED)")
	err := retryOperation(func() error {
		s.runSQL("ROLLBACK")
		return s.Exec(c.t.Context(), "BEGIN; INSERT INTO employees VALUES (1, 2); COMMIT").Close()
	})
	require.Equal(c.t, "23503", getServerError(err).Code, "%v", err)
	return s.probeSQL("SELECT 1")
}
