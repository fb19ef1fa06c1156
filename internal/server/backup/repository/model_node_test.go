package repository

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

// This file takes the steps that the nodes of package backup take.

type modelBackup struct {
	Backup
	cluster *modelCluster
	state   modelState
	values  []storedValue
	// secrets holds those under which the values are encrypted.
	secrets map[holder.Target]Secret
	// changeKeyring is nil unless the backup is continuous and complete.
	changeKeyring *ChangeKeyring
}

var errKilled = errors.New("the process is killed")

// useRepository calls use. If a kill is due, that ends the call at a random step, and a new process repeats it.
func (c *modelCluster) useRepository(use func(*Repository) error) error {
	m := c.model
	if m.isKillDue {
		var remainingCount atomic.Int64
		remainingCount.Store(m.random.Int64N(40))
		m.isKillDue, c.repository = false, m.volumes.startProcess(c.id, nil)
		victim := m.volumes.startProcess(c.id, nil)
		_ = victim.Refresh() // use meets the same error
		for i := range victim.copies {
			victim.copies[i] = memoryStore{&m.volumes[i], func(string) error {
				if remainingCount.Add(-1) < 0 {
					return errKilled
				}
				return nil
			}}
		}
		if errors.Is(use(victim), errKilled) {
			m.counts["kills"]++
		}
	}
	return use(c.repository)
}

func (m *model) scheduleKill(*modelCluster) { m.isKillDue = true }

// damageFile damages one copy of a file. The checks that follow read it, and the owner then repairs it after a restart.
func (m *model) damageFile(*modelCluster) {
	volume := &m.volumes[m.random.IntN(2)]
	// The order of concurrent writes must not change the random numbers.
	nameIndex, kind := m.random.Int(), chooseElement(m, slices.Sorted(maps.Keys(damages)))
	if m.purgeSecrets(nil); len(m.backups) > 0 {
		names := slices.DeleteFunc(volume.listNames(), func(name string) bool { return strings.Contains(name, temporarySeparator) })
		name := names[nameIndex%len(names)]
		damages[kind](volume.directories[path.Dir(name)], path.Base(name))
		m.reader, m.owner.repository = m.volumes.startProcess("", nil), m.volumes.startProcess(m.owner.id, nil)
		m.checkBackups()
		m.purgeSecrets(nil)
		m.counts["damaged files"]++
	}
}

func (m *model) recordErasures(c *modelCluster) {
	if c != m.owner && (m.defect != drillWritesLedger || !c.isDrill) {
		return
	}
	for len(c.pending) > 0 {
		e := c.pending[0]
		if m.defect == noRegistrationWait {
			e.InsertedBy = txn.Position{}
		}
		e.IsFromDrill = e.IsFromDrill && m.defect != takeOverSelectsHolder
		e.ChangeHolders = c.listChangeHolders(e.store, e.Request)
		var outcomes []Outcome
		mustSucceed(0, m.owner.useRepository(func(r *Repository) (err error) {
			outcomes, err = r.RecordErasures(c, []Commit{e.Commit})
			return err
		}))
		if !outcomes[0].IsRecorded {
			m.counts["registration waits"]++
			return
		}
		m.logStep(c, "record the erasure at %d", e.Position.Time)
		if c.pending = c.pending[1:]; e.entity != 0 {
			c.unacknowledged = append(c.unacknowledged, e)
		}
		if outcomes[0].Undecided != nil {
			m.counts["late questions"]++
			m.answerQuestion(c, e, outcomes[0].Undecided)
		}
	}
	for _, e := range c.unacknowledged {
		if mustSucceed(m.owner.repository.RecordErasures(c, []Commit{e.Commit}))[0].Undecided == nil && c == m.owner {
			m.requireErasure(e)
		}
	}
	c.unacknowledged = nil
	mustSucceed(0, m.owner.useRepository(func(r *Repository) error { return r.SettleAttempts(m.clock) }))
}

func (m *model) purgeSecrets(*modelCluster) {
	m.logStep(m.owner, "purge")
	for _, key := range modelKeys {
		share := Share{Index: int(GetShardNumber(encodeKey(key)) / shardsPerDirectory), Count: shardsPerDirectory}
		if m.defect != noPurge {
			mustSucceed(0, m.owner.useRepository(func(r *Repository) error { return r.Purge(share) }))
		}
	}
	m.purgedCount = len(m.requiredErasures)
}

