package sim

import (
	"bytes"
	"fmt"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// erasureRecorder is a kv.Store that lists the spans that a program erases.
type erasureRecorder struct {
	kv.Store
	spans []txn.Span
}

func (r *erasureRecorder) Erase(span txn.Span) error {
	r.spans = append(r.spans, span)
	return r.Store.Erase(span)
}

// findErasureTimes returns, by the text of each erased value, when a gateway first learned that its erasure had committed.
func (s *simulation) findErasureTimes(serial *serialState) map[string]txn.Time {
	erasedAt, remaining := map[string]txn.Time{}, serial.findSingleSubjectReferences()
	for _, a := range s.attempts {
		if a.outcome.Status != shard.StatusCommitted {
			continue
		}
		for _, span := range serial.erasedSpans[a.outcome.ID] {
			serial.visitReferences(serial.listKeys(span), func(_ txn.Key, position txn.Position, reference txn.Reference) {
				if position.Less(a.outcome.Position) && remaining[reference] {
					plain, err := eval.DecodePersonal(serial.values[reference])
					s.check(err)
					erasedAt[plain.GetText()], remaining[reference] = a.finishedAt, false
				}
			})
		}
	}
	return erasedAt
}

// isAnyErasedAbove reports whether an erasure above position has removed the value of one of references.
func (s *serialState) isAnyErasedAbove(references map[txn.Reference]bool, position txn.Position) (isErased bool) {
	for id, spans := range s.erasedSpans {
		erasure := s.outcomes[id].Position
		for _, span := range spans {
			s.visitReferences(s.listKeys(span), func(_ txn.Key, version txn.Position, reference txn.Reference) {
				isErased = isErased || references[reference] && version.Less(erasure) && position.Less(erasure)
			})
		}
	}
	return isErased
}

// findSingleSubjectReferences leaves out a value that a key-value program has stored for two subjects, since one erasure
// does not remove it.
func (s *serialState) findSingleSubjectReferences() map[txn.Reference]bool {
	subjects, hasOneSubject := map[txn.Reference][]byte{}, map[txn.Reference]bool{}
	s.visitReferences(s.keys, func(key txn.Key, _ txn.Position, reference txn.Reference) {
		if subjects[reference] == nil {
			subjects[reference], hasOneSubject[reference] = key.PartitionValue(), true
		} else if !bytes.Equal(subjects[reference], key.PartitionValue()) {
			hasOneSubject[reference] = false
		}
	})
	return hasOneSubject
}

// visitReferences calls visit with each reference in each version of keys.
func (s *serialState) visitReferences(keys []string, visit func(txn.Key, txn.Position, txn.Reference)) {
	for _, key := range keys {
		for _, version := range s.versions[key] {
			for reference := range version.row.IterateReferences() {
				visit(txn.Key(key), version.position, reference)
			}
		}
	}
}

func checkErasures(t *sqlTransaction, erasedAt map[string]txn.Time) error {
	for _, response := range t.responses {
		for _, field := range response.fields {
			if time, isErased := erasedAt[field]; isErased && time < response.requestedAt {
				return fmt.Errorf("a call returned %s, %v after its erasure was acknowledged", field, response.requestedAt.Sub(time))
			}
		}
	}
	return nil
}
