package sql

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A setval changes a row of home Global, which a homed record cannot write. So that record appends the call to a queue in
// the gateway's region, atomically with its other writes, and any gateway of the region then publishes the queue.
//
//	in a region, by CounterID       a counterBacklog in JSON, or no row if that is empty
//	in Global, by CounterID, region the CounterReset.Serial that was published last
const counterBacklogRelation txn.RelationID = 24

// AnyCallCount disables the check of callCount in NewResetPublication.
const AnyCallCount = -1

// CounterReset is the combined effect of one transaction's calls of setval on one sequence, and of its later draws. It is
// stored in JSON.
type CounterReset struct {
	// Base and SkippedCount are as in Reservation after a restart of all regions.
	CounterID, Base, SkippedCount, Increment int64
	// Region is the gateway's.
	Region      txn.Home
	RegionCount int
	// Advance is nil if all regions restart.
	Advance *CounterAdvance
	// LastDraw, unless it is nil, is the value after which Region continues.
	LastDraw *int64
	// Skip is set if Region only skips values, which it can do before the publication.
	Skip *CounterSkip
	// Serial orders the queued resets of Region, from 1. It is 0 in a reset that was not queued.
	Serial int64
	// StartedAt is now() of the transaction that queued the reset.
	StartedAt txn.Time
}

// CounterSkip makes the region's counter with Generation continue at or after Index.
type CounterSkip struct{ Generation, Index int64 }

// counterBacklog is what a region's counter does not reflect yet.
type counterBacklog struct {
	// Queue holds the committed resets that may be unpublished, by ascending Serial.
	Queue []CounterReset
	// Intervals holds the disjoint, ascending indexes that are reserved ahead of the counter with Generation.
	Intervals  []IndexInterval
	Generation int64
}

// BuildCounterBacklogKey returns the key of the row in which region queues the resets of a sequence.
func BuildCounterBacklogKey(region txn.Home, counterID int64) txn.Key {
	return txn.NewKey(region, counterBacklogRelation).AppendInt(counterID)
}

// NewCounterBacklogSpan returns the span of all results of BuildCounterBacklogKey for region.
func NewCounterBacklogSpan(region txn.Home) txn.Span {
	return txn.NewPrefixSpan(txn.NewKey(region, counterBacklogRelation))
}

func buildPublishedSerialKey(region txn.Home, counterID int64) txn.Key {
	return BuildCounterBacklogKey(txn.Global, counterID).AppendInt(int64(region))
}

func readPublishedSerial(c *eval.Context, region txn.Home, counterID int64) (serial int64, err error) {
	stored, err := c.Store.Get(buildPublishedSerialKey(region, counterID), 0)
	decodeIntegers(stored, &serial)
	return serial, err
}

func decodeCounterBacklog(stored row.Row) (backlog counterBacklog, err error) {
	if stored != nil {
		var field row.Field
		stored.DecodeNext(&field)
		err = json.Unmarshal(field.Bytes, &backlog)
	}
	return backlog, err
}

// DecodeQueuedResets returns the queue in a row of NewCounterBacklogSpan. It may include published resets.
func DecodeQueuedResets(stored row.Row) ([]CounterReset, error) {
	backlog, err := decodeCounterBacklog(stored)
	return backlog.Queue, err
}

// ListUnpublishedResets returns those of queued that the rows of home Global, which readGlobalRow returns, do not include.
func ListUnpublishedResets(queued []CounterReset, readGlobalRow func(txn.Key) (row.Row, error)) (unpublished []CounterReset, err error) {
	for _, reset := range queued {
		stored, err := readGlobalRow(buildPublishedSerialKey(reset.Region, reset.CounterID))
		if err != nil {
			return nil, err
		}
		var publishedSerial int64
		if decodeIntegers(stored, &publishedSerial); reset.Serial > publishedSerial {
			unpublished = append(unpublished, reset)
		}
	}
	return unpublished, nil
}

// ApplyResets returns r, the global row of a sequence, after the publication of resets.
func (r Reservation) ApplyResets(resets []CounterReset) Reservation {
	for _, reset := range resets {
		r = reset.applyTo(r)
	}
	return r
}

