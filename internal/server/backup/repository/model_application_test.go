package repository

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// This file is the application. It knows which entity each row stands for, and answers questions truthfully.

var (
	modelKeys = []int64{1, 2}
	// replaceableNames are those of the tables without links, which are created, dropped, renamed and swapped.
	replaceableNames = []string{"riders", "staff", "users"}
	// linkedColumns defines the other tables. A trip belongs to a driver by its key prefix, and a card by an owner link.
	linkedColumns = [][2]string{
		{"drivers", "id int PRIMARY KEY"},
		{"trips", "id int REFERENCES drivers ON DELETE CASCADE, number int DEFAULT 1, PRIMARY KEY (id, number)"},
		{"cards", "id int PRIMARY KEY, driver_id int CONSTRAINT cards_data_subject REFERENCES drivers ON DELETE CASCADE"},
	}
)

func encodeKey(key int64) string { return string(txn.Key{}.AppendInt(key)) }

func (c *modelCluster) createTable(name, columns string) holder.Table {
	c.executeStatement(fmt.Sprintf("CREATE TABLE %s (note personal.text, %s)", name, columns))
	table := holder.Table(c.loadCatalog().FindTable("", name).GetIdentity())
	c.tables[name], c.model.populations[table] = table, table
	return table
}

func (c *modelCluster) findTableName(table holder.Table) string {
	for name, other := range c.tables {
		if other == table {
			return name
		}
	}
	return ""
}

func (c *modelCluster) listRowKeys() []modelKey {
	return slices.SortedFunc(maps.Keys(c.rows), func(a, b modelKey) int {
		return cmp.Or(cmp.Compare(a.table.CreatedAt, b.table.CreatedAt), cmp.Compare(a.key, b.key))
	})
}

func (m *model) chooseSubjectTable(tables map[string]holder.Table) string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(tables)), func(name string) bool { return name == "trips" })
	if len(names) == 0 {
		return ""
	}
	return chooseElement(m, names)
}

// writeRow inserts or updates the row at key, and may give it an owner or a trip.
func (m *model) writeRow(c *modelCluster, key modelKey, subject entity) {
	name, written := c.findTableName(key.table), modelRow{entity: subject}
	columns, values := "note", "'value'"
	if name == "cards" {
		columns, values = "note, driver_id", "'value', NULL"
		if owner := (modelKey{c.tables["drivers"], chooseElement(m, modelKeys)}); c.rows[owner].entity != 0 {
			written.owner, values = owner, fmt.Sprintf("'value', %d", owner.key)
		}
	}
	_, exists := c.rows[key]
	if exists {
		c.executeStatement(fmt.Sprintf("UPDATE %s SET (%s) = ROW(%s) WHERE id = %d", name, columns, values, key.key))
	} else {
		c.executeStatement(fmt.Sprintf("INSERT INTO %s (id, %s) VALUES (%d, %s) -- entity %d", name, columns, key.key, values, subject))
		c.lastEntities[key], m.insertions = subject, append(m.insertions, modelInsertion{key, m.clock, subject})
	}
	c.rows[key], m.values[m.clock] = written, valueOrigin{[]entity{subject, c.rows[written.owner].entity}, c.id}
	if name == "drivers" && m.random.IntN(2) == 0 {
		c.executeStatement(fmt.Sprintf("INSERT INTO trips (id, note) VALUES (%d, 'value') ON CONFLICT (id, number) DO UPDATE SET note = excluded.note", key.key))
		m.values[m.clock] = valueOrigin{[]entity{subject}, c.id}
	}
}

// listInsertions returns those of the key in every copy of its table.
func (m *model) listInsertions(key modelKey) []modelInsertion {
	return slices.DeleteFunc(slices.Clone(m.insertions), func(other modelInsertion) bool {
		return other.key != key.key || m.populations[other.table] != m.populations[key.table]
	})
}

func (m *model) insertSubject(c *modelCluster) {
	name := m.chooseSubjectTable(c.tables)
	if key := (modelKey{c.tables[name], chooseElement(m, modelKeys)}); name != "" && c.rows[key].entity == 0 {
		subject := entity(m.advanceClock())
		if earlier := m.listInsertions(key); len(earlier) > 0 && m.random.Float64() < 0.4 {
			subject = chooseElement(m, earlier).entity
		}
		m.writeRow(c, key, subject)
	}
}

