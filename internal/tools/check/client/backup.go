package client

import (
	"context"
	"fmt"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

// The subjects that PrepareBackup adds to each home, named for what happens to them after the backup.
const (
	overwrittenSubject = subjectsPerHome + iota
	deletedSubject
	deletedAndErasedSubject
	erasedSubject
)

func formatSecretKey(table, home string, id any) string {
	return fmt.Sprintf("%s/%s/%v", table, home, id)
}

func newErasure(home string, id int) *statement {
	return newStatement(fmt.Sprintf("CALL domicile.erase('subjects', '%s', %d)", home, id))
}

// runInHome repeats each of statements, which must be idempotent, until it succeeds.
func (w *Workload) runInHome(ctx context.Context, home string, statements ...*statement) error {
	for _, s := range statements {
		if err := w.retryAfterAnyError(ctx, w.gateways[home][0], func(c *connection) error { return c.runStatements(ctx, s) }); err != nil {
			return err
		}
	}
	return nil
}

// PrepareBackup adds subjects whose values follow an erasure, and returns the result of ReadAllSecrets.
func (w *Workload) PrepareBackup(ctx context.Context) (map[string]string, error) {
	for _, home := range w.regions {
		for id := overwrittenSubject; id <= erasedSubject; id++ {
			secret := fmt.Sprintf("%s%s-backup-%d", history.CanaryPrefix, home, id)
			err := w.runInHome(ctx, home, newErasure(home, id),
				newStatement("INSERT INTO subjects VALUES ($1, $2, $3) ON CONFLICT DO NOTHING", home, id, secret),
				newStatement("INSERT INTO copies VALUES ($1, $2, 0, $3) ON CONFLICT DO NOTHING", home, id, secret))
			if err != nil {
				return nil, err
			}
		}
	}
	return w.ReadAllSecrets(ctx)
}

// ReadAllSecrets returns the personal value of every row, or "" for NULL.
func (w *Workload) ReadAllSecrets(ctx context.Context) (map[string]string, error) {
	secrets := map[string]string{}
	for _, home := range w.regions {
		for table, query := range map[string]string{"subjects": selectSubjects, "copies": selectCopies} {
			err := w.runInHome(ctx, home, newStatement(query, home).withConsumer(func(rows [][]string) error {
				for _, row := range rows {
					secrets[formatSecretKey(table, home, row[0])] = row[1]
				}
				return nil
			}))
			if err != nil {
				return nil, err
			}
		}
	}
	return secrets, nil
}

// ChangeAfterBackup changes the subjects of PrepareBackup in home, and sets the erased ones to NULL in expected.
func (w *Workload) ChangeAfterBackup(ctx context.Context, home string, expected map[string]string) error {
	statements := []*statement{newStatement(updateSecret, home, overwrittenSubject, history.CanaryPrefix+home+"-after-backup")}
	for _, id := range []int{deletedSubject, deletedAndErasedSubject} {
		statements = append(statements, newStatement("DELETE FROM copies WHERE home = $1 AND subject_id = $2", home, id),
			newStatement("DELETE FROM subjects WHERE home = $1 AND id = $2", home, id))
	}
	for _, id := range []int{deletedAndErasedSubject, erasedSubject} {
		statements = append(statements, newErasure(home, id))
		expected[formatSecretKey("subjects", home, id)], expected[formatSecretKey("copies", home, id)] = "", ""
	}
	return w.runInHome(ctx, home, statements...)
}
