package sql

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// routingViews let a client find the nodes of its region that own a partition.
var routingViews = []plpgsql.SystemRoutine{
	{
		Definition: defineSystemRoutine("homes", value.Record, defineColumn("home", value.Text), defineColumn("bucket_offset", value.Int4)),
		ScanView:   scanHomes, Group: catalog.PublicGrantee, IsViewSinceVersion4: true,
	},
	{
		Definition: defineSystemRoutine("bucket_map", value.Record,
			defineColumn("version", value.Int8), defineColumn("zone", value.Text), defineColumn("is_local_zone", value.Bool),
			defineColumn("node", value.Text), defineColumn("sql_address", value.Text), defineColumn("buckets", value.Array|value.Int4)),
		ScanView: scanBucketMap, Group: catalog.PublicGrantee, IsViewSinceVersion4: true,
	},
}

func scanHomes(c *eval.Context, emit func(...value.Value) error) error {
	for _, home := range c.ListHomesByName() {
		if err := emit(value.NewText(c.GetHomeName(home)), value.NewInt(int64(home.GetBucketOffset()))); err != nil {
			return err
		}
	}
	return nil
}

// scanBucketMap cannot run in a sequenced transaction, since a node's view of the map is not a function of the logs.
func scanBucketMap(c *eval.Context, emit func(...value.Value) error) error {
	if c.Mode != eval.ReadOnly || c.ListBucketOwners == nil {
		return sqlerr.NewUnsupported("domicile.bucket_map in a transaction that writes")
	}
	for _, owner := range c.ListBucketOwners() {
		numbers, address := make([]value.Value, len(owner.Buckets)), value.Null
		for index, bucket := range owner.Buckets {
			numbers[index] = value.NewInt(int64(bucket))
		}
		if owner.SQLAddress != "" {
			address = value.NewText(owner.SQLAddress)
		}
		buckets, err := value.NewArray(numbers)
		if err == nil {
			err = emit(value.NewInt(int64(owner.MapVersion)), value.NewText(owner.Zone), value.NewBool(owner.IsLocalZone), value.NewText(owner.Name), address, buckets)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