func (m *model) updateRow(c *modelCluster) {
	if len(c.rows) > 0 {
		key := chooseElement(m, c.listRowKeys())
		m.writeRow(c, key, c.rows[key].entity)
	}
}

func (m *model) deleteSubject(c *modelCluster) {
	if len(c.rows) > 0 {
		key := chooseElement(m, c.listRowKeys())
		c.executeStatement(fmt.Sprintf("DELETE FROM %s WHERE id = %d", c.findTableName(key.table), key.key))
		maps.DeleteFunc(c.rows, func(other modelKey, r modelRow) bool { return other == key || r.owner == key })
	}
}

func (m *model) changeSchema(c *modelCluster) {
	name := chooseElement(m, replaceableNames)
	table, exists := c.tables[name]
	freeNames := slices.DeleteFunc(slices.Clone(replaceableNames), func(other string) bool { return c.tables[other] != holder.Table{} })
	switch action := m.random.IntN(5); {
	case action == 4 && c.tables["drivers"] != holder.Table{}:
		table = c.tables["drivers"]
		c.executeStatement("TRUNCATE drivers, trips, cards")
	case !exists:
		c.createTable(name, "id int PRIMARY KEY")
		return
	case action == 0 && len(freeNames) > 0:
		newName := chooseElement(m, freeNames)
		c.executeStatement(fmt.Sprintf("ALTER TABLE %s RENAME TO %s", name, newName))
		delete(c.tables, name)
		c.tables[newName] = table
		return
	case action == 1:
		c.executeStatement("DROP TABLE " + name)
		delete(c.tables, name)
		c.droppedTables[name] = table
	case action == 2:
		m.swapTable(c, name)
	default:
		c.executeStatement("TRUNCATE " + name)
	}
	maps.DeleteFunc(c.rows, func(key modelKey, r modelRow) bool { return key.table == table || r.owner.table == table })
}

// swapTable replaces a table by a copy.
func (m *model) swapTable(c *modelCluster, name string) {
	table, replacement := c.tables[name], c.createTable("replacement", "id int PRIMARY KEY")
	m.populations[replacement] = m.populations[table]
	for _, key := range c.listRowKeys() {
		if key.table == table {
			m.writeRow(c, modelKey{replacement, key.key}, c.rows[key].entity)
		}
	}
	c.executeStatement("DROP TABLE " + name)
	c.executeStatement("ALTER TABLE replacement RENAME TO " + name)
	delete(c.tables, "replacement")
	c.tables[name], c.droppedTables[name] = replacement, table
}

// chooseErasure returns the arguments of an erasure and the entity that its caller means, or 0. That is the key's last holder
// in the cluster, or an unerased one that a backup has. The caller names a dropped table only if no live table is its copy.
func (m *model) chooseErasure(c *modelCluster) (arguments string, _ entity) {
	tables := map[string]holder.Table{}
	if len(mustSucceed(catalog.ListBackups(c.store))) > 0 {
		tables = maps.Clone(c.droppedTables)
	}
	for _, live := range c.tables {
		maps.DeleteFunc(tables, func(_ string, dropped holder.Table) bool { return m.populations[dropped] == m.populations[live] })
	}
	maps.Copy(tables, c.tables)
	name := m.chooseSubjectTable(tables)
	key := modelKey{tables[name], chooseElement(m, modelKeys)}
	entities := []entity{c.lastEntities[key]}
	backedUp := m.listRestorableInsertions()
	for _, insertion := range m.listInsertions(key) {
		if backedUp[insertion.time] {
			entities = append(entities, insertion.entity)
		}
	}
	return fmt.Sprintf("'%s', 'eu', %d", name, key.key), chooseElement(m, entities)
}