// advanceBackup takes the next of the three steps of the backup of c.
func (m *model) advanceBackup(c *modelCluster) {
	b := m.runningBackups[c]
	var err error
	switch {
	case b == nil:
		err = m.startBackup(c)
	case b.Phase == Started:
		m.logStep(c, "register %s", b.Name)
		b.Phase, err = Registered, c.useRepository(func(r *Repository) error {
			var targets []holder.Target
			for _, value := range b.values {
				targets = append(targets, value.targets...)
			}
			if err := r.RegisterTargets(b.Backup, append(targets, b.listValuelessTargets()...)); err != nil {
				return err
			}
			return r.MarkRegistered(b.ID)
		})
	default:
		delete(m.runningBackups, c)
		err = m.completeBackup(b)
	}
	if c == m.owner {
		mustSucceed(0, err)
	} else if delete(m.runningBackups, c); !errors.Is(err, ErrNotOwner) {
		panic(violation("fence: a cluster that does not own the repository has advanced a backup"))
	}
}

func (m *model) startBackup(c *modelCluster) error {
	if m.defect != noRecordBeforeBackup {
		m.recordErasures(c)
	}
	b := &modelBackup{cluster: c, state: c.clone(), values: c.listValues(), secrets: map[holder.Target]Secret{}}
	for i := range b.values {
		if targets := b.values[i].targets; m.defect == singleSubjectSecret {
			b.values[i].targets = targets[len(targets)-1:]
		} else if m.defect == keyIsIdentity {
			targets[0].Holder.Insertion = holder.Insertion{}
		}
	}
	seal := txn.Seal{Era: c.era, Time: m.advanceClock()}
	name := fmt.Sprintf("backup%d", seal.Time)
	m.logStep(c, "start %s", name)
	m.runningBackups[c] = b
	isContinuous := m.hasChanges && m.random.IntN(3) > 0
	return c.useRepository(func(r *Repository) (err error) {
		if err = r.CreateBackup(name, name); err == nil && isContinuous {
			err = r.MakeContinuous(name)
		}
		if err == nil {
			b.Backup, err = r.StartBackup(name, seal, c.loadCatalog().ListBackupTables())
		}
		if err == nil {
			c.registerBackups([]*modelBackup{b})
		}
		return err
	})
}

func (m *model) completeBackup(b *modelBackup) error {
	if err := b.cluster.useRepository(func(r *Repository) error { return r.CompleteBackup(b.ID) }); err != nil {
		return err
	}
	m.logStep(b.cluster, "complete %s", b.Name)
	keyring := b.cluster.repository.NewKeyring(b.Backup)
	for _, value := range b.values {
		for _, target := range value.targets {
			b.secrets[target] = mustSucceed(keyring.GetKey(target)).Secret
		}
	}
	m.backups = append(m.backups, b)
	m.counts["backups"]++
	return nil
}

func (m *model) takeBackup(c *modelCluster) {
	for range 3 {
		m.advanceBackup(c)
	}
}

func (m *model) deleteBackup(c *modelCluster) {
	if c == m.owner && len(m.backups) > 0 {
		b := chooseElement(m, m.backups)
		m.logStep(c, "delete %s", b.Name)
		m.backups = slices.DeleteFunc(m.backups, func(other *modelBackup) bool { return other == b })
		mustSucceed(0, c.useRepository(func(r *Repository) error { return r.DeleteBackup(b.ID) }))
	}
}

