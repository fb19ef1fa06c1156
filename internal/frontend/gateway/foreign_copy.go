package gateway

import (
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// LoadCopies returns the personal section of record, which another region has submitted. It returns kv.ErrStaleGuess if
// no row of the footprint has the source of one of copies.
func (g *Gateway) LoadCopies(record *txn.Record, copies []txn.ValueCopy) (section shard.PersonalValues, err error) {
	g.Purge.AddCopy(purge.Copy{From: g.getCopyFloor(), To: txn.Seal{Era: max(record.Position.Era, g.getNewestEra()), Time: record.Expiry}})
	src := &source{session: g.startInternalSession(), guesses: &guessedRows{}}
	if err := src.readFootprintValues(&record.Footprint); err != nil {
		return nil, err
	}
	for _, c := range copies {
		value, isFound := src.values.Find(c.Source)
		if !isFound {
			return nil, kv.ErrStaleGuess
		}
		copied := shard.PersonalValues{}.Append(c.Target, value)
		src.values.Add(copied)
		section = append(section, copied...)
	}
	return section, nil
}

// readFootprintValues adds the personal values of the rows of footprint to src.values.
func (src *source) readFootprintValues(footprint *txn.Footprint) (err error) {
	region := src.session.gateway.region
	for _, access := range footprint.Keys {
		if access.Key.GetHome() == region && err == nil {
			_, err = src.Get(access.Key, kv.WithPersonal)
		}
	}
	for _, access := range footprint.Spans {
		if access.Start.GetHome() == region && err == nil {
			err = src.Scan(access.Span, kv.WithPersonal, func(txn.Key, row.Row) (bool, error) { return true, nil })
		}
	}
	return err
}
