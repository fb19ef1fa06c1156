package workload

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

// historyFormatVersion is the first value in a history file. Version 1 lacks DriverRegion, StartAt and Results.
const historyFormatVersion = 2

// History is what one driver's Run read at its start, sent, and saw acknowledged. Verify compares it with the database.
// Its fields are exported for encoding only.
type History struct {
	Regions                  string
	DriverIndex, DriverCount int
	DriverRegion             string
	// StartAt is equal in the drivers of one run. It may be zero without a DriverRegion.
	StartAt time.Time
	// OpenedAt is when the driver had read the rows that all drivers share, before its first write.
	OpenedAt time.Time
	// LastUnknownAt is the time of the last write whose outcome is unknown, or zero.
	LastUnknownAt time.Time
	// FirstTripID is above the ID of every trip of an earlier run, and at most that of every trip of this run.
	FirstTripID int64
	Homes       []*homeHistory
	// Registers has an entry for each value that the run overwrote.
	Registers map[registerKey]register
	// WrongAnswers and UnexpectedErrors are the replies that no correct server gives.
	WrongAnswers, UnexpectedErrors findings
	// Results is nil in the result of ReadOpeningState.
	Results *runResults
}

func newHistory(target *Target, data dataset) *History {
	history := &History{
		Regions:      target.joinRegionNames(),
		DriverIndex:  target.DriverIndex,
		DriverCount:  target.DriverCount,
		DriverRegion: target.DriverRegion,
		OpenedAt:     time.Now(),
		// A run requests fewer than one trip a microsecond, so its IDs stay below those of every later run.
		FirstTripID: time.Now().UnixMicro() * maxDriverCount,
		Registers:   map[registerKey]register{},
	}
	for range data {
		history.Homes = append(history.Homes, newHomeHistory())
	}
	return history
}

// hasOpeningState reports whether the Opening fields of h.Homes are set.
func (h *History) hasOpeningState() bool { return h.DriverRegion == "" }

// homeHistory is the part of a History about the rows of one home.
type homeHistory struct {
	// OpeningBalances, OpeningEarnings and OpeningLedgers are indexed by ID - 1. OpeningChargeCents is indexed like
	// the riders. The first two and the last are meaningful only for this driver's IDs and the corporate accounts.
	OpeningBalances, OpeningEarnings, OpeningChargeCents []int64
	OpeningLedgers                                       []ledger
	// BalanceChanges holds the effect of transfers and top-ups, by account ID.
	BalanceChanges map[int64]interval
	TopUpCents     interval
	// Trips holds the trips that the run requested or resumed, by trip ID.
	Trips map[int64]*tripRecord
	// Erasures has an entry for each rider whose erasure may have committed. The value is a trip ID: an acknowledged
	// erasure followed the request of each of the rider's trips with a lower ID.
	Erasures map[int64]int64
}

func newHomeHistory() *homeHistory {
	return &homeHistory{BalanceChanges: map[int64]interval{}, Trips: map[int64]*tripRecord{}, Erasures: map[int64]int64{}}
}

// isOwnedBy reports whether the rider, driver or non-corporate account id belongs to one driver of the load.
func isOwnedBy(id int64, driverIndex, driverCount int) bool {
	return (id-1)%int64(driverCount) == int64(driverIndex)
}

// interval is a sum that is exact when Low equals High. Writes with an unknown outcome widen it.
type interval struct{ Low, High int64 }

func newExactInterval(amount int64) interval { return interval{amount, amount} }

// newOutcomeInterval returns the effect of adding amount in a statement that ended with outcome.
func newOutcomeInterval(amount int64, outcome status) interval {
	switch outcome {
	case statusCommitted:
		return newExactInterval(amount)
	case statusUnknown:
		return interval{min(amount, 0), max(amount, 0)}
	default:
		return interval{}
	}
}

func (i interval) add(other interval) interval {
	return interval{i.Low + other.Low, i.High + other.High}
}
func (i interval) contains(amount int64) bool { return i.Low <= amount && amount <= i.High }

func (i interval) String() string {
	if i.Low == i.High {
		return fmt.Sprint(i.Low)
	}
	return fmt.Sprintf("%d to %d", i.Low, i.High)
}

// tripState is ordered: a trip only moves to the next state.
type tripState int8

