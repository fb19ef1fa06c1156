package eval

import (
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Derivations says which new values of a program depend on which stored ones. A replay obtains the result of a personal
// computation only by presenting all of its inputs.
type Derivations struct {
	// Sources is the inputs that a replay can obtain only from a row of its footprint.
	Sources map[txn.Reference]bool
	// sourceBuckets has the buckets of the rows from which the memo has taken its inputs.
	sourceBuckets map[txn.Bucket]bool
	results       map[txn.Reference][]txn.Reference
	// required is the references without which the replay cannot commit.
	required []txn.Reference
}

// BuildDerivations returns the Derivations of o, which is a result of DecodeOracle. owner is its record's ReferenceOwner.
// The replay commits only if it obtains each of required, from a row or from o.
func (o *Oracle) BuildDerivations(owner txn.ID, required []txn.Reference) Derivations {
	d := Derivations{Sources: map[txn.Reference]bool{}, results: map[txn.Reference][]txn.Reference{}, required: required, sourceBuckets: map[txn.Bucket]bool{}}
	for _, reference := range required {
		d.Sources[reference] = true
	}
	if o == nil {
		return d
	}
	for key, entry := range o.memo {
		if !entry.result.IsReference() {
			continue
		}
		r, result := codec.NewReader([]byte(key)), entry.result.GetReference().Reference
		r.GetFixed64() // the site
		for len(r.GetRemaining()) > 0 && r.Err() == nil {
			if input := value.Decode(&r); input.IsReference() {
				reference := input.GetReference()
				d.results[reference.Reference] = append(d.results[reference.Reference], result)
				if reference.Owner != owner && reference.Key != nil {
					d.Sources[reference.Reference], d.sourceBuckets[reference.Key.GetBucket()] = true, true
				}
			}
		}
	}
	// A copy in another home has another owner than its transaction.
	for result := range o.CollectResults() {
		delete(d.Sources, result)
	}
	return d
}

// MayObtainSource reports whether a member of d.Sources in a row of span could serve the replay. The memo matches an input only with its
// row's key, and a reference never moves to another bucket. If span.End is nil, span is the single key span.Start.
func (d Derivations) MayObtainSource(span txn.Span) bool {
	bucket, isSingle := span.GetSingleBucket()
	return !isSingle || d.sourceBuckets[bucket] || slices.ContainsFunc(d.required, func(reference txn.Reference) bool { return d.Sources[reference] })
}

// CollectResults returns the references that the computations in the memo have created, in any attempt.
func (o *Oracle) CollectResults() map[txn.Reference]bool {
	results := map[txn.Reference]bool{}
	for _, entry := range o.memo {
		if entry.result.IsReference() {
			results[entry.result.GetReference().Reference] = true
		}
	}
	return results
}

// CanCommitWithoutSources reports whether a replay that obtains no member of d.Sources may still commit.
func (d Derivations) CanCommitWithoutSources() bool {
	dependents := d.CollectDependents()
	return !slices.ContainsFunc(d.required, func(reference txn.Reference) bool { return d.Sources[reference] || dependents[reference] })
}

// CollectDependents returns the new references that depend, directly or not, on a member of d.Sources.
func (d Derivations) CollectDependents() map[txn.Reference]bool {
	dependents := map[txn.Reference]bool{}
	for queue := slices.Collect(maps.Keys(d.Sources)); len(queue) > 0; queue = queue[1:] {
		for _, result := range d.results[queue[0]] {
			if !dependents[result] {
				dependents[result], queue = true, append(queue, result)
			}
		}
	}
	return dependents
}
