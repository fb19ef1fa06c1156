package gateway

import (
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// measureRelations implements pgcatalog.SizeFunction. It takes one round trip for each of ids.
func (f *functionRunner) measureRelations(ids []value.Value) (value.Value, error) {
	g, byteCount := f.gateway, 0
	for _, id := range ids {
		relation := txn.RelationID(id.GetInt())
		err := f.source.era.global.Scan(txn.NewPrefixSpan(txn.NewKey(txn.Global, relation)), 0, func(key txn.Key, fields row.Row) (bool, error) {
			byteCount += len(key) + len(fields)
			return true, nil
		})
		if err != nil {
			return value.Null, err
		}
		var reads []readclient.SpeculativeRead
		for home := range g.Topology.GetHomes().All() {
			request := shard.ReadRequest{Span: txn.NewPrefixSpan(txn.NewKey(home, relation)), Position: txn.Position{Era: f.source.era.number}, Mode: shard.ReadSize}
			for _, owner := range g.listOwners(&request) {
				reads = append(reads, readclient.SpeculativeRead{Owner: owner, Request: request})
			}
		}
		if err := f.reader.sendSpeculativeReads(reads); err != nil {
			return value.Null, err
		}
		for i := range reads {
			if reads[i].Page.Status != shard.ReadServed {
				return value.Null, g.newUnavailableError(reads[i].Request.Span.Start.GetHome())
			}
			byteCount += reads[i].Page.ValueBytes
		}
	}
	return value.NewInt(int64(byteCount)), nil
}
