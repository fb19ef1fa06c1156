package workspace

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// txn.Verdict.Writes is a sequence of effects. Each is the index of a key in the record's footprint, and then its row or
// its deltas, according to the key's mode. So the Writes of several homes can be concatenated.

// homeFrontiers holds the lowest frontier of the reads in each home. It allocates nothing for one home.
type homeFrontiers struct {
	homes     txn.HomeSet
	firstHome txn.Home
	first     txn.Seal
	others    map[txn.Home]txn.Seal
}

// getFrontier returns the zero Seal for a home without reads.
func (f *homeFrontiers) getFrontier(home txn.Home) txn.Seal {
	if home == f.firstHome {
		return f.first
	}
	return f.others[home]
}

func (f *homeFrontiers) lowerFrontier(home txn.Home, frontier txn.Seal) {
	switch {
	case f.homes.Contains(home) && !frontier.Less(f.getFrontier(home)):
	case f.homes == 0 || home == f.firstHome:
		f.firstHome, f.first = home, frontier
	case f.others == nil:
		f.others = map[txn.Home]txn.Seal{home: frontier}
	default:
		f.others[home] = frontier
	}
	f.homes = f.homes.With(home)
}

// BuildHomeResolutions returns the part of s that each home of a cross-border record needs for its verdict. The Record of
// each is the Writes of that verdict, and the Inputs of a foreign home are the checksums of its pages.
// It returns nil if some home could give none.
func (s *Speculation) BuildHomeResolutions(record *txn.Record) map[txn.Home]txn.Resolution {
	resolutions := map[txn.Home]txn.Resolution{}
	for home := range record.Homes.All() {
		resolution, isComplete := s.buildHomeResolution(&record.Footprint, home), true
		if home != record.PersonalHome {
			resolution.Inputs, isComplete = encodeHomeChecksums(s.Checksums, home)
		}
		if resolution.ReadSet == nil || !isComplete {
			return nil
		}
		resolutions[home] = resolution
	}
	return resolutions
}

// buildHomeResolution returns the zero value unless footprint, which may be wider than that of s, declares each written key in its mode.
func (s *Speculation) buildHomeResolution(footprint *txn.Footprint, home txn.Home) txn.Resolution {
	var writes codec.Writer
	assignments := codec.NewReader(s.Writes.Assignments)
	for _, access := range s.Writes.Keys {
		var assigned row.Row
		if access.Mode == txn.Write {
			assigned = txn.DecodeAssignment(&assignments).Row
		}
		if access.Key.GetHome() != home {
			continue
		}
		index, isDeclared := footprint.FindKey(access.Key)
		if !isDeclared || footprint.Keys[index].Mode != access.Mode {
			return txn.Resolution{}
		}
		if writes.PutUint(uint64(index)); access.Mode == txn.Write {
			writes.PutBytes(assigned)
			continue
		}
		codec.PutList(&writes, access.Bounds, func(bound txn.AddBound, w *codec.Writer) {
			w.PutUint(uint64(bound.Field))
			w.PutInt(bound.Min + bound.Max)
		})
	}
	readSet := s.ReadSet
	readSet.Frontier, readSet.Reads = s.frontiers.getFrontier(home), txn.Footprint{
		Keys:  slices.DeleteFunc(slices.Clone(s.ReadSet.Reads.Keys), func(access txn.KeyAccess) bool { return access.Key.GetHome() != home }),
		Spans: slices.DeleteFunc(slices.Clone(s.ReadSet.Reads.Spans), func(access txn.SpanAccess) bool { return access.Start.GetHome() != home }),
	}
	return txn.Resolution{Record: writes, ReadSet: readSet.Encode()}
}

// LoadVerdicts replaces the execution of a cross-border record: it makes writes, the Writes of all its verdicts, the effects.
func (r *Replay) LoadVerdicts(writes []byte) error {
	reader, keys := codec.NewReader(writes), r.declared.record.Footprint.Keys
	for len(reader.GetRemaining()) > 0 {
		switch index := reader.GetUint(); {
		case index >= uint64(len(keys)) || keys[index].Mode == txn.Read:
			reader.Fail()
		case keys[index].Mode == txn.Write:
			r.declared.effects[index] = Effect{IsWritten: true, Row: reader.GetBytes()}
		default:
			start := len(r.deltas)
			for range reader.GetCount() {
				r.deltas = append(r.deltas, row.Delta{Field: int(reader.GetUint()), Amount: reader.GetInt()})
			}
			r.declared.effects[index].Deltas = slices.Clip(r.deltas[start:])
		}
	}
	return reader.Finish()
}