func (m *model) sweepHolderRows(c *modelCluster) {
	if c != m.owner || m.runningBackups[c] != nil {
		return
	}
	m.logStep(c, "sweep")
	swept := map[string]row.Row{}
	minChangeTime := catalog.FindMinChangeTime(mustSucceed(catalog.ListBackups(c.store)))
	for key, stored := range c.store.All() {
		if key.GetRelation() != catalog.HolderRelation || catalog.ListInsertions(stored, minChangeTime) != nil && m.defect != sweepIgnoresChanges {
			continue
		}
		heldKey := c.loadCatalog().FindHeldKey(key)
		isLive := heldKey != nil && mustSucceed(c.store.Get(heldKey, 0)) != nil
		if !isLive && (m.defect == unconditionalSweep || len(mustSucceed(c.repository.SelectUnusedKeys([]string{string(key.PartitionValue())}))) > 0) {
			swept[string(key)] = nil
		}
	}
	c.putRows(swept)
	m.counts["swept rows"] += len(swept)
	if m.defect != unconditionalSweep {
		// The caller of an erasure means no holder that has left both the cluster and the backups.
		maps.DeleteFunc(c.lastEntities, func(key modelKey, _ entity) bool {
			source, _ := c.loadCatalog().FindHolderSource(catalog.TableIdentity(key.table))
			_, isSwept := swept[string(source.BuildKey(0, []byte(encodeKey(key.key))))]
			return isSwept
		})
	}
}

func (m *model) restoreBackup(*modelCluster) {
	if len(m.backups) == 0 {
		return
	}
	b := chooseElement(m, m.backups)
	c := m.newCluster(b.state.clone())
	m.logStep(c, "restore %s", b.Name)
	rows, readValue := map[string]row.Row{string(erasure.DrillKey): row.Row{}.AppendInt(1)}, m.openBackup(b)
	for _, value := range b.values {
		if access := readValue(value); !access.isRestorable || access.isTentative {
			rows[string(value.key)] = removeReferences(mustSucceed(c.store.Get(value.key, 0)))
		}
	}
	c.putRows(rows)
	c.registerBackups(m.backups)
	c.isDrill, c.cursor = true, m.reader.GetLastNumber()
	others := slices.DeleteFunc(m.clusters, func(other *modelCluster) bool { return other == m.owner })
	m.clusters = append(others[max(0, len(others)-1):], m.owner, c)
	m.counts["restores"]++
}

func (m *model) takeOverRepository(c *modelCluster) {
	if !c.isDrill {
		return
	}
	m.logStep(c, "take over")
	mustSucceed(0, c.useRepository((*Repository).TakeOver))
	c.isDrill, m.owner, m.ownerIDs = false, c, append(m.ownerIDs, c.id)
	for _, e := range c.pending {
		// A drill's erasure takes effect in the repository at its take-over.
		m.permitLoss(e.intendedEntity)
	}
	repeated, _ := c.repository.ListErasuresToRepeat(c.cursor)
	for i := 0; i < len(repeated) && m.defect != noRepetition; i++ {
		e := repeated[i]
		m.logStep(c, "repeat the erasure of key %s in %s", e.KeyText, e.TableName)
		m.commitErasure(c, c.runCall(sql.NewErasureRepetition(0, []erasure.Repetition{{Request: e.Request, Selected: e.Selected, Spared: e.Spared}})), m.intendedEntities[e.ID], 0)
	}
	if m.defect == repetitionAsksNothing {
		c.pending = slices.DeleteFunc(c.pending, func(e modelErasure) bool { return e.Answer == holder.Unconfirmed })
	}
	c.putRows(map[string]row.Row{string(erasure.DrillKey): nil})
	c.registerBackups(m.backups)
	for i := 0; i < len(c.pending) && m.defect != takeOverSelectsHolder; i++ {
		mustSucceed(c.repository.RecordErasures(c, []Commit{c.pending[i].Commit}))
	}
	mustSucceed(0, c.useRepository((*Repository).CompleteTakeOver))
	m.recordErasures(c)
	m.checkSuccessor(c)
	c.durableState = c.clone()
	m.counts["take-overs"]++
}

// recoverCluster loses the commits since the last erasure, which backups may have, and lowers the positions.
func (m *model) recoverCluster(c *modelCluster) {
	if m.recordErasures(c); c != m.owner || m.runningBackups[c] != nil {
		return
	}
	m.logStep(c, "recover")
	c.modelState, c.engine, c.era = c.durableState.clone(), sql.NewEngine(modelRegions), c.era-1
	if c.registerBackups(m.backups); m.defect != noEpochAfterRecovery {
		now := m.advanceClock()
		mustSucceed(0, c.useRepository(func(r *Repository) error { return r.RaiseEpoch(now, now) }))
	}
	m.counts["recoveries"]++
}