// updateRegionCounter calls update with the global row of a sequence, and with its current counter and backlog in c.Home,
// which it then stores. The backlog has no published reset.
func updateRegionCounter(c *eval.Context, counterID int64, update func(Reservation, *regionCounter, *counterBacklog)) error {
	counterKey, backlogKey := BuildCounterKey(c.Home, counterID), BuildCounterBacklogKey(c.Home, counterID)
	storedGlobal, globalErr := c.Store.Get(BuildCounterKey(txn.Global, counterID), 0)
	storedCounter, counterErr := c.Store.Get(counterKey, kv.ForWrite)
	storedBacklog, backlogErr := c.Store.Get(backlogKey, kv.ForWrite)
	publishedSerial, serialErr := readPublishedSerial(c, c.Home, counterID)
	backlog, err := decodeCounterBacklog(storedBacklog)
	if err = cmp.Or(globalErr, counterErr, backlogErr, serialErr, err); err != nil {
		return err
	}
	global := DecodeReservation(storedGlobal)
	counter := regionCounter{global.GetCounterGeneration(c.Home), global.CountReservedValues(c.Home, storedCounter)}
	if backlog.Generation != counter.generation {
		backlog.Generation, backlog.Intervals = counter.generation, nil
	}
	backlog.Queue = slices.DeleteFunc(backlog.Queue, func(reset CounterReset) bool { return reset.Serial <= publishedSerial })

	update(global, &counter, &backlog)

	backlog.Intervals = slices.DeleteFunc(backlog.Intervals, func(interval IndexInterval) bool { return interval.End <= counter.reservedCount })
	if len(backlog.Queue)+len(backlog.Intervals) > 0 {
		encoded, _ := json.Marshal(backlog) // it holds only integers and booleans
		err = putSystemRow(c, backlogKey, row.Row{}.AppendString(string(encoded)))
	} else if storedBacklog != nil {
		err = putSystemRow(c, backlogKey, nil)
	}
	return cmp.Or(err, putSystemRow(c, counterKey, global.EncodeCounter(c.Home, counter.reservedCount)))
}

// NewResetPublication returns the global call that performs resets, except the queued ones that were published before. The
// attempt is a stale guess unless its transaction has made callCount uses of eval.Context.CallGateway.
func NewResetPublication(callCount int, resets []CounterReset) InternalCall {
	return newResetCall("CALL domicile.publish_resets($1, $2)", callCount, resets)
}

// NewResetEnqueue returns the homed call that queues resets. callCount is as in NewResetPublication.
func NewResetEnqueue(callCount int, resets []CounterReset) InternalCall {
	return newResetCall("CALL domicile.enqueue_resets($1, $2)", callCount, resets)
}

func newResetCall(text string, callCount int, resets []CounterReset) InternalCall {
	encoded, _ := json.Marshal(resets) // they hold only integers and booleans
	return InternalCall{text, []value.Value{value.NewInt(int64(callCount)), value.NewBytea(encoded)}}
}

// visitResets takes the arguments of newResetCall.
func visitResets(c *eval.Context, arguments []value.Value, visit func(CounterReset) error) (value.Value, error) {
	if callCount := int(arguments[0].GetInt()); callCount != AnyCallCount && callCount != c.GatewayCallCount {
		// The replay has made only the first calls of its dry run, and so may not have reached a setval.
		return value.Null, kv.ErrStaleGuess
	}
	var resets []CounterReset
	err := json.Unmarshal(arguments[1].GetBytes(), &resets)
	for index := 0; index < len(resets) && err == nil; index++ {
		err = visit(resets[index])
	}
	return value.Null, err
}

func enqueueResets(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return visitResets(c, arguments, func(reset CounterReset) error {
		lastSerial, err := readPublishedSerial(c, c.Home, reset.CounterID)
		if err != nil {
			return err
		}
		return updateRegionCounter(c, reset.CounterID, func(_ Reservation, counter *regionCounter, backlog *counterBacklog) {
			if len(backlog.Queue) > 0 {
				lastSerial = backlog.Queue[len(backlog.Queue)-1].Serial
			}
			if reset.Skip != nil && reset.Skip.Generation == counter.generation {
				counter.reserveValues(0, reset.Skip.Index)
			} else {
				reset.Skip = nil
			}
			reset.Serial, reset.StartedAt = lastSerial+1, c.Now
			backlog.Queue = append(backlog.Queue, reset)
		})
	})
}

func publishResets(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return visitResets(c, arguments, func(reset CounterReset) error {
		if reset.Serial > 0 {
			publishedSerial, err := readPublishedSerial(c, reset.Region, reset.CounterID)
			if err != nil || reset.Serial <= publishedSerial {
				return err
			}
			if err := putSystemRow(c, buildPublishedSerialKey(reset.Region, reset.CounterID), row.Row{}.AppendInt(reset.Serial)); err != nil {
				return err
			}
		}
		return updateGlobalCounter(c, reset.CounterID, reset.applyTo)
	})
}

// applyTo returns the global row of the sequence after r.
func (r CounterReset) applyTo(current Reservation) Reservation {
	next := current.restartAllRegions(r.Base, r.SkippedCount)
	if r.Advance != nil {
		next = r.Advance.applyTo(current, next)
	}
	if r.LastDraw == nil {
		return next
	}
	// The distance from Base may exceed the range of int64.
	distance, step := uint64(*r.LastDraw-next.Base), uint64(r.Increment)
	if r.Increment < 0 {
		distance, step = -distance, -step
	}
	resets := next.listRegionResets(int64(r.RegionCount))
	resets[r.Region].floor = max(resets[r.Region].floor, int64(distance/step)+1)
	return next.startGeneration(next.Generation, resets)
}
