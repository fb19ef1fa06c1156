package sim

import (
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The first three tables are the relations of the key-value programs, so sessions read and contend for their rows.
const schema = `
CREATE TABLE accounts (balance bigint NOT NULL CHECK (balance >= 0), name personal.text, home region, id bigint, PRIMARY KEY (home, id));
CREATE TABLE items (amount bigint NOT NULL, name personal.text, home region, account_id bigint, number bigint,
	PRIMARY KEY (home, account_id, number), FOREIGN KEY (home, account_id) REFERENCES accounts (home, id));
CREATE TABLE global.rates (amount bigint NOT NULL, id bigint PRIMARY KEY);
CREATE TABLE jobs (home region, id bigint, queue bigint NOT NULL, priority bigint NOT NULL, PRIMARY KEY (home, id));
CREATE INDEX ON jobs (home, queue, priority);
CREATE FUNCTION get_fee() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN 0; END $$;
CREATE FUNCTION transfer(source_home region, source bigint, target_home region, target bigint, total bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE debit bigint := total + get_fee();
BEGIN
	UPDATE accounts SET balance = balance + total WHERE home = target_home AND id = target;
	UPDATE accounts SET balance = balance - debit WHERE home = source_home AND id = source;
	RETURN debit;
END $$;
CREATE FUNCTION append_item(item_home region, account bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE item bigint;
BEGIN
	UPDATE accounts SET balance = balance + 1 WHERE home = item_home AND id = account RETURNING balance % 16 INTO item;
	IF NOT FOUND THEN RAISE EXCEPTION 'no account'; END IF;
	INSERT INTO items VALUES (item, NULL, item_home, account, item);
	RETURN item;
END $$;
CREATE FUNCTION advance_job(job_home region, source bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE head bigint;
BEGIN
	SELECT id INTO head FROM jobs WHERE home = job_home AND queue = source ORDER BY priority, id LIMIT 1;
	UPDATE jobs SET queue = 1 - source, priority = priority + 1 WHERE home = job_home AND id = head;
	RETURN head;
END $$`

const (
	// sqlAccountCount adds accounts that no key-value program contends for, so that write sets resolve.
	sqlAccountCount = accountCount + 4
	accountQuery    = `SELECT balance, name FROM accounts WHERE home = $1 AND id = $2`
	// statementTimeout is the default of a client.
	statementTimeout = 10 * time.Second
)

// sqlCall is a statement with its arguments.
type sqlCall struct {
	statement *parser.Statement
	arguments []value.Value
}

// buildCalls returns the statements of text. An argument is an int64, a string or a txn.Home.
func (s *simulation) buildCalls(text string, arguments ...any) (calls []sqlCall) {
	if s.statements[text] == nil {
		parsed, err := parser.Parse(text)
		s.check(err)
		s.statements[text] = parsed
	}
	var values []value.Value
	for _, argument := range arguments {
		switch typed := argument.(type) {
		case txn.Home:
			values = append(values, value.NewText(s.topology.GetHomeName(typed)))
		case string:
			values = append(values, value.NewText(typed))
		default:
			values = append(values, value.NewInt(typed.(int64)))
		}
	}
	for _, statement := range s.statements[text] {
		calls = append(calls, sqlCall{statement, values})
	}
	return calls
}

func (s *simulation) generateQuery(region txn.Home) []sqlCall {
	home, id := s.pickHome(region), s.random.Int64N(sqlAccountCount)
	switch s.random.IntN(12) {
	case 0, 1, 2:
		return s.buildCalls(accountQuery, home, id)
	case 3, 4:
		return s.buildCalls(`SELECT number, amount, name FROM items WHERE home = $1 AND account_id = $2 ORDER BY number`, home, id)
	case 5:
		return s.buildCalls(`SELECT number, amount FROM items WHERE home = $1 AND account_id = $2 ORDER BY number DESC LIMIT 2`, home, id)
	case 6:
		return s.buildCalls(`SELECT count(*), sum(amount) FROM items WHERE home = $1`, home)
	case 7:
		return s.buildCalls(`SELECT balance, (SELECT sum(amount) FROM global.rates) FROM accounts WHERE home = $1 AND id = $2`, home, id)
	case 8:
		return s.buildCalls(`SELECT j.id, a.balance, a.name FROM jobs j JOIN accounts a ON a.home = j.home AND a.id = j.id
			WHERE j.home = $1 AND j.queue = $2 ORDER BY j.priority, j.id`, home, id%2)
	case 9:
		return s.buildCalls(`SELECT account_id, number, name FROM items WHERE home = $1 ORDER BY account_id DESC, number DESC LIMIT 20`, home)
	case 10:
		return s.buildCalls(`SELECT id FROM accounts WHERE home = $1 AND right(name, 1) < '5' ORDER BY id`, region)
	default:
		return s.buildCalls(`SELECT home, balance FROM accounts WHERE home IN ($1, $2) AND id = $3 ORDER BY home`, home, s.pickHome(region), id)
	}
}

// generateWrite returns a statement that may share a transaction with any other that it or generateQuery returns.
func (s *simulation) generateWrite(region txn.Home) []sqlCall {
	home, id, amount := s.pickHome(region), s.random.Int64N(sqlAccountCount), s.random.Int64N(30)
	s.nextReferenceSerial++
	name := fmt.Sprintf("%s%d", getCanaryPrefix(region), s.nextReferenceSerial)
	switch s.random.IntN(13) {
	case 0, 1:
		return s.buildCalls(`INSERT INTO accounts VALUES ($1, $2, $3, $4) ON CONFLICT (home, id) DO UPDATE SET name = excluded.name`, amount, name, region, id)
	case 2:
		return s.buildCalls(`UPDATE accounts SET balance = (balance + $3) % 30 WHERE home = $1 AND id = $2 RETURNING balance, name`, home, id, amount)
	case 3:
		return s.buildCalls(`UPDATE accounts SET balance = balance + $3 WHERE home = $1 AND id = $2`, home, id, amount-15)
	case 4:
		return s.buildCalls(`SELECT append_item($1, $2)`, home, id)
	case 5:
		return s.buildCalls(`DELETE FROM items WHERE home = $1 AND account_id = $2 AND number BETWEEN $3 AND $3 + 2`, home, id, amount/2)
	case 6:
		return s.buildCalls(`UPDATE items SET name = (SELECT name FROM accounts WHERE home = $1 AND id = $2)
			WHERE home = $1 AND account_id = $2 AND number = $3`, home, id, amount/2)
	case 7:
		return s.buildCalls(`INSERT INTO jobs VALUES ($1, $2, 0, $3) ON CONFLICT (home, id) DO UPDATE SET priority = excluded.priority`, home, id, amount)
	case 8:
		return s.buildCalls(`UPDATE accounts SET name = $3 || right(name, 2) WHERE home = $1 AND id = $2 RETURNING name`, region, id, name+".")
	case 9:
		return s.buildCalls(`UPDATE jobs SET priority = (SELECT sum(balance) % 30 FROM accounts WHERE home = $1 AND id >= 7) WHERE home = $1 AND id = $2`, home, id)
	case 10:
		return s.buildCalls(`UPDATE jobs SET priority = priority / 2 WHERE home = $1 AND queue = $2 AND priority > $3`, home, id%2, amount)
	default:
		return s.buildCalls(`SELECT advance_job($1, $2)`, home, id%2)
	}
}

// startSQLRead starts a read-only transaction through n.
func (s *simulation) startSQLRead(n *node) {
	t := s.newSQLTransaction(s.generateQuery(n.region))
	if s.random.IntN(4) == 0 {
		// The repeated query must give its first result, unless a value in that was erased meanwhile.
		t.calls = append(append(t.calls, s.generateQuery(n.region)...), t.calls[0])
		t.isInteractive = s.random.IntN(2) == 0
	}
	n.startSQLTransaction(t)
}

// startSQLWrite starts a transaction that writes through n.
func (s *simulation) startSQLWrite(n *node) {
	t, home, id := s.newSQLTransaction(nil), s.pickHome(n.region), s.random.Int64N(sqlAccountCount)
	switch choice := s.random.IntN(100); {
	case choice < 1:
		t.calls = s.buildCalls(fmt.Sprintf(`CREATE OR REPLACE FUNCTION get_fee() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN %d; END $$`, id%3))
	case choice < 2:
		t.calls = s.buildCalls(`UPDATE global.rates SET amount = amount + 1 WHERE id = $1 RETURNING amount`, id%2)
	case choice < 10:
		t.calls = s.buildCalls(`CALL domicile.erase('accounts', $1, $2::bigint)`, home, id)
		t.onCommit = func() { s.readErasedSubject(home, id) }
	case choice < 30:
		t.calls = s.buildCalls(`SELECT transfer($1, $2, $3, $4, $5)`, n.region, s.random.Int64N(sqlAccountCount), home, id, s.random.Int64N(10))
	case choice < 50:
		t.calls = append(append(s.generateQuery(n.region), s.generateWrite(n.region)...), s.generateQuery(n.region)...)
		t.isInteractive = choice < 44
	default:
		t.calls = s.generateWrite(n.region)
	}
	if choice := s.random.IntN(20); choice < 4 && home == n.region {
		s.nextReferenceSerial++
		t.idempotencyKey = fmt.Sprint("key-", s.nextReferenceSerial)
		if choice == 0 {
			s.resendTransaction(n.region, t)
		}
	}
	n.startSQLTransaction(t)
}

// readErasedSubject reads an account through each zone of its home. Some have yet to execute its erasure.
func (s *simulation) readErasedSubject(home txn.Home, id int64) {
	for zone := 0; zone < placement.ZonesPerRegion && home != s.topology.GetWorld(); zone++ {
		nodes := s.topology.ListZoneNodes(home, zone)
		s.nodes[nodes[s.random.IntN(len(nodes))]-1].startSQLTransaction(s.newSQLTransaction(s.buildCalls(accountQuery, home, id)))
	}
}

func (s *simulation) newSQLTransaction(calls []sqlCall) *sqlTransaction {
	modes := [...]gateway.ReadMode{gateway.ReadFresh, gateway.ReadFresh, gateway.ReadFresh, gateway.ReadSession, gateway.ReadStale}
	t := &sqlTransaction{sqlRequest: sqlRequest{calls: calls, mode: modes[s.random.IntN(len(modes))], timeout: statementTimeout}}
	// An outage of one node must leave no outcome unknown.
	if choice, delay := s.random.IntN(40), time.Millisecond+s.drawDuration(20*time.Millisecond); s.options.OutageNode == 0 && choice < 2 {
		t.timeout = delay
	} else if s.options.OutageNode == 0 && choice == 2 {
		t.cancelDelay = delay
	}
	if t.mode != gateway.ReadStale && s.random.IntN(10) == 0 {
		t.handedToken = s.lastToken
	}
	return t
}

// resendTransaction repeats t, which has an idempotency key, through any node of region.
func (s *simulation) resendTransaction(region txn.Home, t *sqlTransaction) {
	nodes := s.topology.ListRegionNodes(region)
	s.scheduleUnlessDraining(s.drawDuration(20*time.Millisecond), func() {
		s.nodes[nodes[s.random.IntN(len(nodes))]-1].startSQLTransaction(&sqlTransaction{sqlRequest: t.sqlRequest})
	})
}

// askForStatus calls domicile.transaction_status for the ticket of t through any node.
func (s *simulation) askForStatus(t *sqlTransaction, ticket string) {
	s.scheduleUnlessDraining(s.drawDuration(2*statusPollInterval), func() {
		question := s.newSQLTransaction(s.buildCalls(`SELECT domicile.transaction_status($1)`, ticket))
		question.statusOf = t
		s.pickNode().startSQLTransaction(question)
	})
}

// buildSchemaCalls returns the DDL of text, and gives the catalog the active cluster version.
func (s *simulation) buildSchemaCalls(text string) []sqlCall {
	calls, version := s.buildCalls(text), clusterversion.GetActive()
	if version == clusterversion.First {
		return calls
	}
	raise := sql.NewClusterVersionRaise(version)
	statement, err := parser.ParseInternal(raise.Text)
	s.check(err)
	return append(calls, sqlCall{statement, raise.Arguments})
}

// createSchema runs the DDL through any node, again and again until the global log has it.
func (s *simulation) createSchema() {
	const retryInterval = 250 * time.Millisecond
	for _, t := range s.sqlTransactions {
		if len(t.records) > 0 && s.observer.records[t.records[0].ID] != nil {
			return
		}
	}
	s.pickNode().startSQLTransaction(&sqlTransaction{sqlRequest: sqlRequest{calls: s.buildSchemaCalls(schema), createsSchema: true}})
	s.scheduleUnlessDraining(retryInterval, s.createSchema)
}