func (m *model) eraseSubject(c *modelCluster) {
	arguments, subject := m.chooseErasure(c)
	if subject == 0 {
		return
	}
	call := fmt.Sprintf("CALL domicile.erase(%s)", arguments)
	if preview := c.previewErasure(call); preview.Undecided != nil {
		m.counts["refusals"]++
		if m.checkRefusal(preview); m.runningBackups[c] != nil && m.runningBackups[c].Phase < Registered && m.defect != incompleteQuestion {
			return
		}
		for _, target := range preview.Selected {
			preview.Undecided = append(preview.Undecided, Candidate{Target: target})
		}
		if call = m.formatAnswer(arguments, subject, preview.Undecided); m.hasChanges && c.previewErasure(call).Undecided != nil {
			m.counts["inseparable holders"]++
			return
		} else if m.hasChanges {
			m.checkTentativeChanges(c.previewErasure(call), subject)
		}
	}
	m.logStep(c, "%s -- entity %d", call, subject)
	m.commitErasure(c, c.runCall(sql.InternalCall{Text: call}), subject, subject)
	if m.random.Float64() < 0.7 {
		m.recordErasures(c)
	}
}

func (c *modelCluster) previewErasure(call string) Erasure {
	return mustSucceed(c.repository.PreviewErasures(c, c.listCommits(c.runCall(sql.InternalCall{Text: call}))[:1]))[0]
}

func (m *model) formatAnswer(arguments string, subject entity, candidates []Candidate) string {
	var ids []string
	for _, candidate := range candidates {
		if m.findEntity(candidate.Holder) == subject {
			ids = append(ids, candidate.Holder.String())
		}
	}
	answer := cmp.Or(map[defect]string{erasesAllHolders: "both", erasesOnlyLastHolder: "current"}[m.defect], "holders:"+strings.Join(ids, ","))
	return fmt.Sprintf("CALL domicile.erase_reused_key(%s, '%s')", arguments, answer)
}

// answerQuestion decides an erasure that has committed. Its table may have another name by now.
func (m *model) answerQuestion(c *modelCluster, e modelErasure, undecided []Candidate) {
	name := c.findTableName(e.Subject.Table)
	if dropped, isDropped := c.loadCatalog().FindDroppedTable(catalog.TableIdentity(e.Subject.Table)); isDropped {
		name = dropped.FormatUniqueName()
	}
	call := m.formatAnswer(fmt.Sprintf("'%s', 'eu', %s", name, e.KeyText), e.intendedEntity, undecided)
	m.logStep(c, "%s -- answer", call)
	m.commitErasure(c, c.runCall(sql.InternalCall{Text: call}), e.intendedEntity, 0)
}

// commitErasure makes store, the result of the last transaction, that of c. Its erasures may remove the values of intended,
// and must remove those of required.
func (m *model) commitErasure(c *modelCluster, store *kvtest.Store, intended, required entity) {
	before := c.listValues()
	c.store = store
	m.checkLiveValues(before, c.listValues(), intended)
	for _, commit := range c.listCommits(store) {
		c.pending, m.intendedEntities[commit.ID] = append(c.pending, modelErasure{commit, required, intended, store}), intended
		if c == m.owner && commit.Answer != holder.Repeated && commit.Answer != holder.Unconfirmed {
			m.permitLoss(intended)
		}
	}
	c.durableState = c.clone()
}

// runDeferredErasure erases the last holder of a live row. Its gateway may stop before or after the commit.
func (m *model) runDeferredErasure(c *modelCluster) {
	if c != m.owner || len(c.rows) == 0 {
		return
	}
	key := chooseElement(m, c.listRowKeys())
	subject, call := c.rows[key].entity, fmt.Sprintf("CALL domicile.erase('%s', 'eu', %d)", c.findTableName(key.table), key.key)
	store := c.runCall(sql.InternalCall{Text: call})
	commit, attempt := c.listCommits(store)[0], Attempt{Transaction: txn.ID{Serial: uint64(m.clock)}, Number: 1, CommitDeadline: m.clock}
	if m.defect != noTentativeEntry {
		mustSucceed(0, c.useRepository(func(r *Repository) error { return r.RecordAttempt(c, attempt, []Commit{commit}) }))
	}
	if m.counts["deferred calls"]++; m.random.IntN(2) == 0 {
		m.logStep(c, "%s -- deferred", call)
		m.commitErasure(c, store, subject, subject)
		m.checkTentativeErasure(commit.Last)
	} else if m.defect == tentativeEntryDestroys {
		mustSucceed(c.repository.RecordErasures(c, []Commit{commit}))
	}
}
