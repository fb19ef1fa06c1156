package table_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const ridersSchema = `
	CREATE TABLE riders (home region, id bigint, phone personal.text, PRIMARY KEY (home, id), UNIQUE (home, phone));
	CREATE TABLE trips (home region, rider_id bigint, id bigint, PRIMARY KEY (home, rider_id, id),
		FOREIGN KEY (home, rider_id) REFERENCES riders);
	CREATE TABLE stops (home region, rider_id bigint, trip_id bigint, address personal.text, PRIMARY KEY (home, rider_id, trip_id),
		FOREIGN KEY (home, rider_id, trip_id) REFERENCES trips);
	CREATE TABLE drivers (home region, id bigint, phone personal.text, PRIMARY KEY (home, id))`

const phoneIndexName = "riders_home_phone_key"

func insertRider(id int, phone string) func(*transaction) error {
	return insertRow("riders", "eu", id, personalText(phone))
}

func (x *transaction) findByPhone(name, indexName, home, phone string) ([]string, error) {
	return x.scanRows(name, indexName, table.Range{HasHome: true, Home: value.NewText(home), Prefix: x.convertValues(personalText(phone))}, kv.WithPersonal)
}

func (d *database) findRider(gateway txn.Home, phone string) (rows []string, err error) {
	err = d.read(gateway, func(x *transaction) error {
		rows, err = x.findByPhone("riders", phoneIndexName, "eu", phone)
		return err
	})
	return rows, err
}

func TestPersonalIndexEnforcesUniqueness(t *testing.T) {
	d := newDatabase(t, ridersSchema)
	x := d.beginTransaction(eu)
	require.NoError(t, x.runAttempt(runInOrder(insertRider(1, "canary-1"), insertRider(2, "canary-2"))))
	require.NotContains(t, string(x.encodeMemo()), "canary")
	for key, stored := range d.store.All() {
		require.NotContains(t, string(key)+string(stored), "canary")
	}

	failure := requireCode(t, sqlerr.UniqueViolation, d.write(eu, insertRider(3, "canary-1")))
	require.Equal(t, "Key (home, phone)=(eu, <personal>) already exists.", failure.Detail)
	requireCode(t, sqlerr.UniqueViolation, d.write(eu, runInOrder(insertRider(3, "new"), insertRider(4, "new"))))
	require.NoError(t, d.write(us, insertRow("riders", "us", 1, personalText("canary-1"))), "each home has its own index")
	require.NoError(t, d.write(eu, changeRows("riders", []any{"eu", 1}, map[string]any{"phone": personalText("canary-1")})), "a row does not collide with itself")
	require.NoError(t, d.write(eu, runInOrder(insertRider(3, "new"), deleteRows("riders", "eu", 3), insertRider(4, "new"))))

	rows, err := d.findRider(eu, "new")
	require.NoError(t, err)
	require.Equal(t, []string{"eu 4 new"}, rows)
	_, err = d.findRider(br, "new")
	requireCode(t, sqlerr.InsufficientPrivilege, err)
	requireCode(t, sqlerr.InsufficientPrivilege, d.write(br, insertRider(5, "abroad")))

	require.NoError(t, d.write(br, runInOrder(changeRows("riders", []any{"eu", 1}, map[string]any{"phone": nil}), deleteRows("riders", "eu", 2))))
	require.NoError(t, d.write(eu, runInOrder(insertRider(5, "canary-1"), insertRider(6, "canary-2"))))
	require.NoError(t, d.verifyIndexes("riders"))
}

// Each case reconnoiters an insertion, lets another one commit, and then replays and retries the first.
func TestPersonalIndexRaces(t *testing.T) {
	for name, test := range map[string]struct {
		hasSecret  bool
		otherPhone string
		expected   sqlerr.Code
	}{
		"two creators of the secret":          {false, "other", ""},
		"two creators with the same value":    {false, "same", sqlerr.UniqueViolation},
		"same value after the secret existed": {true, "same", sqlerr.UniqueViolation},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDatabase(t, ridersSchema)
			if test.hasSecret {
				require.NoError(t, d.write(eu, insertRider(9, "first")))
			}
			loser, body := d.beginTransaction(eu), insertRider(1, "same")
			require.NoError(t, loser.runAtGateway(eval.Reconnaissance, body))
			require.NoError(t, d.write(eu, insertRider(2, test.otherPhone)))
			require.ErrorIs(t, loser.replayAndCommit(body), kv.ErrStaleGuess)
			if err := loser.runAttempt(body); test.expected == "" {
				require.NoError(t, err)
			} else {
				requireCode(t, test.expected, err)
			}
			require.NoError(t, d.verifyIndexes("riders"))
		})
	}
}

