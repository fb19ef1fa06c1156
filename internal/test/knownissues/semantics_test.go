package knownissues

func insertFromLockingQuery(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE payouts (id int PRIMARY KEY, is_paid bool); CREATE TABLE receipts (id int, settled_id int)")
	s.runSQL("CREATE FUNCTION settle_payout(p int) RETURNS int LANGUAGE sql AS 'UPDATE payouts SET is_paid = true WHERE id = p RETURNING id'")
	s.runSQL("INSERT INTO payouts VALUES (1), (2)")
	s.runSQL("INSERT INTO receipts SELECT id, settle_payout(id + 1) FROM payouts ORDER BY id FOR UPDATE")
	if rowCount := s.runSQL("SELECT count(*) FROM receipts"); rowCount != "1" {
		return rowCount + " receipts instead of 1"
	}
	return ""
}

func selectFromJoinedLockingQuery(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE refunds (id int PRIMARY KEY, is_paid bool)")
	s.runSQL("CREATE FUNCTION settle_refund(p int) RETURNS int LANGUAGE sql AS 'UPDATE refunds SET is_paid = true WHERE id = p RETURNING id'")
	s.runSQL("INSERT INTO refunds VALUES (1), (2), (3)")
	s.runSQL(`SELECT settle_refund(due.id) FROM (VALUES (1), (2)) v (id),
		LATERAL (SELECT id + 1 AS id FROM refunds WHERE id = v.id FOR UPDATE) due`)
	if rowCount := s.runSQL("SELECT count(*) FROM refunds WHERE is_paid"); rowCount != "1" {
		return rowCount + " refunds instead of 1"
	}
	return ""
}

func fetchModifiedRowUnderLimit(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE queued_jobs (id int PRIMARY KEY)")
	s.runSQL("INSERT INTO queued_jobs VALUES (1), (2)")
	return s.probeSQL(`BEGIN; DECLARE due CURSOR FOR SELECT id FROM queued_jobs ORDER BY id LIMIT 1 FOR UPDATE;
		DELETE FROM queued_jobs WHERE id = 1; FETCH due; ROLLBACK`)
}

func filterByUndividedConjunction(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE fees (id int PRIMARY KEY); CREATE TABLE charges (id int)")
	s.runSQL("CREATE FUNCTION charge_fee(p int) RETURNS bool LANGUAGE sql AS 'INSERT INTO charges VALUES (p) RETURNING true'")
	s.runSQL("CREATE FUNCTION charge_due_fee(p int) RETURNS bool LANGUAGE sql AS 'SELECT charge_fee(p) AND p = 1 AND random() < 2'")
	s.runSQL("INSERT INTO fees VALUES (1), (2)")
	s.runSQL("SELECT id FROM fees WHERE charge_due_fee(id)")
	if rowCount := s.runSQL("SELECT count(*) FROM charges"); rowCount != "1" {
		return rowCount + " charges instead of 1"
	}
	return ""
}

func filterAfterCostlierRoutine(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE fines (id int PRIMARY KEY); CREATE TABLE fine_charges (id int)")
	s.runSQL("CREATE FUNCTION charge_fine(p int) RETURNS bool LANGUAGE sql AS 'INSERT INTO fine_charges VALUES (p) RETURNING true'")
	s.runSQL("CREATE FUNCTION is_due(p int) RETURNS bool LANGUAGE plpgsql COST 1000 AS 'BEGIN RETURN p = 1; END'")
	s.runSQL("INSERT INTO fines VALUES (1), (2)")
	s.runSQL("SELECT id FROM fines WHERE is_due(id) AND charge_fine(id)")
	if rowCount := s.runSQL("SELECT count(*) FROM fine_charges"); rowCount != "2" {
		return rowCount + " charge instead of 2"
	}
	return ""
}

func truncateBeforeFill(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE drafts (id int PRIMARY KEY); CREATE SEQUENCE draft_numbers")
	s.runSQL("INSERT INTO drafts VALUES (1)")
	s.runSQL("ALTER TABLE drafts ADD COLUMN number bigint DEFAULT nextval('draft_numbers'); TRUNCATE drafts")
	return s.probeSQL("SELECT currval('draft_numbers')")
}

func filterWritingSubqueryByNegation(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE tolls (id int PRIMARY KEY); CREATE TABLE toll_charges (id int)")
	s.runSQL("CREATE FUNCTION charge_toll(p int) RETURNS int LANGUAGE sql AS 'INSERT INTO toll_charges VALUES (p) RETURNING id'")
	s.runSQL("INSERT INTO tolls VALUES (1), (2)")
	s.runSQL("SELECT id FROM (SELECT id, charge_toll(id) amount FROM tolls) q WHERE NOT (id <> 1 OR amount <> 1)")
	if rowCount := s.runSQL("SELECT count(*) FROM toll_charges"); rowCount != "1" {
		return rowCount + " charges instead of 1"
	}
	return ""
}

func sortByRepeatedNextval(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE SEQUENCE coupon_numbers")
	if rowCount := s.runSQL(`SELECT count(*) FROM (SELECT nextval('coupon_numbers') x, nextval('coupon_numbers') y
		FROM generate_series(1, 2) ORDER BY 1) q WHERE x <> y`); rowCount != "0" {
		return rowCount + " rows with two different values"
	}
	return ""
}
