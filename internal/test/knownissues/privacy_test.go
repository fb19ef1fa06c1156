package knownissues

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	createRiders = "CREATE TABLE riders (home region, id bigint, name personal.text, state text, PRIMARY KEY (home, id))"
	canary       = "canary-name"
	riderCount   = 20
)

// insertRiders creates the table riders, with riderCount rows in eu whose names start with canary.
func insertRiders(s session) {
	s.cluster.t.Helper()
	s.runSQL(createRiders)
	s.runSQL("INSERT INTO riders VALUES " + formatList("('eu', %d, '"+canary+"-%02[1]d')", ",", riderCount))
}

func eraseRiders(s session) {
	s.cluster.t.Helper()
	s.runSQL(formatList("CALL domicile.erase('riders', 'eu', %d)", ";", riderCount))
}

// probePurge returns a violation if a node still stores an erased value after two purge deadlines.
func probePurge(c *cluster, selector string, erasedValues ...string) string {
	time.Sleep(2 * purgeDeadline)
	for _, value := range erasedValues {
		if c.containsText(c.GetNode(selector).DataDirectory, value) {
			return "an erased value remains on " + selector
		}
	}
	return ""
}

// probeRepeatedValue runs a write in eu that has value both as a personal and as a shared value. It should get 42501.
func probeRepeatedValue(eu session, write func() error, value, sharedValueQuery string) string {
	err := retryOperation(write)
	if getServerError(err).Code == "42501" {
		return ""
	}
	require.NoError(eu.cluster.t, err)
	us := eu.cluster.openSession("us")
	us.continueSession(eu)
	if us.runSQL(sharedValueQuery) == value {
		return "us reads the personal value"
	}
	return ""
}

func repeatValueInLargeLoad(c *cluster) string {
	const phone = "4917612345"
	s, random := c.openSession("eu"), rand.New(rand.NewPCG(1, 1))
	s.runSQL("CREATE TABLE referrals (home region, id int, phone personal.text, referrer text, PRIMARY KEY (home, id))")
	rows := []string{"eu,0," + phone + ",", "eu,1,," + phone}
	for id := 2; id < 20000; id++ {
		rows = append(rows, fmt.Sprintf("eu,%d,%d,%d", id, 1e9+random.Int64N(9e9), 1e9+random.Int64N(9e9)))
	}
	return probeRepeatedValue(s, func() error {
		_, err := s.CopyFrom(c.t.Context(), strings.NewReader(strings.Join(rows, "\n")), "COPY referrals FROM STDIN (FORMAT csv)")
		return err
	}, phone, "SELECT referrer FROM referrals WHERE home = 'eu' AND id = 1")
}

func guessLockKeyAbroad(c *cluster) string {
	const phone = 4917612345678
	c.openSession("eu").runSQL(fmt.Sprintf("SELECT pg_advisory_xact_lock(%d)", phone))
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, phone))
	if pollCondition(time.Minute, func() bool { return c.containsText(c.CaptureDirectory(), string(hash[1:8])) }) {
		return "an unkeyed hash of the lock's key crossed a border"
	}
	return ""
}

func lookUpErasedValueInOldSnapshot(c *cluster) string {
	s, other := c.openSession("eu"), c.openSession("eu")
	s.runSQL("CREATE TABLE logins (home region, id int, email personal.text, PRIMARY KEY (home, id), UNIQUE (home, email))")
	return describeError(retryOperation(func() error {
		other.runSQL("DELETE FROM logins WHERE home = 'eu'", "INSERT INTO logins VALUES ('eu', 1, 'erased@example.test')")
		s.runSQL("BEGIN", "SELECT count(*) FROM logins WHERE home = 'eu'")
		other.runSQL("CALL domicile.erase('logins', 'eu', 1)")
		_, err := s.trySQL("SELECT id FROM logins WHERE home = 'eu' AND email = 'other@example.test'")
		if getServerError(err).Code == "40001" {
			return nil // The error does not identify the erased value.
		}
		if err == nil {
			_, err = s.trySQL("SELECT id FROM logins WHERE home = 'eu' AND email = 'erased@example.test'", "ROLLBACK")
		}
		return err
	}, "40001"))
}

func eraseWhileNodeIsDown(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	c.openSession("eu-c").runSQL("SELECT count(name) FROM riders")
	c.waitForCheckpoints("eu-c")
	c.applyToNodes(c.Kill, "eu-c")
	eraseRiders(s)
	return probePurge(c, "eu-c", canary)
}

func restartIsolatedNodeAfterErasure(c *cluster) string {
	s := c.openSession("eu-a-1")
	c.applyToNodes(c.Kill, "eu-c")
	insertRiders(s)
	eraseRiders(s)
	c.isolateNodes("eu-a-1")
	c.applyToNodes(c.Kill, "eu-a-1")
	c.applyToNodes(c.Start, "eu-a-1")
	return probePurge(c, "eu-a-1", canary)
}
