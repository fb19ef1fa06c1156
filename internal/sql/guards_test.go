package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The account is empty only during the reconnaissance. The number of the entry comes from the statement that fails, so no probe finds it.
func TestRunWithoutGuardsCoversWhatADeclineSkips(t *testing.T) {
	for name, debit := range map[string]string{
		"update":      "UPDATE a SET balance = balance - 5, n = n + 1 WHERE id = 1 AND balance >= 5 RETURNING n INTO v",
		"check":       "UPDATE a SET balance = balance - 5, n = n + 1 WHERE id = 1 RETURNING n INTO v",
		"select":      "SELECT n + 1 INTO v FROM a WHERE id = 1 AND balance >= 5",
		"bounded add": "UPDATE a SET balance = balance - 5 WHERE id = 1 AND balance >= 5; v := CASE WHEN FOUND THEN 1 END",
	} {
		for _, mode := range []RunMode{ReconnaissanceAllBranches, ReconnaissanceWithoutGuards} {
			d := newTestDatabase(t)
			d.mustExecute(`CREATE TABLE a (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0), n int NOT NULL); CREATE TABLE e (n int PRIMARY KEY);
				CREATE FUNCTION pay() RETURNS int LANGUAGE plpgsql AS $$ DECLARE v int; BEGIN ` + debit + `;
					IF NOT FOUND THEN RETURN 0; END IF; INSERT INTO e VALUES (v); RETURN v; END $$`)
			d.mustExecute("INSERT INTO a VALUES (1, 0, 0)")
			run := d.startTransaction("SELECT pay()", mode)
			require.NotContains(t, d.executeScript("SELECT pay()"), "> 1", "%s: a later execution must apply the guard", name)
			d.mustExecute("UPDATE a SET balance = 9")
			store, _, err := d.replayRun(run)
			require.NoError(t, err)
			err = checkFootprint(run.store.Accesses, store.Accesses)
			require.Equal(t, mode == ReconnaissanceWithoutGuards, err == nil, "%s: %v", name, err)
		}
	}
}

func TestTrialEndsALoopThatOnlyItsGuardEnds(t *testing.T) {
	for _, body := range []string{"NULL", "IF v < 0 THEN PERFORM count(*) FROM generate_series(1, 2000); END IF", "BEGIN INSERT INTO e VALUES (v); EXCEPTION WHEN OTHERS THEN NULL; END"} {
		d := newTestDatabase(t)
		d.mustExecute(`CREATE TABLE a (id int PRIMARY KEY, points int, n int); CREATE TABLE e (n int PRIMARY KEY);
			CREATE PROCEDURE redeem() LANGUAGE plpgsql AS $$ DECLARE v int; BEGIN LOOP
				UPDATE a SET points = points - 1, n = n + 1 WHERE id = 1 AND points > 0 RETURNING n INTO v;
				EXIT WHEN NOT FOUND; ` + body + `; END LOOP; END $$`)
		d.mustExecute("INSERT INTO a VALUES (1, 2, 0)")
		run := d.startTransaction("CALL redeem()", Reconnaissance)
		trial := run.NewTrial()
		trial.RestartTrial(run.Transaction)
		call, err := trial.Bind(run.calls[0].Prepared, nil)
		require.NoError(t, err)
		_, err = trial.Run(d.loadCatalog(), d.cloneStore(d.home), call, ReconnaissanceWithoutGuards)
		require.Error(t, err, body)
		require.InDelta(t, 4096, trial.attempt.budget.StepCount, 100, body)
	}
}