// Both attempts search the bucket after one change to it. In the first, that change is the
// transaction's own removal of the duplicate; in the second, another transaction's removal of an
// unrelated entry. A version that counted changes would repeat the inputs, and so the stale outcome.
func TestBucketVersionDistinguishesHistoriesOfEqualLength(t *testing.T) {
	d := newDatabase(t, ridersSchema)
	ids := insertCollidingRiders(d)
	duplicate := insertRider(-1, fmt.Sprint("phone", ids[0]))
	x := d.beginTransaction(eu)
	require.NoError(t, x.runAtGateway(eval.Reconnaissance, runInOrder(deleteRows("riders", "eu", ids[0]), duplicate)))
	require.NoError(t, d.write(eu, deleteRows("riders", "eu", ids[1])))
	requireCode(t, sqlerr.UniqueViolation, x.runAttempt(duplicate))
}

// insertCollidingRiders returns the IDs of two riders whose phones share a bucket. 2,000
// values in 65,536 buckets give about 30 such pairs, and none with a probability below 1e-13.
func insertCollidingRiders(d *database) [2]int {
	var rows [][]any
	for id := range 2000 {
		rows = append(rows, []any{"eu", id, personalText(fmt.Sprint("phone", id))})
	}
	require.NoError(d.t, d.write(eu, insertRows("riders", rows...)))
	riders, owners := d.catalog.FindTable("", "riders"), map[int64]int{}
	for key, stored := range d.store.All() {
		if key.GetRelation() != riders.ID {
			continue
		}
		var id, bucket row.Field
		stored.DecodeNext(&id).DecodeNext(&id).DecodeNext(&bucket).DecodeNext(&bucket)
		if owner, isShared := owners[bucket.Int]; isShared {
			return [2]int{owner, int(id.Int)}
		}
		owners[bucket.Int] = int(id.Int)
	}
	panic("no two phones share a bucket")
}

func TestDistinctValuesShareBuckets(t *testing.T) {
	d := newDatabase(t, ridersSchema)
	insertCollidingRiders(d)
	require.NoError(t, d.verifyIndexes("riders"))
}

func TestExistingSecretStaysOutOfFootprints(t *testing.T) {
	d := newDatabase(t, ridersSchema)
	secretKey := txn.NewKey(eu, findIndex(d.openTable("riders"), phoneIndexName).ID).AppendInt(-1)
	for id, expected := range []bool{true, false} {
		x := d.beginTransaction(eu)
		require.NoError(t, x.runAttempt(insertRider(id, fmt.Sprint(id))))
		isAccessed := false
		for _, access := range x.dryRun.Accesses {
			isAccessed = isAccessed || string(access.Span.Start) == string(secretKey)
		}
		require.Equal(t, expected, isAccessed)
	}
}

func TestLookupInAWriteTransactionIsValidated(t *testing.T) {
	d := newDatabase(t, ridersSchema)
	var rows []string
	body := func(x *transaction) (err error) {
		rows, err = x.findByPhone("riders", phoneIndexName, "eu", "target")
		return err
	}
	x := d.beginTransaction(eu)
	for _, change := range []func(*transaction) error{insertRider(1, "target"), runInOrder(deleteRows("riders", "eu", 1), insertRider(2, "target"))} {
		require.NoError(t, x.runAtGateway(eval.Reconnaissance, body))
		require.NoError(t, d.write(eu, change))
		require.ErrorIs(t, x.replayAndCommit(body), kv.ErrStaleGuess)
	}
	require.NoError(t, x.runAttempt(body))
	require.Equal(t, []string{"eu 2 ref"}, rows)
}

