package shard

import (
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Finding the versions that pending transactions may still read visits all their keys. So TakeSnapshot only marks each home, and the
// home encodes them before its next change, unless Snapshot.Encode does so first. A home then waits only for its own.

// pinnedKeys is one home's part of the list of pinned keys in a Snapshot.
type pinnedKeys struct {
	home            *homeEngine
	count           int
	public, private codec.Writer
}

// encodeOwedPins must precede every change of e's versions or transactions. The caller holds e.mutex.
func (e *homeEngine) encodeOwedPins() {
	if pins := e.owedPins; pins != nil {
		e.owedPins = nil
		pins.count = e.encodePinnedKeys(&pins.public, &pins.private)
	}
}

// lock waits for the current turn of e. The caller may then change e, and unlocks e.mutex.
func (e *homeEngine) lock() {
	e.mutex.Lock()
	e.encodeOwedPins()
}

// settlePins returns once e owes no pins to a Snapshot.
func (e *homeEngine) settlePins() {
	e.lock()
	defer e.mutex.Unlock()
}

// owePins makes each home, which is paused, encode its pinned keys for snapshot later.
func (e *Engine) owePins(snapshot *Snapshot) {
	for _, home := range e.homes {
		pins := &pinnedKeys{home: home}
		home.mutex.Lock()
		home.owedPins = pins
		home.mutex.Unlock()
		snapshot.pins = append(snapshot.pins, pins)
		e.links[home.home].turnKeyCount += home.pending.count
	}
}

// encodePins appends the pinned keys of all homes to public and private.
func (s *Snapshot) encodePins(public, private *codec.Writer) {
	count := 0
	for _, pins := range s.pins {
		pins.home.settlePins()
		count += pins.count
	}
	public.PutCount(count)
	for _, pins := range s.pins {
		*public, *private = append(*public, pins.public...), append(*private, pins.private...)
	}
}

// encodePinnedKeys stores the versions that the installed transactions may still read.
func (e *homeEngine) encodePinnedKeys(public, private *codec.Writer) (count int) {
	pins := e.findPins(func(*transaction) bool { return true }, nil)
	if len(pins) == 0 {
		return 0
	}
	copiers := e.findValueCopiers(pins)
	for _, key := range slices.Sorted(maps.Keys(pins)) {
		e.encodeVersions(txn.Key(key), pins[key], copiers, public, private)
	}
	return len(pins)
}

// encodeVersions stores the versions of key from the one at pin, without the placeholders, which Restore
// installs again.
func (e *homeEngine) encodeVersions(key txn.Key, pin txn.Position, copiers valueCopiers, public, private *codec.Writer) {
	public.PutBytes(key)
	entries := e.rows.log.ListVersions(key, pin)
	public.PutCount(len(entries))
	for i, entry := range entries {
		version := entry.GetVersion()
		if i+1 < len(entries) && !copiers.mayCopy(key, version.Position, entries[i+1].GetVersion().Position) {
			version.Personal = nil
		}
		version.Position.Encode(public)
		public.PutBytes(version.Row)
		private.PutBytes(version.Personal)
	}
	var adds []pendingVersion
	if c := e.rows.chains[string(key)]; c != nil {
		adds = slices.DeleteFunc(slices.Clone(c.versions), func(v pendingVersion) bool { return v.writer != nil })
	}
	codec.PutList(public, adds, func(v pendingVersion, w *codec.Writer) {
		v.position.Encode(w)
		codec.PutList(w, v.deltas, row.Delta.Encode)
	})
}
