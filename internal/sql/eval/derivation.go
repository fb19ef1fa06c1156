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
	results map[txn.Reference][]txn.Reference
}

// BuildDerivations returns the Derivations of o, which is a result of DecodeOracle. owner is its record's ReferenceOwner.
func (o *Oracle) BuildDerivations(owner txn.ID) Derivations {
	d := Derivations{Sources: map[txn.Reference]bool{}, results: map[txn.Reference][]txn.Reference{}}
	if o == nil {
		return d
	}
	var created []txn.Reference
	for key, entry := range o.memo {
		if !entry.result.IsReference() {
			continue
		}
		r, result := codec.NewReader([]byte(key)), entry.result.GetReference().Reference
		created = append(created, result)
		r.GetFixed64() // the site
		for len(r.GetRemaining()) > 0 && r.Err() == nil {
			if input := value.Decode(&r); input.IsReference() {
				reference := input.GetReference()
				d.results[reference.Reference] = append(d.results[reference.Reference], result)
				if reference.Owner != owner && reference.Key != nil {
					d.Sources[reference.Reference] = true
				}
			}
		}
	}
	// A copy in another home has another owner than its transaction.
	for _, result := range created {
		delete(d.Sources, result)
	}
	return d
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
