package demo

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

const (
	localTripCount = 20
	// cutDetectionDelay is well above the 300 ms of silence after which a gateway refuses at once. A
	// write sent earlier would be in doubt (40003) until the heal.
	cutDetectionDelay = time.Second
	healRetryInterval = 50 * time.Millisecond

	codeHomeUnreachable = "55R01"

	// A trip of 12 km costs the base fare of 250 cents plus 120 cents for each km.
	fareCents  = "1690"
	riderName  = "Ana Silva"
	riderPhone = "+351 912 345 678"

	profileSQL = "SELECT name, phone, account_id FROM riders WHERE home = 'eu' AND id = 1"
	eraseSQL   = "CALL domicile.erase('riders', 'eu', 1)"
)

// scenario is the state of the demo. Rider 1 of eu is the subject that it follows.
type scenario struct {
	cluster *devcluster.Cluster
	output  io.Writer
	eu, br  *session
	// latencies has one entry for each class of operation, in order of first use.
	latencies []latencyClass
}

func (s *scenario) run(ctx context.Context) error {
	defer s.closeSessions(ctx)
	steps := []struct {
		title string
		run   func(context.Context) error
	}{
		{"Start nine nodes: three zones in each of eu, us and br, with real round trips.", s.startCluster},
		{"Load the ride-hailing schema, and register a rider and a driver in eu and in br.", s.loadData},
		{"Ana, an EU rider, takes trips at home. No commit waits for another region.", s.runLocalTrips},
		{"Ana takes a trip with a Brazilian driver. Each transaction commits atomically in both regions.", s.runCrossBorderTrip},
		{"Both regions have Ana's row, but only eu has her personal values.", s.showRedactedRead},
		{"Cut br off from the other regions.", s.showCut},
		{"Heal the cut.", s.showHeal},
		{"Erase Ana. Her personal values become NULL in every table; shared values stay.", s.showErasure},
		{"Latencies, as the client measured them.", s.showLatencies},
	}
	for i, step := range steps {
		if i > 0 {
			fmt.Fprintln(s.output)
		}
		fmt.Fprintf(s.output, "%d. %s\n", i+1, step.title)
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("demo step %d: %w", i+1, err)
		}
	}
	return nil
}

func (s *scenario) closeSessions(ctx context.Context) {
	for _, opened := range []*session{s.eu, s.br} {
		if opened != nil {
			_ = opened.connection.Close(ctx)
		}
	}
}

func (s *scenario) startCluster(ctx context.Context) error {
	start := time.Now()
	if err := s.cluster.Up(ctx); err != nil {
		return err
	}
	manifest, err := devcluster.ReadManifest(s.cluster.GetDirectory())
	if err != nil {
		return err
	}
	if s.eu, err = openSession(ctx, manifest, "eu"); err != nil {
		return err
	}
	if s.br, err = openSession(ctx, manifest, "br"); err != nil {
		return err
	}
	roundTrip, err := s.cluster.GetSettings().RTT.GetRoundTrip("eu", "br")
	s.printLine("Ready in %.1f s. A round trip between eu and br takes %d ms.", time.Since(start).Seconds(), roundTrip.Milliseconds())
	return err
}

func (s *scenario) loadData(ctx context.Context) error {
	for _, sql := range []string{workload.RidesSQL, "INSERT INTO global.fare_rules VALUES ('standard', 250, 120)"} {
		if _, err := s.eu.runQuery(ctx, sql); err != nil {
			return err
		}
	}
	if err := s.br.continueFrom(ctx, s.eu); err != nil {
		return err
	}
	if err := insertRegionRows(ctx, s.eu, riderName, riderPhone, "Jonas Weber"); err != nil {
		return err
	}
	if err := insertRegionRows(ctx, s.br, "Lucas Souza", "+55 11 91234 5678", "Marina Costa"); err != nil {
		return err
	}
	s.printLine("Names, phone numbers and locations have personal types, such as personal.text.")
	return nil
}

// insertRegionRows creates city 1, accounts 1 to 3, rider 1 and driver 1 in the session's region.
func insertRegionRows(ctx context.Context, at *session, rider, phone, driver string) error {
	_, err := at.runQuery(ctx, fmt.Sprintf(`
		INSERT INTO cities VALUES ('%[1]s', 1, 100);
		INSERT INTO city_ledgers VALUES ('%[1]s', 1, 0, 0);
		INSERT INTO accounts VALUES ('%[1]s', 1, 100000), ('%[1]s', 2, 100000), ('%[1]s', 3, 100000);
		INSERT INTO riders VALUES ('%[1]s', 1, '%[2]s', '%[3]s', 'card-1', 1, NULL);
		INSERT INTO drivers VALUES ('%[1]s', 1, '%[4]s', 0.5, 0.5, 1, 1, true, 0)`, at.region, rider, phone, driver))
	return err
}

// runTrip takes rider 1 of eu on a trip with driver 1 of the driver session's region, and returns the
// latencies of its three transactions.
func (s *scenario) runTrip(ctx context.Context, tripID int, driver *session, class string) ([]time.Duration, error) {
	calls := []struct {
		at            *session
		sql, expected string
	}{
		{s.eu, fmt.Sprintf("SELECT request_trip('eu', 1, %d, '%s', 1, 1, 'standard', 12, 38.71, -9.14, 'Rua Augusta 24')",
			tripID, driver.region), fareCents},
		{driver, fmt.Sprintf("SELECT start_trip('eu', 1, %d)", tripID), "t"},
		{driver, fmt.Sprintf("SELECT complete_trip('eu', 1, %d)", tripID), "balance"},
	}
	var latencies []time.Duration
	previous := driver
	for _, call := range calls {
		if err := call.at.continueFrom(ctx, previous); err != nil {
			return nil, err
		}
		outcome, err := call.at.requireRow(ctx, call.sql, call.expected)
		if err != nil {
			return nil, err
		}
		s.recordLatency(class, outcome.latency)
		latencies, previous = append(latencies, outcome.latency), call.at
	}
	return latencies, nil
}

