package repository

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
)

// Random histories reuse keys, replace tables, erase, back up, restore, take over and recover, while processes are killed and
// files are damaged. The oracle of this file knows the entity behind each value, which the code under test never sees.

var (
	historyCount = flag.Uint64("histories", 300, "the number of random histories")
	firstSeed    = flag.Uint64("first-seed", 0, "the seed of the first random history")
)

func TestRandomHistoriesNeitherLoseNorLeakAValue(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*historyCount; seed++ {
		require.Empty(t, runHistory(seed, "", counts, false), "seed %d", seed)
	}
	t.Log(counts)
	for _, event := range []string{
		"acknowledgements", "refusals", "late questions", "registration waits", "deferred calls", "backups", "restores", "take-overs",
		"recoveries", "swept rows", "kills", "damaged files",
	} {
		require.Greater(t, counts[event], 10, event)
	}
}

// defect is a planted departure from the protocol.
type defect string

const (
	keyIsIdentity          defect = "backups identify a subject by its key"
	erasesAllHolders       defect = "an erasure means every holder"
	erasesOnlyLastHolder   defect = "an erasure means the last holder"
	singleSubjectSecret    defect = "only the owner's secret protects a row"
	drillWritesLedger      defect = "a drill records its erasures"
	noRepetition           defect = "a take-over repeats no erasure"
	repetitionAsksNothing  defect = "a take-over ignores other live holders"
	takeOverSelectsHolder  defect = "a drill's erasure selects the only holder"
	noRelatedTables        defect = "no table is related"
	noRegistrationWait     defect = "an erasure awaits no registration"
	noRecordBeforeBackup   defect = "a backup starts before earlier erasures are recorded"
	incompleteQuestion     defect = "a question precedes a registration"
	noPurge                defect = "no secret is destroyed"
	unconditionalSweep     defect = "the sweep ignores the key store"
	noEpochAfterRecovery   defect = "a recovery keeps the epoch"
	noTentativeEntry       defect = "a deferred call has no tentative entry"
	tentativeEntryDestroys defect = "a tentative entry destroys secrets"
)

func TestRandomHistoriesFindPlantedDefects(t *testing.T) {
	// Each search starts at the seed that has last found its defect, to save time.
	for planted, startSeed := range map[defect]uint64{
		keyIsIdentity: 0, erasesAllHolders: 13, erasesOnlyLastHolder: 13, singleSubjectSecret: 4, drillWritesLedger: 1, noRepetition: 0,
		repetitionAsksNothing: 0, takeOverSelectsHolder: 850, incompleteQuestion: 1314, noRelatedTables: 43, noRegistrationWait: 776,
		noRecordBeforeBackup: 167, noPurge: 0, unconditionalSweep: 309, noEpochAfterRecovery: 20, noTentativeEntry: 38, tentativeEntryDestroys: 9,
	} {
		t.Run(string(planted), func(t *testing.T) {
			t.Parallel()
			requireDefectFound(t, planted, startSeed, false)
		})
	}
}

func requireDefectFound(t *testing.T, planted defect, startSeed uint64, hasChanges bool) {
	const maxHistoryCount = 5000
	seed := startSeed
	for ; runHistory(seed, planted, map[string]int{}, hasChanges) == ""; seed++ {
		require.Less(t, seed, startSeed+maxHistoryCount)
	}
	require.Empty(t, runHistory(seed, "", map[string]int{}, hasChanges), "the history fails without the defect too")
	t.Log("found with seed", seed)
}

// entity is a real person or card, or 0.
type entity int64

type modelInsertion struct {
	modelKey
	time   txn.Time
	entity entity
}

type valueOrigin struct {
	entities  []entity
	clusterID string
}

// modelErasure may remove the values of intendedEntity. Once it is acknowledged, it must have removed those of entity.
type modelErasure struct {
	Commit
	entity, intendedEntity entity
	// store is the result of its transaction.
	store *kvtest.Store
}

// requiredErasure binds the values that the clusters of ownerIDs had written by its commit.
type requiredErasure struct {
	modelErasure
	ownerIDs []string
}

// violation is the value of the panic that ends a history.
type violation string

type model struct {
	random *rand.Rand
	defect defect
	counts map[string]int
	log    []string
	clock  txn.Time
	// hasChanges selects the histories of model_changes_test.go.
	hasChanges bool
	// hidesInsertions withholds Commit.InsertedBy, as for holders without a holder row.
	hidesInsertions bool

	volumes        volumePair
	reader         *Repository
	isKillDue      bool
	owner          *modelCluster
	clusters       []*modelCluster
	backups        []*modelBackup
	runningBackups map[*modelCluster]*modelBackup

	// Only the oracle and the application read the remaining fields.
	insertions []modelInsertion
	values     map[txn.Time]valueOrigin
	// populations maps each table to the first one of which it is a copy.
	populations      map[holder.Table]holder.Table
	intendedEntities map[string]entity
	permittedThrough map[entity]txn.Time
	ownerIDs         []string
	requiredErasures []requiredErasure
	purgedCount      int
}

