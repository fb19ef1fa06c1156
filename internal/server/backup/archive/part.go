package archive

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// CheckCoverage fails unless each bucket is in exactly one of partBuckets, which holds the buckets that each part has written.
// It accepts nil, which is the value in the manifests of earlier format versions.
func CheckCoverage(partBuckets []placement.BucketSet) error {
	for bucket := txn.Bucket(0); bucket < txn.BucketCount && partBuckets != nil; bucket++ {
		partCount := 0
		for i := range partBuckets {
			if partBuckets[i].Contains(bucket) {
				partCount++
			}
		}
		if partCount != 1 {
			return fmt.Errorf("the backup is unusable: %d of its parts have the rows of bucket %d, expected 1", partCount, bucket)
		}
	}
	return nil
}
