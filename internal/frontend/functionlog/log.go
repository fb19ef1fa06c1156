package functionlog

import (
	"maps"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// Log holds the calls of the current attempt within one call of a client.
type Log struct {
	Calls []Call
	// spareResults holds by key the results of discarded reusable calls, the earliest last.
	spareResults map[string][]SpareResult
	// IrreversibleKeys has the keys of the calls of kind Irreversible in all attempts.
	IrreversibleKeys []string
	// PublishedCalls is Calls as of the last publication of a setval. Every later attempt starts with those.
	PublishedCalls []Call
	// HasFailed means that a function has failed since the last rewind.
	HasFailed bool
}

// SpareResult has a failure only for a call of kind Irreversible.
type SpareResult struct {
	Result  value.Value
	Failure error
}

// changesSequence reports whether key, a Call.Key, is of nextval or setval.
func changesSequence(key string) bool {
	return strings.HasPrefix(key, "nextval") || strings.HasPrefix(key, "setval")
}

// FindPublishedCall returns the original of the attempt's next call, which has key, if that has already changed a sequence.
func (l *Log) FindPublishedCall(key string) *Call {
	if index := len(l.Calls); index < len(l.PublishedCalls) && changesSequence(key) {
		if call := &l.PublishedCalls[index]; call.Key == key && call.Failure == nil {
			return call
		}
	}
	return nil
}

// DiscardDraws keeps later attempts from taking the values that have been drawn so far, except through FindPublishedCall.
func (l *Log) DiscardDraws() {
	maps.DeleteFunc(l.spareResults, func(key string, _ []SpareResult) bool { return changesSequence(key) })
	for index := range l.Calls {
		if call := &l.Calls[index]; call.Kind == Draw {
			call.IsReusable = false
		}
	}
}

// AddSpareResults keeps the results of the reusable ones of calls, which are discarded, for a later attempt.
func (l *Log) AddSpareResults(calls []Call) {
	if l.spareResults == nil {
		l.spareResults = map[string][]SpareResult{}
	}
	for _, call := range slices.Backward(calls) {
		if call.IsReusable {
			l.spareResults[call.Key] = append(l.spareResults[call.Key], SpareResult{call.Result, call.Failure})
		}
	}
}

// TakeSpareResult removes and returns the earliest result of a discarded call with key.
func (l *Log) TakeSpareResult(key string) (spare SpareResult, exists bool) {
	results := l.spareResults[key]
	if len(results) == 0 {
		return spare, false
	}
	l.spareResults[key] = results[:len(results)-1]
	return results[len(results)-1], true
}

// HasDiscardedEffect reports whether a discarded attempt has made an irreversible call that the current one lacks.
func (l *Log) HasDiscardedEffect() bool {
	return slices.ContainsFunc(l.IrreversibleKeys, func(key string) bool {
		return slices.ContainsFunc(l.spareResults[key], func(spare SpareResult) bool { return spare.Failure == nil })
	})
}