func TestReferencesStayWithinTheirSubject(t *testing.T) {
	d := newDatabase(t, ridersSchema)
	require.NoError(t, d.write(eu, runInOrder(insertRider(1, "a"), insertRider(2, "b"), insertRows("trips", []any{"eu", 1, 1}, []any{"eu", 2, 1}))))
	phone := d.readColumn("riders", 1, "phone")
	require.NoError(t, d.write(br, insertRow("stops", "eu", 1, 1, phone)))
	require.Equal(t, []string{"eu 1 1 a"}, d.listRows("stops", ""))
	for _, statement := range []func(*transaction) error{
		insertRow("stops", "eu", 2, 1, phone),
		insertRow("drivers", "eu", 1, phone),
		insertRow("riders", "us", 1, phone),
		changeRows("stops", []any{"eu", 1}, map[string]any{"rider_id": 2}),
	} {
		requireCode(t, sqlerr.InsufficientPrivilege, d.write(eu, statement))
	}
	requireCode(t, sqlerr.InternalError, d.write(eu, insertRow("drivers", "eu", 1, "plain")))
}

func TestEraseDropsValuesAndHashes(t *testing.T) {
	d := newDatabase(t, ridersSchema)
	listReferences := func() (references []txn.Reference) {
		for _, stored := range d.store.All() {
			for reference := range stored.IterateReferences() {
				references = append(references, reference)
			}
		}
		return references
	}
	require.NoError(t, d.write(eu, runInOrder(
		insertRider(1, "a"), insertRider(2, "b"), insertRow("drivers", "eu", 1, personalText("c")),
		insertRows("trips", []any{"eu", 1, 1}, []any{"eu", 1, 2}, []any{"eu", 2, 1}),
		insertRows("stops", []any{"eu", 1, 1, personalText("d")}, []any{"eu", 1, 2, personalText("e")}, []any{"eu", 2, 1, personalText("f")}))))
	before := listReferences()

	require.NoError(t, d.write(br, eraseSubject("riders", "eu", "1")))
	require.Equal(t, []string{"eu 1 NULL", "eu 2 b"}, d.listRows("riders", ""))
	require.Equal(t, []string{"eu 1 1 NULL", "eu 1 2 NULL", "eu 2 1 f"}, d.listRows("stops", ""))
	require.Equal(t, []string{"eu 1 c"}, d.listRows("drivers", ""))
	droppedCount := 0
	for _, reference := range before {
		if !d.store.HasValue(reference) {
			droppedCount++
		}
	}
	require.Equal(t, 4, droppedCount, "one phone, its hash and two addresses")
	require.NoError(t, d.write(eu, insertRider(3, "a")))

	require.NoError(t, d.write(eu, eraseSubject("riders", "eu", 404)))
	requireCode(t, sqlerr.InvalidParameterValue, d.write(eu, eraseSubject("riders", "mars", 1)))
	requireCode(t, sqlerr.InvalidTextRepresentation, d.write(eu, eraseSubject("riders", "eu", "one")))
	requireCode(t, sqlerr.NullValueNotAllowed, d.write(eu, eraseSubject("riders", "eu", nil)))
}

func TestBackfillOfPersonalIndex(t *testing.T) {
	d := newDatabase(t, ridersSchema)
	require.NoError(t, d.write(eu, insertRows("drivers", []any{"eu", 1, personalText("a")}, []any{"eu", 2, personalText("a")}, []any{"eu", 3, nil})))
	id := d.createIndex("CREATE UNIQUE INDEX by_phone ON drivers (home, phone)")
	_, err := d.backfillHome(id, eu)
	require.Equal(t, "Key (home, phone)=(eu, <personal>) is duplicated.", requireCode(t, sqlerr.UniqueViolation, err).Detail)
	require.NoError(t, d.write(eu, changeRows("drivers", []any{"eu", 2}, map[string]any{"phone": personalText("b")})))
	requireCode(t, sqlerr.InsufficientPrivilege, d.write(br, func(x *transaction) error {
		_, err := d.runBackfillStep(x.ctx, id, eu, nil)
		return err
	}))
	_, err = d.backfillHome(id, eu)
	require.NoError(t, err)
	d.publishIndex(id)
	require.NoError(t, d.verifyIndexes("drivers"))
}
