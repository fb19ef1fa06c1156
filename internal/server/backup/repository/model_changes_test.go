package repository

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// These histories have continuous backups, in one epoch.

func TestRandomHistoriesWithChangesNeitherLoseNorLeakAValue(t *testing.T) {
	t.Cleanup(clusterversion.OverrideActive(clusterversion.Max))
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*historyCount/3; seed++ {
		require.Empty(t, runHistory(seed, "", counts, true), "seed %d", seed)
	}
	t.Log(counts)
	for _, event := range []string{"acknowledgements", "refusals", "inseparable holders", "archived values", "swept rows", "tentative omissions"} {
		require.Greater(t, counts[event], 10, event)
	}
}

const (
	noChangeHolders     defect = "an erasure ignores the holders that only changes have"
	sweepIgnoresChanges defect = "the sweep ignores the changes"
	noValuelessHolders  defect = "a continuous backup registers only the holders with values"
)

func TestRandomHistoriesWithChangesFindPlantedDefects(t *testing.T) {
	t.Cleanup(clusterversion.OverrideActive(clusterversion.Max))
	for planted, startSeed := range map[defect]uint64{noChangeHolders: 4, sweepIgnoresChanges: 32, noValuelessHolders: 706} {
		t.Run(string(planted), func(t *testing.T) {
			t.Parallel()
			requireDefectFound(t, planted, startSeed, true)
		})
	}
}

func (m *model) listChangeOperations() []weightedOperation {
	return []weightedOperation{
		{12, m.insertSubject}, {4, m.updateRow}, {7, m.deleteSubject}, {2, m.changeSchema}, {6, m.eraseSubject},
		{1, m.recordErasures}, {2, m.takeBackup}, {1, m.deleteBackup}, {2, m.sweepHolderRows},
	}
}

func (c *modelCluster) listChangeHolders(store *kvtest.Store, request holder.Request) ChangeHolders {
	if c.model.defect == noChangeHolders {
		return ChangeHolders{}
	}
	periods := map[string]InsertionPeriod{}
	for _, summary := range mustSucceed(catalog.ListBackups(c.store)) {
		periods[summary.ID] = InsertionPeriod{Start: summary.StartedAt}
	}
	getRow := func(key txn.Key) (row.Row, error) { return store.Get(key, 0) }
	return mustSucceed(c.repository.ListChangeHolders(c, request, HolderRows{Catalog: c.loadCatalog(), Periods: periods, GetRow: getRow}))
}

// listValuelessTargets returns the holders that b registers because it is continuous, whether or not they have values.
func (b *modelBackup) listValuelessTargets() (targets []holder.Target) {
	if !b.IsContinuous || b.cluster.model.defect == noValuelessHolders {
		return nil
	}
	definitions := mustSucceed(b.cluster.engine.LoadCatalog(b.state.store))
	for key := range b.state.store.All() {
		if t := definitions.GetTable(key.GetRelation()); t != nil && definitions.RecordsHolders(t) {
			targets = append(targets, mustSucceed(definitions.ReadTarget(key, func(key txn.Key) (row.Row, error) { return b.state.store.Get(key, 0) })))
		}
	}
	return targets
}

// archiveChanges adds the new values of the owner to its continuous backups.
func (m *model) archiveChanges() {
	for _, b := range m.backups {
		if !b.IsContinuous {
			continue
		}
		mustSucceed(0, m.reader.Refresh())
		if b.changeKeyring == nil {
			b.changeKeyring = mustSucceed(m.reader.LoadChangeKeyring(b.Backup))
		}
		b.changeKeyring.ApplyLedger()
		mustSucceed(0, m.owner.repository.AddTables(b.ID, m.owner.loadCatalog().ListBackupTables()))
		for _, value := range m.owner.listValues() {
			if !slices.ContainsFunc(b.values, func(other storedValue) bool { return other.writtenAt == value.writtenAt }) {
				value.isChange = true
				b.values = append(b.values, value)
				m.counts["archived values"]++
			}
		}
	}
}

func (b *modelBackup) readChange(value storedValue) valueAccess {
	return valueAccess{isRestorable: !slices.ContainsFunc(value.targets, func(target holder.Target) bool {
		_, exists := b.changeKeyring.DeriveSecret(target.GetSubject(), txn.Position{Era: b.cluster.era, Time: value.writtenAt})
		return !exists
	})}
}

// checkTentativeChanges checks that tentative makes a restore omit the changes of subject, and no others.
func (m *model) checkTentativeChanges(tentative Erasure, subject entity) {
	for _, b := range m.backups {
		if b.changeKeyring == nil {
			continue
		}
		restored := *b
		restored.changeKeyring = mustSucceed(m.reader.LoadChangeKeyring(b.Backup))
		restored.changeKeyring.ApplyErasures([]Erasure{tentative})
		for _, value := range b.values {
			if !value.isChange || !b.readChange(value).isRestorable {
				continue
			}
			entities, isOmitted := m.values[value.writtenAt].entities, !restored.readChange(value).isRestorable
			isPermitted := slices.ContainsFunc(entities, func(other entity) bool { return m.permittedThrough[other] >= value.writtenAt })
			if isOmitted != slices.Contains(entities, subject) && !isPermitted {
				panic(violation(fmt.Sprintf("tentative erasure of entity %d: %s has isOmitted=%t for the value of time %d", subject, b.Name, isOmitted, value.writtenAt)))
			} else if isOmitted {
				m.counts["tentative omissions"]++
			}
		}
	}
}
