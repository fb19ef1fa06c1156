package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

// PurgeEvidence says which personal values the files of a home must and must not hold.
type PurgeEvidence struct {
	// Live holds the values that rows refer to. Dead holds every other value that a client sent.
	Live, Dead []string
}

// WaitForPurge makes one more erasure in each home, and returns once domicile.erasures reports every erasure
// purged. It changes subjects, so it must follow ReadFinalState.
func (w *Workload) WaitForPurge(ctx context.Context) (evidence PurgeEvidence, err error) {
	isLive := map[string]bool{}
	for _, home := range w.regions {
		erased, control := history.CanaryPrefix+home+"-last-erased", history.CanaryPrefix+home+"-control"
		evidence.Dead = append(evidence.Dead, erased)
		collectValues := func(rows [][]string) error {
			for _, row := range rows {
				isLive[row[1]] = true
			}
			return nil
		}
		err := w.runInHome(ctx, home, newStatement(updateSecret, home, 0, erased), newStatement(updateSecret, home, 1, control), newErasure(home, 0),
			newStatement(selectSubjects, home).withConsumer(collectValues), newStatement(selectCopies, home).withConsumer(collectValues))
		if err != nil {
			return PurgeEvidence{}, err
		}
		evidence.Live = append(evidence.Live, control)
	}
	// The homes purge concurrently, so the waits start after the last erasure.
	for _, home := range w.regions {
		s := newStatement("SELECT count(*), count(purged_at), max(pending_nodes) FROM domicile.erasures").withConsumer(func(rows [][]string) error {
			if total, purged := rows[0][0], rows[0][1]; total == "0" || purged != total {
				return fmt.Errorf("%s of %s erasures are purged in %s, pending on %q", purged, total, home, rows[0][2])
			}
			return nil
		})
		if err := w.runInHome(ctx, home, s); err != nil {
			return PurgeEvidence{}, err
		}
	}
	for _, o := range w.history.Operations {
		if o.Kind != history.KindWriteSecret {
			continue
		}
		if value := o.Secrets[0].Value; isLive[value] {
			evidence.Live = append(evidence.Live, value)
		} else {
			evidence.Dead = append(evidence.Dead, value)
		}
	}
	return evidence, nil
}

// ErasureProbe is an erased subject that no other client uses.
type ErasureProbe struct {
	Home, Canary string
	id           int64
}

// ProbeErasure stores a new subject through gateway, and erases it.
func (w *Workload) ProbeErasure(ctx context.Context, gateway Gateway) (probe ErasureProbe, err error) {
	err = w.retryAfterAnyError(ctx, gateway, func(c *connection) error {
		id := w.allocateID()
		probe = ErasureProbe{Home: gateway.Region, Canary: fmt.Sprintf("%s%s-%d-probe", history.CanaryPrefix, gateway.Region, id), id: id}
		return c.runStatements(ctx, newStatement("INSERT INTO erasure_probes VALUES ($1, $2, $3)", probe.Home, id, probe.Canary),
			newStatement(fmt.Sprintf("CALL domicile.erase('erasure_probes', '%s', %d)", probe.Home, id)))
	})
	return probe, err
}

// ListPurgedCanaries returns the values of those of probes whose erasures gateway reports as purged.
func (w *Workload) ListPurgedCanaries(ctx context.Context, gateway Gateway, probes []ErasureProbe) (canaries []string, err error) {
	query := newStatement("SELECT subject_id FROM domicile.erasures WHERE subject_table = 'erasure_probes' AND purged_at IS NOT NULL")
	query.consume = func(rows [][]string) error {
		for _, probe := range probes {
			if slices.ContainsFunc(rows, func(row []string) bool { return row[0] == fmt.Sprint(probe.id) }) {
				canaries = append(canaries, probe.Canary)
			}
		}
		return nil
	}
	err = w.retryAfterAnyError(ctx, gateway, func(c *connection) error { return c.runStatements(ctx, query) })
	return canaries, err
}
