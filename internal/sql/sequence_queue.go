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
// No reservation uses the queue's row, so a transaction in doubt blocks no draw.
//
//	in a region, by CounterID          in JSON, the resets that may be unpublished, by ascending Serial
//	in a region, by CounterID, 0       a counterBacklog in JSON
//	in Global, by CounterID, region    the CounterReset.Serial that was published last
//	in Global, by CounterID, region, 0 in JSON, a list of ResetAnnouncement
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
	// Serial orders the queued resets of Region, from 1. It is 0 in a reset that was not queued.
	Serial int64
	// StartedAt is now() of the transaction that queued the reset.
	StartedAt txn.Time
	// AnnouncementID, unless it is 0, is the ID of the ResetAnnouncement that the publication removes.
	AnnouncementID int64 `json:",omitempty"`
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

// encodeJSONRow takes a value that holds only integers and booleans.
func encodeJSONRow(source any) row.Row {
	encoded, _ := json.Marshal(source)
	return row.Row{}.AppendString(string(encoded))
}

// decodeJSONRow leaves target unchanged if stored is nil.
func decodeJSONRow(stored row.Row, target any) (rest row.Row, err error) {
	if stored == nil {
		return nil, nil
	}
	var field row.Field
	rest = stored.DecodeNext(&field)
	return rest, json.Unmarshal(field.Bytes, target)
}

// resetQueue is a region's row of BuildCounterBacklogKey.
type resetQueue struct{ Resets []CounterReset }

// DecodeQueuedResets returns the queue, if any, in a row of NewCounterBacklogSpan. It may include published resets.
func DecodeQueuedResets(stored row.Row) ([]CounterReset, error) {
	var queue resetQueue
	_, err := decodeJSONRow(stored, &queue)
	return queue.Resets, err
}

// RemoveQueuedRewinds returns stored, a row of BuildCounterBacklogKey, with resets that can only skip values. It is nil if none remains.
func RemoveQueuedRewinds(stored row.Row) (row.Row, error) {
	queued, err := DecodeQueuedResets(stored)
	if queued = slices.DeleteFunc(queued, func(reset CounterReset) bool { return reset.Advance == nil }); len(queued) == 0 {
		return nil, err
	}
	for _, reset := range queued {
		reset.Advance.RestartsRegion, reset.Advance.MaxReplacedFloor = false, 0
	}
	return encodeJSONRow(resetQueue{queued}), err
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

// ReadCommittedReservation returns the global row of a sequence after the resets that regions have queued. readRow reads any home.
func ReadCommittedReservation(counterID int64, regions txn.HomeSet, readRow func(txn.Key) (row.Row, error)) (Reservation, error) {
	stored, err := readRow(BuildCounterKey(txn.Global, counterID))
	committed := DecodeReservation(stored)
	for region := range regions.All() {
		storedQueue, readErr := readRow(BuildCounterBacklogKey(region, counterID))
		queued, decodeErr := DecodeQueuedResets(storedQueue)
		queued, serialErr := ListUnpublishedResets(queued, readRow)
		committed, err = committed.ApplyResets(queued), cmp.Or(err, readErr, decodeErr, serialErr)
	}
	return committed, err
}

// updateResetQueue removes the published resets from the queue of a sequence in c.Home, and appends added.
func updateResetQueue(c *eval.Context, counterID int64, added ...CounterReset) error {
	key := BuildCounterBacklogKey(c.Home, counterID)
	stored, readErr := c.Store.Get(key, kv.ForWrite)
	publishedSerial, serialErr := readPublishedSerial(c, c.Home, counterID)
	queued, err := DecodeQueuedResets(stored)
	if err = cmp.Or(readErr, serialErr, err); err != nil {
		return err
	}
	queued = slices.DeleteFunc(queued, func(reset CounterReset) bool { return reset.Serial <= publishedSerial })
	for _, reset := range added {
		if reset.Serial, reset.StartedAt = publishedSerial+1, c.Now; len(queued) > 0 {
			reset.Serial = queued[len(queued)-1].Serial + 1
		}
		queued = append(queued, reset)
	}
	if len(queued) > 0 {
		return putSystemRow(c, key, encodeJSONRow(resetQueue{queued}))
	} else if stored != nil {
		return putSystemRow(c, key, nil)
	}
	return nil
}

// NewResetDequeue returns the homed call that removes the published resets from the queue of a sequence.
func NewResetDequeue(counterID int64) InternalCall {
	return newIntegerCall("CALL domicile.dequeue_resets($1)", counterID)
}

func dequeueResets(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return value.Null, updateResetQueue(c, arguments[0].GetInt())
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
	return visitResets(c, arguments, func(reset CounterReset) error { return updateResetQueue(c, reset.CounterID, reset) })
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
		if err := removeAnnouncement(c, reset); err != nil {
			return err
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
