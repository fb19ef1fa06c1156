package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

var (
	firstMixedSeed = flag.Uint64("first-seed", 0, "the first seed of TestMixedFeaturesKeepTheAcknowledgedHistory")
	mixedSeedCount = flag.Uint64("seeds", 2, "the number of seeds of TestMixedFeaturesKeepTheAcknowledgedHistory")
)

const (
	// Each writer updates mixedRiderCount riders of its own. The steps use the riders below mixedRiderCount.
	mixedWriterCount, mixedRiderCount = 3, 40
	mixedStepCount                    = 30
)

// mixedRun is a cluster with a slot, concurrent writers and the model of what they have committed.
type mixedRun struct {
	backupCluster
	random *rand.Rand
	// commits is held for reading from the start of a transaction until the model has it. mutex guards model and keyCount.
	commits  sync.RWMutex
	mutex    sync.Mutex
	model    mixedModel
	keyCount int

	backupName string
	cardCount  int
	erasedIDs  []int
	marks      []mixedMark
	growth     errgroup.Group
}

// mixedMark is the rows at a restorable time.
type mixedMark struct {
	time  string
	model mixedModel
}

// Each of mixedPublications has a slot of its name.
var mixedPublications = []string{"everything", "posting_history"}

// retriedCodes are the errors that a fault or a concurrent schema change may cause.
var retriedCodes = []string{"40001", "40003", "55P03", "55R01", "57014", "57P01", "57P03"}

