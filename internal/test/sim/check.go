package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

// checkHistory compares everything that clients saw, and what every zone holds, with serial execution.
func (s *simulation) checkHistory() error {
	if err := s.checkFencedOutcomes(); err != nil {
		return err
	}
	if err := s.dropReplicaSets(); err != nil {
		return err
	}
	serial, err := s.executeSerially()
	if err != nil {
		return err
	}
	for _, a := range s.attempts {
		if err := checkAttempt(serial, a); err != nil {
			return err
		}
	}
	if err := s.checkTickets(serial); err != nil {
		return err
	}
	return cmp.Or(s.checkAllZones(serial), s.checkSQLTransactions(serial), s.checkChangeLogs(serial))
}

func (s *simulation) checkAllZones(serial *serialState) error {
	for _, n := range s.nodes {
		if s.topology.GetLocation(n.id).Index == 0 {
			if err := s.checkZone(serial, n); err != nil {
				return fmt.Errorf("final state in the zone of node %d: %w", n.id, err)
			}
		}
	}
	return s.checkDigests(serial)
}

func checkAttempt(serial *serialState, a attempt) error {
	actual := a.outcome
	expected, wasExecuted := serial.outcomes[actual.ID]
	switch {
	case actual.Status == executor.StatusUnknown:
		return nil
	case actual.Status == shard.StatusNotSequenced:
		if wasExecuted {
			return fmt.Errorf("record %v was reported as not sequenced, but every home logged it and no fence aborts it", actual.ID)
		}
		return nil
	case !wasExecuted:
		return fmt.Errorf("record %v was acknowledged with status %d, but is not in all of its logs", actual.ID, actual.Status)
	case actual.Status != expected.Status || actual.Position != expected.Position ||
		actual.Status != shard.StatusStaleGuess && !bytes.Equal(actual.Results, expected.Results):
		return fmt.Errorf("record %v has outcome %+v, and serial execution gives %+v", actual.ID, actual, expected)
	case !a.token.Less(actual.Position):
		return fmt.Errorf("record %v has position %v, which is not above its token %v", actual.ID, actual.Position, a.token)
	}
	return nil
}

// observedRead is the rows that a zone holds in a span.
type observedRead struct {
	span     txn.Span
	position txn.Position
	rows     []storage.KeyVersion
}

func compareRows(serial *serialState, read observedRead) error {
	serial.position = read.position
	expected := serial.listRows(read.span)
	isEqual := func(a, b workspace.Write) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Row, b.Row) }
	if actual := dropVersions(read.rows); !slices.EqualFunc(actual, expected, isEqual) {
		return fmt.Errorf("span %x at %v holds %x, and serial execution gives %x", read.span.Start, read.position, actual, expected)
	}
	return nil
}

// checkZone compares every row in the zone of n. Each reference has its value at home and nowhere else.
func (s *simulation) checkZone(serial *serialState, n *node) error {
	for home := range s.topology.GetHomes().All() {
		for _, relation := range []txn.RelationID{accounts, items, jobs, jobsByQueue} {
			read := observedRead{span: txn.NewPrefixSpan(txn.NewKey(home, relation)), position: s.finalSeal.GetLastPosition()}
			var err error
			if read.rows, err = s.readZone(n, shard.ReadRequest{Span: read.span, Position: read.position, WithPersonal: true}, func(*shard.ReadResult) {}); err != nil {
				return err
			}
			if err := compareRows(serial, read); err != nil {
				return err
			}
			for _, version := range read.rows {
				if err := s.checkValues(version, n.region); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (s *simulation) checkValues(version storage.KeyVersion, region txn.Home) error {
	expected := version.Personal[:0:0]
	if _, reference := parseRow(version.Row); reference != nil && version.Key.GetHome() == region {
		expected = expected.Append(*reference, s.observer.values[*reference])
	}
	if !bytes.Equal(version.Personal, expected) {
		return fmt.Errorf("row %x has the values %q in region %d, expected %q", version.Key, []byte(version.Personal), region, []byte(expected))
	}
	return nil
}

// checkDigests requires every zone's digests to add up to those of serial execution.
func (s *simulation) checkDigests(serial *serialState) error {
	limit := s.finalSeal
	limit.Time -= limit.Time % 1_000_000
	sumsByZone := map[[2]int][]uint64{}
	for _, n := range s.nodes {
		zone := [2]int{int(n.region), s.topology.GetLocation(n.id).Zone}
		if sumsByZone[zone] == nil {
			sumsByZone[zone] = make([]uint64, s.topology.GetHomes().Count())
		}
		if homes := n.executor.GetDifferingHomes(); homes != 0 {
			return fmt.Errorf("node %d has found that the digests of homes %b differ between regions", n.id, homes)
		}
		for home, digest := range n.executor.CollectDigests() {
			sum, isFinal := digest.SumBelow(limit)
			if !isFinal {
				return fmt.Errorf("node %d has no final digest of home %d below %v", n.id, home, limit)
			}
			sumsByZone[zone][home] += sum
		}
	}
	for zone, sums := range sumsByZone {
		if expected := sumsByZone[[2]int{}]; !slices.Equal(sums, expected) {
			return fmt.Errorf("zone %v has the digests %x, and the first zone has %x", zone, sums, expected)
		}
	}
	return serial.checkDigestSums(sumsByZone[[2]int{}], limit)
}
