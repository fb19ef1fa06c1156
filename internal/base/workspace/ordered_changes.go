package workspace

import "github.com/domicile-db/domicile/internal/base/txn"

// No transaction reads the keys of txn.OrderedChangeRelation, which therefore need no placeholder and get no span. A Replay accepts an
// undeclared one if the owner of its bucket executes the record anyway. Only programs of cluster version 5 write them.

type homeBucket struct {
	home txn.Home
	// bucket is txn.BucketCount for all buckets of home.
	bucket txn.Bucket
}

// mayWriteBucketOf reports whether the footprint has a key or a span with mode Write in the home and the bucket of key.
func (r *Replay) mayWriteBucketOf(key txn.Key) bool {
	if footprint := &r.declared.record.Footprint; r.writableBuckets == nil {
		r.writableBuckets = map[homeBucket]bool{}
		for _, access := range footprint.Keys {
			if access.Mode == txn.Write {
				r.writableBuckets[homeBucket{access.Key.GetHome(), access.Key.GetBucket()}] = true
			}
		}
		for _, access := range footprint.Spans {
			bucket, isSingle := access.GetBucket()
			if !isSingle {
				bucket = txn.BucketCount
			}
			if access.Mode == txn.Write && !access.IsBlind {
				r.writableBuckets[homeBucket{access.Start.GetHome(), bucket}] = true
			}
		}
	}
	return r.writableBuckets[homeBucket{key.GetHome(), key.GetBucket()}] || r.writableBuckets[homeBucket{key.GetHome(), txn.BucketCount}]
}