func (s *scenario) runLocalTrips(ctx context.Context) error {
	var all []time.Duration
	for tripID := 1; tripID <= localTripCount; tripID++ {
		latencies, err := s.runTrip(ctx, tripID, s.eu, "local commit")
		if err != nil {
			return err
		}
		all = append(all, latencies...)
	}
	s.printLine("%d trips of three transactions each: median %s for a commit that is durable in two zones.",
		localTripCount, formatLatency(computeMedian(all)))
	return nil
}

func (s *scenario) runCrossBorderTrip(ctx context.Context) error {
	latencies, err := s.runTrip(ctx, localTripCount+1, s.br, "cross-border commit")
	if err != nil {
		return err
	}
	s.printLine("request_trip at eu: %s. start_trip at br: %s. complete_trip at br: %s.",
		formatLatency(latencies[0]), formatLatency(latencies[1]), formatLatency(latencies[2]))
	return s.eu.continueFrom(ctx, s.br)
}

func (s *scenario) showRedactedRead(ctx context.Context) error {
	if err := s.showRow(ctx, s.eu, "read", profileSQL, riderName, riderPhone, "1"); err != nil {
		return err
	}
	outcome, err := s.br.runQuery(ctx, profileSQL)
	if err != nil {
		return err
	}
	isReference := func(value string) bool { return strings.HasPrefix(value, "ref:eu:") }
	if len(outcome.values) != 3 || !isReference(outcome.values[0]) || !isReference(outcome.values[1]) {
		return fmt.Errorf("%q at br returned %q, expected references", profileSQL, outcome.values)
	}
	s.recordLatency("read", outcome.latency)
	s.printStatement(s.br, profileSQL, strings.Join(outcome.values, " | "), outcome.latency)
	return nil
}

// formatTransferSQL moves 500 cents from account 2 of one home to account 3 of another.
func formatTransferSQL(fromHome, toHome string) string {
	return fmt.Sprintf("SELECT transfer('%s', 2, '%s', 3, 500)", fromHome, toHome)
}

func (s *scenario) showCut(ctx context.Context) error {
	if err := s.cluster.Cut(ctx, "br", ""); err != nil {
		return err
	}
	if !clock.SleepUnlessDone(ctx, cutDetectionDelay) {
		return context.Cause(ctx)
	}
	s.printLine("Both sides keep committing their own rows:")
	for _, at := range []*session{s.eu, s.br} {
		if err := s.showRow(ctx, at, "local commit during the cut", formatTransferSQL(at.region, at.region), "t"); err != nil {
			return err
		}
	}
	s.printLine("A write that needs both sides fails, and changes nothing:")
	sql := formatTransferSQL("eu", "br")
	outcome, err := s.eu.runQuery(ctx, sql)
	refusal := findServerError(err, codeHomeUnreachable)
	if err == nil {
		return fmt.Errorf("%q succeeded during the cut, expected SQLSTATE %s", sql, codeHomeUnreachable)
	} else if refusal == nil {
		return err
	}
	s.printStatement(s.eu, sql, fmt.Sprintf("ERROR %s: %s", refusal.Code, refusal.Message), outcome.latency)
	return nil
}

func (s *scenario) showHeal(ctx context.Context) error {
	if err := s.cluster.Heal(ctx); err != nil {
		return err
	}
	// Waiting on the nodes' readiness keeps the transfer from racing with their reconnection.
	if err := s.cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	for {
		err := s.showRow(ctx, s.eu, "cross-border commit", formatTransferSQL("eu", "br"), "t")
		if err == nil {
			break
		}
		if findServerError(err, codeHomeUnreachable) == nil {
			return err
		}
		if !clock.SleepUnlessDone(ctx, healRetryInterval) {
			return context.Cause(ctx)
		}
	}
	s.printLine("eu has replayed br's log. This account began at 100000, and received 500 during the cut and 500 after it:")
	return s.showRow(ctx, s.eu, "read", "SELECT balance FROM accounts WHERE home = 'br' AND id = 3", "101000")
}

func (s *scenario) showErasure(ctx context.Context) error {
	if err := s.showRow(ctx, s.eu, "erasure", eraseSQL); err != nil {
		return err
	}
	const tripSQL = "SELECT pickup_lat, dropoff, fare_cents FROM trips WHERE home = 'eu' AND rider_id = 1 AND id = 1"
	if err := s.showRow(ctx, s.eu, "read", tripSQL, nullText, nullText, fareCents); err != nil {
		return err
	}
	if err := s.showRow(ctx, s.eu, "read", profileSQL, nullText, nullText, "1"); err != nil {
		return err
	}
	if err := s.br.continueFrom(ctx, s.eu); err != nil {
		return err
	}
	return s.showRow(ctx, s.br, "read that waits for another region's write", profileSQL, nullText, nullText, "1")
}

// showRow runs sql, checks its first row, and prints both.
func (s *scenario) showRow(ctx context.Context, at *session, class, sql string, expected ...string) error {
	outcome, err := at.requireRow(ctx, sql, expected...)
	if err != nil {
		return err
	}
	s.recordLatency(class, outcome.latency)
	s.printStatement(at, sql, cmp.Or(strings.Join(outcome.values, " | "), "done"), outcome.latency)
	return nil
}