// runHistory returns the violation and the steps before it, or "".
func runHistory(seed uint64, planted defect, counts map[string]int, hasChanges bool) (failure string) {
	m := &model{
		hasChanges: hasChanges, hidesInsertions: hasChanges && seed%3 == 2, random: rand.New(rand.NewPCG(seed, 0)), defect: planted, counts: counts, runningBackups: map[*modelCluster]*modelBackup{},
		values: map[txn.Time]valueOrigin{}, populations: map[holder.Table]holder.Table{}, intendedEntities: map[string]entity{}, permittedThrough: map[entity]txn.Time{},
	}
	defer func() {
		switch found := recover().(type) {
		case nil:
		case violation:
			failure = fmt.Sprintf("%s, after\n%s", found, strings.Join(m.log, "\n"))
		default:
			panic(fmt.Sprintf("seed %d: %v, after\n%s", seed, found, strings.Join(m.log, "\n")))
		}
	}()
	m.createFirstCluster(seed%2 == 0)
	var operations []func(*modelCluster)
	weights := []weightedOperation{
		{12, m.insertSubject}, {3, m.updateRow}, {5, m.deleteSubject}, {3, m.changeSchema}, {8, m.eraseSubject}, {1, m.runDeferredErasure},
		{1, m.recordErasures}, {2, m.purgeSecrets}, {4, m.advanceBackup}, {3, m.takeBackup}, {1, m.deleteBackup}, {1, m.sweepHolderRows},
		{2, m.restoreBackup}, {4, m.takeOverRepository}, {1, m.recoverCluster}, {2, m.scheduleKill}, {1, m.damageFile},
	}
	if hasChanges {
		weights = m.listChangeOperations()
	}
	for _, weighted := range weights {
		operations = append(operations, slices.Repeat([]func(*modelCluster){weighted.operation}, weighted.weight*chooseElement(m, []int{1, 10, 10, 20}))...)
	}
	for range 100 {
		chooseElement(m, operations)(chooseElement(m, append(slices.Clip(m.clusters), m.owner)))
		m.archiveChanges()
		m.checkBackups()
	}
	return ""
}

type weightedOperation struct {
	weight    int
	operation func(*modelCluster)
}

func (m *model) createFirstCluster(hasLinkedTables bool) {
	c := m.newCluster(modelState{kvtest.NewStore(0), map[string]holder.Table{}, map[string]holder.Table{}, map[modelKey]modelRow{}, map[modelKey]entity{}})
	m.owner, m.clusters, m.ownerIDs, m.reader = c, []*modelCluster{c}, []string{c.id}, m.volumes.startProcess("", nil)
	mustSucceed(0, c.repository.Claim())
	if m.hasChanges {
		mustSucceed(0, c.loadCatalog().RaiseClusterVersion(c.store, clusterversion.Max))
	}
	definitions := [][2]string{{"riders", "id int PRIMARY KEY"}}
	if hasLinkedTables {
		definitions = linkedColumns
	}
	for _, definition := range definitions {
		c.createTable(definition[0], definition[1])
	}
	c.durableState = c.clone()
}

func (m *model) newCluster(state modelState) *modelCluster {
	id := fmt.Sprint("cluster", int64(m.advanceClock()))
	return &modelCluster{modelState: state, model: m, id: id, engine: sql.NewEngine(modelRegions), repository: m.volumes.startProcess(id, nil), era: txn.Era(1000 + m.random.IntN(3))}
}

func (m *model) advanceClock() txn.Time {
	m.clock++
	return m.clock
}

func (m *model) logStep(c *modelCluster, format string, arguments ...any) {
	m.log = append(m.log, fmt.Sprintf("%d %s: ", m.clock, c.id)+fmt.Sprintf(format, arguments...))
}

func chooseElement[T any](m *model, elements []T) T { return elements[m.random.IntN(len(elements))] }

func (m *model) findEntity(id holder.ID) entity {
	if index := slices.IndexFunc(m.insertions, func(insertion modelInsertion) bool { return insertion.time == id.Insertion.Time }); index >= 0 {
		return m.insertions[index].entity
	}
	return 0
}

func (m *model) permitLoss(subject entity) {
	if subject != 0 {
		m.permittedThrough[subject] = m.clock
	}
}

func (m *model) requireErasure(e modelErasure) {
	m.requiredErasures = append(m.requiredErasures, requiredErasure{e, slices.Clone(m.ownerIDs)})
	m.counts["acknowledgements"]++
}

// valueAccess is what a reader of a backup gets of a value.
type valueAccess struct {
	// isRestorable ignores tentative erasures, and isTentative means that one concerns the value.
	isRestorable, isTentative bool
}

