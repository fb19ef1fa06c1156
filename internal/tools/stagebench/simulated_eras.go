package stagebench

import (
	"errors"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/tools/workload"
)

// eraInterval is the time between two fare changes. eraLead is that from the commit of one to the start of its era.
const eraInterval, eraLead = time.Second, 800 * time.Millisecond

// createSchema leaves the simulation in the era of the last call.
func (s *simulation) createSchema() error {
	if err := s.database.enterEra(s.now); err != nil {
		return err
	}
	for _, call := range workload.ListSchemaCalls() {
		err := s.commitGlobal(call)
		s.now = s.now.Add(eraInterval)
		if err := errors.Join(err, s.database.enterEra(s.now)); err != nil {
			return err
		}
	}
	return nil
}

// commitGlobal opens an era, which starts after eraLead. The last one must have started.
func (s *simulation) commitGlobal(call workload.Call) error {
	d := s.database
	id, _ := s.origins.allocateID(0)
	record, err := (&dryRunner{database: d}).buildGlobalRecord(call, id, s.now)
	if err != nil {
		return err
	}
	submitError := s.globalLog.Submit(id.Origin, record.Encode(), nil)
	batch, sealError := s.globalLog.sealBatch(s.now)
	results, err := d.history.Append(&batch, d.evaluateProgram, 0)
	if err := errors.Join(submitError, sealError, err); err != nil || !results[0].IsCommitted {
		return errors.Join(fmt.Errorf("%.60q did not commit", call.SQL), err)
	}
	for _, home := range s.homes {
		home.log.ScheduleEras(d.history.ListStarts(s.now))
	}
	return nil
}

// advanceEras precedes each round. It changes a fare if that is due, and its era would start during the traffic.
func (s *simulation) advanceEras() error {
	if err := s.database.enterEra(s.now); err != nil || s.now < s.nextFareChangeAt || s.now.Add(eraLead) >= s.trafficEnd {
		return err
	}
	s.nextFareChangeAt = s.now.Add(eraInterval)
	return s.commitGlobal(workload.NewFareChangeCall(int(s.database.era)))
}
