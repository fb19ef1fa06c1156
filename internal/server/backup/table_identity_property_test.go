package backup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

var modelTableNames = []string{"a", "b", "c", "d", "e"}

// modelSubject is a data subject. The tables of one population have the same subjects, which only the model knows.
type modelSubject struct{ population, id int }

type modelTable struct {
	catalog.TableSummary
	population            int
	isDropped, isReplaced bool
	// isLost means that only an earlier cluster had the table. It then counts as dropped under each of its backed-up names.
	isLost bool
}

// tableModel migrates tables at random. It erases each subject in the newest table of its population, and answers 55000 truthfully.
type tableModel struct {
	*modelDatabase
	random   *rand.Rand
	tables   []*modelTable
	subjects map[uint64]modelSubject
	holders  map[uint64]*modelTable
	// snapshots holds the tables at each backup.
	snapshots [][]modelTable
	// isErased is keyed by backup, or nil for the live tables, and then by the serial of a value.
	isErased map[*modelBackup]map[uint64]bool
}

// pickFreeName returns "" if no name suits a table of population. Taking the name under which a table was dropped
// declares that both have the same subjects.
func (m *tableModel) pickFreeName(population int) string {
	for _, index := range m.random.Perm(len(modelTableNames)) {
		if name := modelTableNames[index]; !slices.ContainsFunc(m.tables, func(t *modelTable) bool {
			return (t.Name == name || t.isLost) && (!t.isDropped || t.population != population && m.hasBackedUpName(t, func(found string) bool { return found == name }))
		}) {
			return name
		}
	}
	return ""
}

func (m *tableModel) hasBackedUpName(t *modelTable, isSelected func(string) bool) bool {
	return slices.ContainsFunc(m.backups, func(b *modelBackup) bool {
		found := b.catalog.FindTableByIdentity(t.TableIdentity)
		return found != nil && isSelected(found.Name)
	})
}

func (m *tableModel) createTable(name string, population int, keyConstraint string) *modelTable {
	m.mustExecute(fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY %s, name personal.text)", name, keyConstraint))
	t := &modelTable{TableSummary: m.loadCatalog().FindTable("", name).GetSummary(), population: population}
	m.tables = append(m.tables, t)
	for id := range 3 {
		m.writeValue(t, id)
	}
	return t
}

func (m *tableModel) writeValue(t *modelTable, id int) {
	err := m.executeScript(fmt.Sprintf("INSERT INTO %s VALUES (%d, 'value %d') ON CONFLICT (id) DO UPDATE SET name = excluded.name", t.Name, id, m.serial+1))
	require.True(m.t, err == nil || sqlerr.HasCode(err, sqlerr.ForeignKeyViolation), "%v after\n%s", err, m)
	m.subjects[m.serial], m.holders[m.serial] = modelSubject{t.population, id}, t
}

func (m *tableModel) renameTable(t *modelTable, name string) {
	m.mustExecute(fmt.Sprintf("ALTER TABLE %s RENAME TO %s", t.Name, name))
	t.Name = name
}

func (m *tableModel) dropTable(t *modelTable) {
	m.mustExecute(fmt.Sprintf("DROP TABLE %s CASCADE", t.Name))
	t.isDropped = true
}

// replaceTable gives the name of t to a new table of its population, which may start under stagingName.
func (m *tableModel) replaceTable(t *modelTable, stagingName string) {
	var staged *modelTable
	// A table with both a parent and a child could not be dropped.
	if choice := m.random.IntN(3); choice == 0 || choice == 1 && len(m.loadCatalog().FindTable("", t.Name).ForeignKeys) == 0 {
		staged = m.createTable(stagingName, t.population, []string{"", "REFERENCES " + t.Name + " ON DELETE CASCADE"}[choice])
	}
	name := t.Name
	if oldName := m.pickFreeName(t.population); oldName != "" && m.random.IntN(3) > 0 {
		m.renameTable(t, oldName)
	} else {
		m.dropTable(t)
	}
	if t.isReplaced = true; staged != nil {
		m.renameTable(staged, name)
	} else {
		m.createTable(name, t.population, "")
	}
}

