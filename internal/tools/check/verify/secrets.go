package verify

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

// checkSecrets checks each personal value that a client got against residency and erasure. Values are
// unique, so each identifies its write.
func (r Report) checkSecrets(h *history.History) {
	writers, erasures := map[history.Secret]*history.Operation{}, map[string][]*history.Operation{}
	// storedBy holds the earliest time at which a client knew that a value had been stored.
	storedBy := map[history.Secret]time.Duration{}
	for _, o := range h.Operations {
		switch {
		case o.Kind == history.KindWriteSecret:
			writers[o.Secrets[0]] = o
		case o.Kind == history.KindErase && o.Outcome == history.Committed:
			erasures[o.Key] = append(erasures[o.Key], o)
		case o.Kind == history.KindExportSecret:
			r.Check(Residency, o.Outcome != history.Committed, "%v stored a personal value of %s", o, o.Secrets[0].Subject)
		}
		for _, secret := range o.Secrets {
			if earliest, isKnown := storedBy[secret]; o.Outcome == history.Committed && (!isKnown || o.End < earliest) {
				storedBy[secret] = o.End
			}
		}
	}
	for _, o := range selectOperations(h, history.KindReadSecrets) {
		for _, secret := range o.Secrets {
			if home := history.GetHome(secret.Subject); home != o.Region {
				r.Check(Residency, secret.Value == "" || strings.HasPrefix(secret.Value, "ref:"+home+":") && !strings.Contains(secret.Value, history.CanaryPrefix),
					"%v got %q for %s, expected a reference", o, secret.Value, secret.Subject)
				continue
			}
			if secret.Value == "" {
				continue
			}
			writer := writers[secret]
			r.Check(Atomicity, writer != nil && writer.Outcome != history.Refused, "%v got %q for %s, which no accepted write stored", o, secret.Value, secret.Subject)
			var erasure *history.Operation
			for _, candidate := range erasures[secret.Subject] {
				if stored, isKnown := storedBy[secret]; isKnown && stored < candidate.Start && candidate.End < o.Start {
					erasure = candidate
				}
			}
			r.Check(Erasure, erasure == nil, "%v got %q for %s after %v was acknowledged", o, secret.Value, secret.Subject, erasure)
		}
	}
}

// checkFinalSecrets checks that each subject ended with the value of a write, or the NULL of an
// erasure, that no acknowledged write or erasure certainly followed.
func (r Report) checkFinalSecrets(h *history.History) {
	type change struct {
		*history.Operation
		value string
	}
	changes := map[string][]change{}
	for _, o := range h.Operations {
		switch {
		case o.Outcome == history.Refused:
		case o.Kind == history.KindWriteSecret:
			changes[o.Secrets[0].Subject] = append(changes[o.Secrets[0].Subject], change{o, o.Secrets[0].Value})
		case o.Kind == history.KindErase:
			changes[o.Key] = append(changes[o.Key], change{o, ""})
		}
	}
	for _, subject := range slices.Sorted(maps.Keys(changes)) {
		var last *history.Operation
		for _, c := range changes[subject] {
			if c.Outcome == history.Committed && (last == nil || c.Start > last.Start) {
				last = c.Operation
			}
		}
		final := h.Final.Secrets[subject]
		isExplained := last == nil && final == "" || slices.ContainsFunc(changes[subject], func(c change) bool {
			return c.value == final && (last == nil || c.Outcome == history.Unknown || c.End >= last.Start)
		})
		r.Check(Saved, isExplained, "%s ended with the personal value %q, although %v was acknowledged", subject, final, last)
	}
}

// CheckRestoredSecrets compares the personal values of a restored cluster with those of its backup, in which
// the later erasures are NULL.
func (r Report) CheckRestoredSecrets(expected, actual map[string]string) {
	r.Check(Restore, len(expected) > 0 && len(actual) == len(expected), "the restore has %d rows, expected %d", len(actual), len(expected))
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		r.Check(Restore, actual[key] == expected[key], "%s was restored as %q, expected %q", key, actual[key], expected[key])
	}
}
