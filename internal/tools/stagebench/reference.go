package stagebench

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/repair"
	"github.com/domicile-db/domicile/internal/log/sequencer"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// rowSummary identifies a set of rows, whatever their order.
type rowSummary struct {
	Count    int64  `json:"count"`
	Checksum uint64 `json:"checksum"`
}

func (s *rowSummary) addRow(key, value []byte) {
	s.add(rowSummary{1, (xxhash.Sum64(key) | 1) * xxhash.Sum64(value)})
}

func (s *rowSummary) add(other rowSummary) {
	s.Count += other.Count
	s.Checksum += other.Checksum
}

// referenceRow is a row with the position of its last write.
type referenceRow struct {
	workspace.Write
	position txn.Position
}

// referenceHome holds the newest rows of one home.
type referenceHome struct {
	// partitions is keyed by txn.Key.PartitionPrefix.
	partitions map[string][]referenceRow
	// sections is keyed by the owner of its references.
	sections map[txn.ID]personal.Values
}

// referenceDatabase executes records serially, without a shard. Different homes may be written concurrently.
type referenceDatabase struct {
	engine  *sql.Engine
	history *globallog.History
	// era, global and catalog are those of the dry runs.
	era     txn.Era
	global  *globallog.Snapshot
	catalog *catalog.Catalog
	homes   []referenceHome
}

func newReferenceDatabase(topology *placement.Topology) *referenceDatabase {
	d := &referenceDatabase{engine: sql.NewEngine(regionNames), history: globallog.NewHistory(topology)}
	for range regionNames {
		d.homes = append(d.homes, referenceHome{map[string][]referenceRow{}, map[txn.ID]personal.Values{}})
	}
	return d
}

// findSeal returns time in the era that is scheduled for it.
func (d *referenceDatabase) findSeal(time txn.Time) txn.Seal {
	return txn.Seal{Era: d.history.ListStarts(time)[0].Era, Time: time}
}

func (d *referenceDatabase) enterEra(now txn.Time) (err error) {
	d.era = d.findSeal(now).Era
	d.global = d.history.GetSnapshot(d.era)
	d.catalog, err = d.engine.LoadCatalog(workspace.NewBuffer(d.global))
	return err
}

// ResetBudget implements sequencer.Repairer, without a limit on time.
func (*referenceDatabase) ResetBudget() {}

// IsBudgetExhausted implements sequencer.Repairer.
func (*referenceDatabase) IsBudgetExhausted() bool { return false }

// RunRepairs implements sequencer.Repairer.
func (d *referenceDatabase) RunRepairs(requests []sequencer.RepairRequest) (repairs []*sequencer.Repair) {
	config := d.buildRepairConfig()
	for i := range requests {
		repairs = append(repairs, config.RunRepair(&requests[i]))
	}
	return repairs
}

func (d *referenceDatabase) buildRepairConfig() repair.Config {
	return repair.Config{GetGlobalSnapshot: d.history.GetSnapshot, Evaluate: d.evaluateProgram, EstimateStepCount: sql.EstimateStepCount}
}

// evaluateProgram is a globallog.Evaluator for the catalog of the last enterEra.
func (d *referenceDatabase) evaluateProgram(_ *globallog.Snapshot, store kv.Store, program []byte, encodeResults bool) ([]byte, bool, error) {
	return d.engine.Replay(d.catalog, store, program, encodeResults)
}

func findRow(rows []referenceRow, key txn.Key) (int, bool) {
	return slices.BinarySearchFunc(rows, key, func(write referenceRow, key txn.Key) int { return bytes.Compare(write.Key, key) })
}

// Get implements workspace.Source.
func (d *referenceDatabase) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	if key.GetHome() == txn.Global {
		return d.global.Get(key, flags)
	}
	return d.getRow(key).Row, nil
}

// getRow returns the zero value for an absent row.
func (d *referenceDatabase) getRow(key txn.Key) referenceRow {
	rows := d.homes[key.GetHome()].partitions[string(key.PartitionPrefix())]
	if index, exists := findRow(rows, key); exists {
		return rows[index]
	}
	return referenceRow{}
}

// Scan implements workspace.Source.
func (d *referenceDatabase) Scan(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	if span.Start.GetHome() == txn.Global {
		return d.global.Scan(span, flags, visit)
	}
	if _, isOnePartition := span.GetBucket(); !isOnePartition {
		return fmt.Errorf("the scan from key %x covers several partitions", span.Start)
	}
	rows := d.homes[span.Start.GetHome()].partitions[string(span.Start.PartitionPrefix())]
	start, _ := findRow(rows, span.Start)
	end, _ := findRow(rows, span.End)
	selected := make(workspace.SortedRows, 0, end-start)
	for _, stored := range rows[start:end] {
		selected = append(selected, stored.Write)
	}
	return selected.Scan(span, flags, visit)
}

func (d *referenceDatabase) applyEffect(key txn.Key, effect workspace.Effect, position txn.Position) {
	partitions, prefix := d.homes[key.GetHome()].partitions, key.PartitionPrefix()
	rows := partitions[string(prefix)]
	switch index, exists := findRow(rows, key); {
	case !effect.IsWritten:
		rows[index].Row, _ = rows[index].Row.ApplyDeltas(effect.Deltas)
		rows[index].position = position
	case effect.Row != nil && exists:
		rows[index].Row, rows[index].position = slices.Clone(effect.Row), position
	case effect.Row != nil:
		partitions[string(prefix)] = slices.Insert(rows, index, referenceRow{workspace.Write{Key: slices.Clone(key), Row: slices.Clone(effect.Row)}, position})
	case exists:
		partitions[string(prefix)] = slices.Delete(rows, index, index+1)
	}
}

// executeRecord reports whether record has committed. If not, its footprint was stale.
func (d *referenceDatabase) executeRecord(replay *workspace.Replay, record *txn.Record, position txn.Position) (isCommitted bool, err error) {
	if record.IsResolved {
		replay.Reset(record, &workspace.Inputs{}, d.global)
		isCommitted, err = true, replay.LoadWriteSet()
	} else if inputs, loadError := workspace.LoadInputs(d, &record.Footprint); loadError != nil {
		return false, loadError
	} else {
		replay.Reset(record, inputs, d.history.GetSnapshot(position.Era))
		_, isCommitted, err = d.engine.Replay(d.catalog, replay, record.Program, false)
	}
	switch {
	case errors.Is(err, kv.ErrStaleGuess):
		return false, nil
	case err != nil || !isCommitted:
		return false, errors.Join(fmt.Errorf("record %v failed", record.ID), err)
	}
	for i, effect := range replay.GetEffects() {
		if effect.IsWritten || len(effect.Deltas) > 0 {
			d.applyEffect(record.Footprint.Keys[i].Key, effect, position)
		}
	}
	return true, nil
}

func (d *referenceDatabase) summarizeRows(home txn.Home) (summary rowSummary) {
	for _, rows := range d.homes[home].partitions {
		for _, write := range rows {
			summary.addRow(write.Key, write.Row)
		}
	}
	return summary
}

// gatewaySource is a referenceDatabase with the personal values of one home.
type gatewaySource struct {
	*referenceDatabase
	home txn.Home
}

// Resolve implements workspace.PersonalSource.
func (s gatewaySource) Resolve(reference txn.Reference) ([]byte, bool) {
	return s.homes[s.home].sections[reference.Owner].Find(reference)
}