const (
	tripAbsent tripState = iota
	tripRequested
	tripStarted
	tripCompleted
)

var tripStateNames = []string{"absent", "requested", "started", "completed"}

func (s tripState) String() string { return tripStateNames[s] }

// parseTripState returns tripAbsent for text that is not a value of trips.state.
func parseTripState(text string) tripState {
	return tripState(max(0, slices.Index(tripStateNames, text)))
}

// tripRecord is what the driver knows about one trip.
type tripRecord struct {
	RiderID, DriverID, CityID int64
	DriverHome                string
	// The trip's state in the database lies between Acknowledged and Possible.
	Acknowledged, Possible tripState
	// FareCents is 0, and Payment is empty, if the reply that held it was lost or is still to come.
	FareCents int64
	Payment   string
	// Pickup and Dropoff are empty for a trip that an earlier run requested.
	Pickup, Dropoff string
}

// registerColumn names a column, or a pair of columns, that the workload overwrites without reading it.
type registerColumn string

const (
	registerName      registerColumn = "name"
	registerPhone     registerColumn = "phone"
	registerCardToken registerColumn = "card_token"
	registerLocation  registerColumn = "location"
	registerCell      registerColumn = "cell_id"
	registerSurge     registerColumn = "surge_percent"
	registerBaseFare  registerColumn = "base_cents"
)

var profileColumns = []registerColumn{registerName, registerPhone, registerCardToken}

// registerKey identifies one overwritten value. For registerBaseFare, Home is 0 and ID indexes products.
type registerKey struct {
	Column registerColumn
	Home   int
	ID     int64
}

// register lists the writes that may be the last in the database's order.
type register []registerWrite

type registerWrite struct {
	// Value is the text form of the value, and is empty for NULL.
	Value string
	// AcknowledgedAt is a reading of the generator's logical clock, or neverAcknowledged.
	AcknowledgedAt int64
}

const neverAcknowledged = math.MaxInt64

func (w registerWrite) isAcknowledged() bool { return w.AcknowledgedAt != neverAcknowledged }

// addAcknowledgedWrite drops the writes that were acknowledged before this one was sent: they precede it.
func (r register) addAcknowledgedWrite(value string, sentAt, acknowledgedAt int64) register {
	r = slices.DeleteFunc(r, func(write registerWrite) bool { return write.AcknowledgedAt < sentAt })
	return append(r, registerWrite{value, acknowledgedAt})
}

// allowsValue reports whether the database may hold value. If no write was acknowledged, it may hold its earlier value.
func (r register) allowsValue(value string) bool {
	return slices.ContainsFunc(r, func(write registerWrite) bool { return write.Value == value }) || !slices.ContainsFunc(r, registerWrite.isAcknowledged)
}

func formatCoordinates(latitude, longitude float64) string {
	return fmt.Sprintf("%x,%x", math.Float64bits(latitude), math.Float64bits(longitude))
}

const maxFindingExamples = 5

// findings counts violations and describes the first few.
type findings struct {
	Count    int64
	Examples []string
}

func (f *findings) add(format string, arguments ...any) {
	f.Count++
	if len(f.Examples) < maxFindingExamples {
		f.Examples = append(f.Examples, fmt.Sprintf(format, arguments...))
	}
}

func (f *findings) merge(other findings) {
	f.Count += other.Count
	f.Examples = append(f.Examples, other.Examples[:min(len(other.Examples), maxFindingExamples-len(f.Examples))]...)
}

// WriteFile saves h for a later verify phase. The file holds the canaries that the run wrote.
func (h *History) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := gob.NewEncoder(writer)
	return errors.Join(encoder.Encode(historyFormatVersion), encoder.Encode(h), writer.Flush(), file.Close())
}

// ReadHistory reads a file that History.WriteFile wrote.
func ReadHistory(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	decoder := gob.NewDecoder(file)
	var version int
	if err := decoder.Decode(&version); err != nil {
		return nil, fmt.Errorf("%s is not a history file: %w", path, err)
	}
	if version < 1 || version > historyFormatVersion {
		return nil, fmt.Errorf("history file %s has format version %d, expected at most %d", path, version, historyFormatVersion)
	}
	history := &History{}
	if err := decoder.Decode(history); err != nil {
		return nil, fmt.Errorf("decode history file %s: %w", path, err)
	}
	return history, nil
}