// answerAmbiguity erases id in named and in those tables of detail that have its population.
func (m *tableModel) answerAmbiguity(named *modelTable, id int, detail string) {
	same, holder := []*modelTable{named}, "both"
	for _, t := range m.tables {
		for _, name := range modelTableNames {
			if renamed := (catalog.TableSummary{TableIdentity: t.TableIdentity, Name: name}); t.isLost && strings.Contains(detail, renamed.FormatUniqueName()+`"`) {
				t.Name = name
			}
		}
		if _, tableNames, _ := strings.Cut(detail, "tables"); !strings.Contains(tableNames, strconv.Quote(t.formatArgument())) {
			continue
		} else if t.population == named.population {
			same = append(same, t)
		} else {
			holder = "current"
		}
	}
	if holder == "both" {
		same = same[:1]
	}
	var backupNames []string
	for _, b := range m.backups {
		backupNames = append(backupNames, b.backupID)
	}
	for _, t := range same {
		// All holders of a key in one population are one subject.
		for _, answer := range map[string][]string{"both": {"both"}, "current": {"current", "former"}}[holder] {
			call := fmt.Sprintf("CALL domicile.erase_reused_key('%s', 'eu', %d, '%%s')", t.formatArgument(), id)
			err := m.executeScript(fmt.Sprintf(call, answer))
			if err != nil && strings.Contains(sqlerr.Convert(err).Hint, "backups:") {
				err = m.executeScript(fmt.Sprintf(call, "backups:"+strings.Join(backupNames, ",")))
			}
			require.True(m.t, err == nil || answer == "former" && sqlerr.HasCode(err, sqlerr.ObjectNotInPrerequisiteState), "%v after\n%s", err, m)
		}
	}
}

func (t *modelTable) formatArgument() string {
	if t.isDropped {
		return t.FormatUniqueName()
	}
	return t.Name
}

func (m *tableModel) eraseSubject(named *modelTable, id int) {
	liveValues := listValues(m.loadCatalog(), m.store)
	if err := m.executeScript(fmt.Sprintf("CALL domicile.erase('%s', 'eu', %d)", named.formatArgument(), id)); err != nil {
		require.True(m.t, sqlerr.HasCode(err, sqlerr.ObjectNotInPrerequisiteState), "%v after\n%s", err, m)
		m.answerAmbiguity(named, id, sqlerr.Convert(err).Detail)
	}
	m.requireErased(liveValues, func(b *modelBackup, serial uint64, isRemoved bool) bool {
		if m.isErased[b] == nil {
			m.isErased[b] = map[uint64]bool{}
		}
		if t := m.holders[serial]; m.subjects[serial] == (modelSubject{named.population, id}) {
			// A live table that every backup has under its present name is the application's own copy.
			isSeparateCopy := t != named && !t.isDropped && !m.hasBackedUpName(t, func(name string) bool { return name != t.Name })
			m.isErased[b][serial] = isRemoved || !isSeparateCopy
		}
		return m.isErased[b][serial]
	})
}

func (m *tableModel) restoreTables(index int) {
	m.restoreBackup(index)
	delete(m.isErased, nil)
	for i, t := range m.tables {
		if i < len(m.snapshots[index]) {
			*t = m.snapshots[index][i]
		} else {
			t.isDropped, t.isReplaced, t.isLost = true, true, true
		}
	}
}

func (m *tableModel) runStep() {
	if len(m.tables) == 0 || m.random.IntN(10) == 0 {
		if name := m.pickFreeName(len(m.tables)); name != "" {
			m.createTable(name, len(m.tables), "")
		}
		return
	}
	t, id := m.tables[m.random.IntN(len(m.tables))], m.random.IntN(4)
	switch choice, name := m.random.IntN(14), m.pickFreeName(t.population); {
	case choice < 2:
		m.createBackup()
		m.snapshots = append(m.snapshots, nil)
		for _, t := range m.tables {
			m.snapshots[len(m.backups)-1] = append(m.snapshots[len(m.backups)-1], *t)
		}
	case choice == 2 && m.backups != nil:
		m.restoreTables(m.random.IntN(len(m.backups)))
	case choice < 6:
		if !t.isReplaced && m.backups != nil {
			m.eraseSubject(t, id)
		}
	case t.isDropped:
	case choice == 6:
		m.writeValue(t, id)
	case choice == 7:
		m.mustExecute([]string{"TRUNCATE " + t.Name + " CASCADE", fmt.Sprintf("DELETE FROM %s WHERE id = %d", t.Name, id)}[m.random.IntN(2)])
	case choice == 8 || name == "":
		m.dropTable(t)
	case choice < 11:
		m.renameTable(t, name)
	case !t.isReplaced:
		m.replaceTable(t, name)
	}
}

func TestErasureRemovesExactlyItsSubjectAfterRandomMigrations(t *testing.T) {
	for seed := range uint64(800) {
		m := &tableModel{
			modelDatabase: newModelDatabase(t), random: rand.New(rand.NewPCG(seed, 0)),
			subjects: map[uint64]modelSubject{}, holders: map[uint64]*modelTable{}, isErased: map[*modelBackup]map[uint64]bool{},
		}
		m.log = append(m.log, fmt.Sprintf("-- seed %d", seed))
		for range 10 + seed%40 {
			m.runStep()
		}
	}
}