// commit resends text with an idempotency key, to the gateways of eu in turn, until it has committed. It then calls apply.
func (r *mixedRun) commit(text string, apply func(mixedModel)) error {
	r.commits.RLock()
	defer r.commits.RUnlock()
	r.mutex.Lock()
	r.keyCount++
	key := r.keyCount
	r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(r.t.Context(), progressTimeout)
	defer cancel()
	for attempt := key; ; attempt++ {
		err := r.executeOnce(ctx, euZones[attempt%len(euZones)], fmt.Sprintf("SET domicile.idempotency_key = 'key-%d'", key), text)
		pgError, isAnswered := errors.AsType[*pgconn.PgError](err)
		if err == nil || isAnswered && pgError.ConstraintName == "domicile.idempotency_key" {
			break
		} else if ctx.Err() != nil || isAnswered && !slices.Contains(retriedCodes, pgError.Code) {
			return fmt.Errorf("%s: %w", text, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	apply(r.model)
	return nil
}

func (r *mixedRun) executeOnce(ctx context.Context, zone string, requests ...string) error {
	connection, err := pgconn.Connect(ctx, r.GetNode(zone).SQLURL+"&statement_timeout=20000")
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	for i := 0; i < len(requests) && err == nil; i++ {
		err = connection.Exec(ctx, requests[i]).Close()
	}
	return err
}

// runWriter updates its riders until ctx ends. The last writer's transactions are cross-border.
func (r *mixedRun) runWriter(ctx context.Context, number int, random *rand.Rand) error {
	for balance := 1; ctx.Err() == nil; balance++ {
		id, name := number*mixedRiderCount+random.IntN(mixedRiderCount), fmt.Sprint(feedCanary, "-", number, "-", balance)
		text := fmt.Sprintf("UPDATE riders SET balance = %d, name = '%s' WHERE home = 'eu' AND id = %d", balance, name, id)
		if number == mixedWriterCount {
			text += fmt.Sprintf("; UPDATE riders SET balance = %d WHERE home = 'us' AND id = %d", -balance, id)
		}
		err := r.commit(text, func(m mixedModel) {
			if m.postBalance("eu", id, balance, name); number == mixedWriterCount {
				m.postBalance("us", id, -balance, "NULL")
			}
		})
		if err != nil {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
	return nil
}

func (r *mixedRun) requireCommit(text string, apply func(mixedModel)) {
	r.t.Helper()
	r.t.Log(text)
	require.NoError(r.t, r.commit(text, apply))
}

func keepModel(mixedModel) {}

// pickRider returns a rider of the steps that has not been erased.
func (r *mixedRun) pickRider() int {
	for {
		if id := r.random.IntN(mixedRiderCount); !slices.Contains(r.erasedIDs, id) {
			return id
		}
	}
}

func (r *mixedRun) insertTrip(step int) {
	id, pickup := r.pickRider(), fmt.Sprint(feedCanary, "-trip-", step)
	r.cardCount++
	r.requireCommit(fmt.Sprintf("INSERT INTO cards VALUES ('eu', %d, %d, '%[4]s'); INSERT INTO trips VALUES ('eu', %[1]d, %[3]d, '%s')", r.cardCount, id, step, pickup), func(m mixedModel) {
		m[mixedKey{"cards", "eu", id, r.cardCount}] = mixedRow{fmt.Sprintf("eu|%d|%d", r.cardCount, id), pickup}
		m[mixedKey{"trips", "eu", id, r.cardCount}] = mixedRow{fmt.Sprintf("eu|%d|%d", r.cardCount, step), pickup}
	})
}

func (r *mixedRun) insertFare(step int) {
	r.requireCommit(fmt.Sprintf("INSERT INTO fares (home, id, amount) VALUES ('eu', %d, %[1]d), ('us', %[1]d, %[1]d)", step), func(m mixedModel) {
		for _, home := range []string{"eu", "us"} {
			m[mixedKey{"fares", home, step, 0}] = mixedRow{sharedText: fmt.Sprintf("%s|%d|%[2]d", home, step)}
		}
	})
}

func (r *mixedRun) eraseRider(step int) {
	r.insertTrip(step)
	id := r.pickRider()
	r.erasedIDs = append(r.erasedIDs, id)
	r.requireCommit(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", id), func(m mixedModel) { m.eraseRider(id) })
}

// truncateCards follows a write at once, so that the archive and the slot still need both tables.
func (r *mixedRun) truncateCards(step int) {
	r.insertTrip(step)
	// The archive must then look up the card's owner, since it has not seen the card among the same changes.
	r.markTime(step)
	r.waitUntilRestorable(r.marks[len(r.marks)-1].time)
	r.requireCommit(fmt.Sprintf("UPDATE trips SET pickup = '%s' WHERE home = 'eu' AND card_id = %d", feedCanary, r.cardCount), func(m mixedModel) {
		for key, row := range m {
			if key.table == "trips" && key.serial == r.cardCount {
				m[key] = mixedRow{row.sharedText, feedCanary}
			}
		}
	})
	r.markTime(step)
	r.requireCommit("TRUNCATE cards CASCADE", func(m mixedModel) {
		m.truncateTable("cards")
		m.truncateTable("trips")
	})
}

// truncatePostings locks another table, while the writers continue. The postings that overlap it may precede or follow it.
func (r *mixedRun) truncatePostings(step int) {
	r.mutex.Lock()
	earlier := maps.Clone(r.model)
	r.mutex.Unlock()
	r.requireCommit(fmt.Sprintf("TRUNCATE postings; INSERT INTO fares (home, id, amount) VALUES ('eu', %d, %[1]d)", step), func(m mixedModel) {
		m[mixedKey{"fares", "eu", step, 0}] = mixedRow{sharedText: fmt.Sprintf("eu|%d|%[1]d", step)}
	})
	r.commits.Lock()
	defer r.commits.Unlock()
	remaining := strings.Split(connect(r.t, r.Cluster, "eu-a").query("SELECT * FROM postings"), ";")
	maps.DeleteFunc(r.model, func(key mixedKey, row mixedRow) bool {
		_, isEarlier := earlier[key]
		return key.table == "postings" && (isEarlier || !slices.Contains(remaining, row.sharedText))
	})
}

// migrateSchema changes no value of the model's columns.
func (r *mixedRun) migrateSchema(step int) {
	r.insertFare(step)
	migrations := []string{
		"CREATE INDEX index_%d ON riders (home, balance)", "CREATE UNIQUE INDEX index_%d ON fares (home, amount)",
		"ALTER TABLE riders ADD COLUMN column_%d int DEFAULT 7", "ALTER TABLE fares ADD COLUMN column_%d float8 DEFAULT random()",
		"ALTER TABLE fares ALTER COLUMN amount TYPE numeric(1%d, 0) USING amount + 0", "ALTER TABLE postings ADD CONSTRAINT check_%d CHECK (balance <> 0)",
		"CREATE TRIGGER trigger_%d AFTER DELETE ON riders FOR EACH ROW EXECUTE FUNCTION post_balance()",
	}
	r.requireCommit(fmt.Sprintf(migrations[r.random.IntN(len(migrations))], step), keepModel)
}

// injectFault lasts for one write.
func (r *mixedRun) injectFault(step int) {
	zone := euZones[r.random.IntN(len(euZones))]
	switch r.random.IntN(3) {
	case 0:
		r.t.Log("kill", zone)
		applyFault(r.t, r.Kill, zone)
		r.insertTrip(step)
		applyFault(r.t, r.Start, zone)
	case 1:
		r.t.Log("cut off", zone)
		require.NoError(r.t, r.Cut(r.t.Context(), zone, ""))
		r.insertTrip(step)
	default:
		r.t.Log("cut off us")
		require.NoError(r.t, r.Cut(r.t.Context(), "us", ""))
		r.insertTrip(step)
	}
	require.NoError(r.t, r.Heal(r.t.Context()))
	waitUntilHealthy(r.t, r.GetNode(zone))
}

// markTime pauses the writers, so that the model has exactly the transactions up to a time.
func (r *mixedRun) markTime(int) {
	r.commits.Lock()
	defer r.commits.Unlock()
	c := connect(r.t, r.Cluster, "eu-a")
	// It follows the position of every cross-border transaction, which may lie ahead of the clock.
	waitUntil(r.t, "the mark has committed", func() bool {
		_, err := c.tryQuery("UPDATE riders SET id = id WHERE id = 0 AND home IN ('eu', 'us')")
		return err == nil
	})
	r.marks = append(r.marks, mixedMark{c.readCommitTime(), maps.Clone(r.model)})
}

// startBackup calls overlap during the first attempt, and repeats a backup that a move of buckets has failed.
func (r *mixedRun) startBackup(overlap func()) {
	attemptCount := 0
	waitUntil(r.t, "a continuous backup has started", func() bool {
		attemptCount++
		r.backupName = fmt.Sprint("main-", attemptCount)
		var command errgroup.Group
		var output string
		command.Go(func() (err error) {
			output, err = r.tryCommand("backup", "--name", r.backupName, "--continuous")
			return err
		})
		if attemptCount == 1 {
			overlap()
		}
		err := command.Wait()
		r.t.Log("backup:", err, output)
		return err == nil
	})
}

func (r *mixedRun) startGrowth() {
	r.t.Log("add a node")
	name, err := r.AddNode(newProgressContext(r.t), "eu-a", true)
	require.NoError(r.t, err)
	r.growth.Go(func() error {
		// The command ends with the node that it asks.
		for _, err = r.AddNode(r.t.Context(), name, false); err != nil && r.t.Context().Err() == nil; time.Sleep(time.Second) {
			_, err = r.AddNode(r.t.Context(), name, false)
		}
		return err
	})
}

func startMixedRun(t *testing.T, settings devcluster.Settings, seed uint64) *mixedRun {
	cluster := devtest.Start(t, devtest.Options{Settings: settings, AddedNodeCount: 1})
	r := &mixedRun{random: rand.New(rand.NewPCG(seed, 0)), model: mixedModel{}}
	r.purgeCluster = purgeCluster{Cluster: cluster, t: t, writer: connect(t, cluster, "eu-a")}
	r.writer.query(mixedSchema)
	for _, publication := range mixedPublications {
		r.writer.query("SELECT pg_create_logical_replication_slot('" + publication + "', 'pgoutput')")
	}
	const riderCount = (mixedWriterCount + 1) * mixedRiderCount
	for _, home := range settings.Regions {
		r.requireCommit(fmt.Sprintf("INSERT INTO riders (home, id, balance) SELECT '%s', id, 0 FROM generate_series(0, %d) id", home, riderCount-1), func(m mixedModel) {
			for id := range riderCount {
				m.setRider(home, id, 0, "NULL")
			}
		})
	}
	r.requireCommit(fmt.Sprintf("UPDATE riders SET name = '%s' WHERE home = 'eu' AND id < %d", feedCanary, mixedRiderCount), func(m mixedModel) {
		for id := range mixedRiderCount {
			m.setRider("eu", id, 0, feedCanary)
		}
	})
	return r
}

// runSteps grows the region among the steps. For odd seeds it does so while the backup waits for a paused node of us.
func (r *mixedRun) runSteps(seed uint64) {
	growthStep := r.random.IntN(mixedStepCount / 2)
	if seed%2 == 0 {
		r.startBackup(func() {})
	} else {
		growthStep = -1
		r.startBackup(func() {
			waitUntil(r.t, "the backup has a directory", func() bool {
				_, err := os.Stat(r.getBackupPath("us", r.backupName))
				return err == nil
			})
			time.Sleep(time.Duration(r.random.IntN(250)) * time.Millisecond)
			applyFault(r.t, r.Pause, "us-a")
			r.startGrowth()
			r.waitForPhase(placement.Switched, 1)
			time.Sleep(time.Duration(1000+r.random.IntN(1000)) * time.Millisecond)
			applyFault(r.t, r.Resume, "us-a")
		})
	}
	actions := []func(int){r.insertTrip, r.eraseRider, r.truncateCards, r.truncatePostings, r.migrateSchema, r.migrateSchema, r.injectFault, r.markTime}
	for step := range mixedStepCount {
		if step == growthStep {
			r.startGrowth()
		}
		actions[r.random.IntN(len(actions))](step)
	}
}

// Writers, schema changes, triggers, erasures, growth and faults run at once, under a continuous backup and a slot. A seed
// fixes the steps, but not their interleaving with the writers.
func TestMixedFeaturesKeepTheAcknowledgedHistory(t *testing.T) {
	t.Parallel()
	for seed := *firstMixedSeed; seed < *firstMixedSeed+*mixedSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkMixedFeatures(t, seed)
		})
	}
}

func checkMixedFeatures(t *testing.T, seed uint64) {
	settings := devcluster.Settings{Regions: []string{"eu", "us"}, BackupDirectory: t.TempDir(), CheckpointInterval: time.Second, MemoryMiB: 1024}
	r := startMixedRun(t, settings, seed)
	feed := &feedCluster{Cluster: r.Cluster, client: client{t: t}, zone: euZones[seed%3]}
	ctx, stop := context.WithCancel(t.Context())
	var clients errgroup.Group
	defer func() { stop(); _ = clients.Wait() }()
	consumers, history := map[string]*feedreplica.Consumer{}, map[string]bool{}
	consumeUntil := func(consumer *feedreplica.Consumer, isDone func() bool) error {
		return feed.consumeUntil(consumer, func() bool {
			if consumer.Slot == "posting_history" {
				// A Replica shows only the rows since the last truncation, which gives the table a new OID.
				for _, row := range consumer.Replica.ListRows("postings", mixedTables["postings"].columns...) {
					history[row] = true
				}
			}
			return isDone()
		})
	}
	for _, publication := range mixedPublications {
		consumer := newFeedConsumer(&feedreplica.Replica{}, publication, publication)
		consumer.IsConfirming, consumers[publication] = true, consumer
		clients.Go(func() error { return consumeUntil(consumer, func() bool { return ctx.Err() != nil }) })
	}
	for number := 1; number <= mixedWriterCount; number++ {
		clients.Go(func() error { return r.runWriter(ctx, number, rand.New(rand.NewPCG(seed, uint64(number)))) })
	}
	r.runSteps(seed)
	require.NoError(t, r.growth.Wait())
	stop()
	require.NoError(t, clients.Wait())
	r.markTime(0)

	for _, home := range settings.Regions {
		live := connect(t, r.Cluster, home)
		live.requireModelRows(r.model, home, "live")
	}
	feed.selectZone(feed.zone)
	lastLSN := feed.fetchCurrentLSN()
	for _, consumer := range consumers {
		require.NoError(t, consumeUntil(consumer, func() bool { return consumer.AppliedLSN > lastLSN }))
	}
	requireEqualLines(t, r.model.listRows("posting_history", "eu", false), slices.Collect(maps.Keys(history)), "consumer of insertions")
	for name, table := range mixedTables {
		sharedColumns := table.columns
		if table.hasPersonalColumn {
			sharedColumns = sharedColumns[:len(sharedColumns)-1]
		}
		requireEqualLines(t, r.model.listRows(name, "eu", false), consumers["everything"].Replica.ListRows(name, sharedColumns...), "consumer "+name)
	}
	r.waitUntilRestorable(r.marks[len(r.marks)-1].time)
	r.destroy()

	mark := r.marks[r.random.IntN(len(r.marks))]
	for _, id := range r.erasedIDs {
		mark.model.eraseRider(id)
	}
	restored := startContinuousCluster(t, settings)
	require.NotContains(t, restored.runCommand("restore", r.backupName, "--until", mark.time), "warning")
	for _, home := range settings.Regions {
		connect(t, restored.Cluster, home).requireModelRows(mark.model, home, "restored")
	}
}
