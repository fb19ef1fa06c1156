package knownissues

import (
	"strings"

	"github.com/stretchr/testify/require"
)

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

func truncateBeforeFill(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE drafts (id int PRIMARY KEY); CREATE SEQUENCE draft_numbers")
	s.runSQL("INSERT INTO drafts VALUES (1)")
	s.runSQL("ALTER TABLE drafts ADD COLUMN number bigint DEFAULT nextval('draft_numbers'); TRUNCATE drafts")
	return s.probeSQL("SELECT currval('draft_numbers')")
}

func copyNoRowsWithoutPrivilege(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE vaults (id int); CREATE ROLE visitor")
	s.runSQL("SET ROLE visitor")
	err := retryOperation(func() error {
		_, err := s.CopyFrom(c.t.Context(), strings.NewReader(""), "COPY vaults FROM STDIN")
		return err
	})
	if err == nil {
		return "COPY succeeded without INSERT"
	}
	require.Equal(c.t, "42501", getServerError(err).Code)
	return ""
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
