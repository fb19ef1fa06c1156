package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// A home's log may reach a node before the global log has opened the era of a record. The owners of its keys are then
// unknown, so the record waits in its encoding. No frontier enters an unknown era, so this delays nothing.

// deferredRecord is an unfinished record that no scheduler tracks.
type deferredRecord struct {
	pendingRecord
	header  txn.Header
	section personal.Values
}

// deferredRecords is the records in unknown eras.
type deferredRecords struct {
	// records is in the order of their arrival.
	records    []*deferredRecord
	byPosition map[txn.Position]*deferredRecord
	lowestEra  txn.Era
	// sizes holds, by home, what they count toward its bound.
	sizes [txn.Global]pendingSize
}

// deferRecord keeps a record of an unknown era, or merges it with what another home has delivered.
func (e *Engine) deferRecord(record pendingRecord, section personal.Values) error {
	header, err := txn.DecodeHeader(record.encoded)
	if err != nil {
		return err
	}
	d := &e.deferred
	if known := d.byPosition[record.position]; known != nil {
		e.chargeDeferred(known, -1)
		if known.accepted |= record.accepted; len(section) > 0 {
			known.section = section
		}
		e.chargeDeferred(known, 1)
		return nil
	}
	if d.records == nil {
		d.byPosition, d.lowestEra = map[txn.Position]*deferredRecord{}, record.position.Era
	}
	added := &deferredRecord{pendingRecord: record, header: header, section: section}
	d.records, d.byPosition[record.position], d.lowestEra = append(d.records, added), added, min(d.lowestEra, record.position.Era)
	e.chargeDeferred(added, 1)
	return nil
}

// chargeDeferred adds record to the sizes of its homes if sign is 1, and removes it if sign is -1.
func (e *Engine) chargeDeferred(record *deferredRecord, sign int) {
	for home := range record.accepted.All() {
		e.deferred.sizes[home].add(sign * e.estimatePendingBytes(len(record.encoded)+len(record.section), 0))
	}
}

func (e *Engine) deferArrival(home txn.Home, next *arrival) error {
	return e.deferRecord(pendingRecord{position: next.position, encoded: next.encoded, accepted: txn.NewHomeSet(home)}, next.section)
}

// takeDeferredRecords removes and returns the selected records.
func (e *Engine) takeDeferredRecords(isSelected func(*deferredRecord) bool) (taken []*deferredRecord) {
	d := &e.deferred
	d.lowestEra = noPosition.Era
	d.records = slices.DeleteFunc(d.records, func(record *deferredRecord) bool {
		if !isSelected(record) {
			d.lowestEra = min(d.lowestEra, record.position.Era)
			return false
		}
		e.chargeDeferred(record, -1)
		delete(d.byPosition, record.position)
		taken = append(taken, record)
		return true
	})
	if len(d.records) == 0 {
		*d = deferredRecords{}
	}
	return taken
}

// routeDeferredRecords routes the records whose eras have become known.
func (e *Engine) routeDeferredRecords() error {
	if e.deferred.records == nil || e.deferred.lowestEra > e.Eras.GetNewestEra() {
		return nil
	}
	newestEra := e.Eras.GetNewestEra()
	for _, record := range e.takeDeferredRecords(func(record *deferredRecord) bool { return record.position.Era <= newestEra }) {
		for home := range record.accepted.All() {
			next := arrival{position: record.position, encoded: record.encoded, section: record.section}
			isForHome, err := e.routeRecord(home, &next, newestEra)
			if err != nil {
				return err
			}
			if isForHome {
				e.sendArrivals(home, arrivalBatch{floor: getPrecedingSeal(record.position), records: []arrival{next}})
			}
		}
		if t := e.transactions[record.position]; t != nil {
			t.verdicts = record.verdicts
		}
	}
	return nil
}