func (m *model) openBackup(b *modelBackup) func(storedValue) valueAccess {
	mustSucceed(0, m.reader.Refresh())
	keyring, tentative := m.reader.NewKeyring(b.Backup), m.reader.ListTentativeErasures(b.Backup)
	return func(value storedValue) valueAccess {
		if value.isChange {
			return b.readChange(value)
		}
		access := valueAccess{isRestorable: true}
		for _, target := range value.targets {
			key, err := keyring.GetKey(target)
			if err != nil || !key.IsErased && key.Secret != b.secrets[target] {
				panic(violation(fmt.Sprintf("loss: %s cannot decrypt the value of time %d: %v", b.Name, value.writtenAt, err)))
			}
			access.isRestorable = access.isRestorable && !key.IsErased
			access.isTentative = access.isTentative || slices.ContainsFunc(tentative, func(e TentativeErasure) bool { return slices.Contains(e.Selected, target) })
		}
		return access
	}
}

// listRestorableInsertions returns the times of the insertions whose own values a backup returns.
func (m *model) listRestorableInsertions() map[txn.Time]bool {
	times := map[txn.Time]bool{}
	for _, b := range m.backups {
		readValue := m.openBackup(b)
		for _, value := range b.values {
			if readValue(value).isRestorable {
				times[value.targets[0].Holder.Insertion.Time] = true
			}
		}
	}
	return times
}

func (m *model) checkBackups() {
	for _, b := range m.backups {
		readValue := m.openBackup(b)
		for _, value := range b.values {
			origin, isRestorable := m.values[value.writtenAt], readValue(value).isRestorable
			if !isRestorable && !slices.ContainsFunc(origin.entities, func(subject entity) bool { return m.permittedThrough[subject] >= value.writtenAt }) {
				panic(violation(fmt.Sprintf("loss: %s lacks the value of time %d, which nobody has erased", b.Name, value.writtenAt)))
			}
			for index, e := range m.requiredErasures {
				if m.isErasedBy(value, e) && (isRestorable || index < m.purgedCount && m.isDecryptable(b, value)) {
					panic(violation(fmt.Sprintf("leak: %s has the value of time %d, which was erased at %d", b.Name, value.writtenAt, e.Position.Time)))
				}
			}
		}
	}
}

func (m *model) isErasedBy(value storedValue, e requiredErasure) bool {
	origin := m.values[value.writtenAt]
	return slices.Contains(origin.entities, e.entity) && value.writtenAt < e.Position.Time && slices.Contains(e.ownerIDs, origin.clusterID)
}

// checkSuccessor checks that c, which has just taken over, has no value that an earlier owner has erased.
func (m *model) checkSuccessor(c *modelCluster) {
	for _, value := range c.listValues() {
		for _, e := range m.requiredErasures {
			if !slices.Contains(e.ownerIDs, c.id) && m.isErasedBy(value, requiredErasure{e.modelErasure, append(slices.Clip(e.ownerIDs), c.id)}) {
				panic(violation(fmt.Sprintf("leak: the successor has the value of time %d, which was erased at %d", value.writtenAt, e.Position.Time)))
			}
		}
	}
}

// isDecryptable searches every file of the repository for the secrets of value.
func (m *model) isDecryptable(b *modelBackup, value storedValue) bool {
	return !value.isChange && !slices.ContainsFunc(value.targets, func(target holder.Target) bool {
		return b.secrets[target] == Secret{} || !m.volumes.containsSecret(b.secrets[target])
	})
}

// checkLiveValues checks that an erasure has removed only values of intended from its cluster.
func (m *model) checkLiveValues(before, after []storedValue, intended entity) {
	for _, value := range before {
		isRemoved := !slices.ContainsFunc(after, func(other storedValue) bool { return other.writtenAt == value.writtenAt })
		if isRemoved && (intended == 0 || !slices.Contains(m.values[value.writtenAt].entities, intended)) {
			panic(violation(fmt.Sprintf("loss: an erasure of entity %d has removed the live value of time %d", intended, value.writtenAt)))
		}
	}
}

// checkTentativeErasure checks that no restore returns a value of target, although its erasure may not be recorded.
func (m *model) checkTentativeErasure(target holder.Target) {
	for _, b := range m.backups {
		readValue := m.openBackup(b)
		for _, value := range b.values {
			if access := readValue(value); slices.Contains(value.targets, target) && access.isRestorable && !access.isTentative {
				panic(violation(fmt.Sprintf("leak: %s has the value of time %d, which a deferred call has erased", b.Name, value.writtenAt)))
			}
		}
	}
}

// checkRefusal checks that the key of e has had several holders, or one in another table.
func (m *model) checkRefusal(e Erasure) {
	holders := slices.DeleteFunc(slices.Clone(m.insertions), func(insertion modelInsertion) bool { return encodeKey(insertion.key) != e.Subject.Key })
	if len(holders) == 1 && e.Undecided[0].Table == e.Subject.Table {
		panic(violation("refusal: the key has had one holder"))
	}
}
