package workspace

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// verdictUndoVersion is the first cluster version whose verdicts describe the versions that they supersede.
const verdictUndoVersion clusterversion.Version = 6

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
		var assignment txn.Assignment
		if access.Mode == txn.Write {
			assignment = txn.DecodeAssignment(&assignments)
		}
		if access.Key.GetHome() != home {
			continue
		}
		index, isDeclared := footprint.FindKey(access.Key)
		if !isDeclared || footprint.Keys[index].Mode != access.Mode {
			return txn.Resolution{}
		}
		if clusterversion.GetActive() < verdictUndoVersion {
			assignment = txn.Assignment{Row: assignment.Row}
		}
		if access.Mode == txn.Write {
			appendAssignment(&writes, index, len(footprint.Keys), assignment)
		} else {
			appendAdd(&writes, index, access.Bounds)
		}
	}
	readSet := s.ReadSet
	readSet.Frontier, readSet.Reads = s.frontiers.getFrontier(home), txn.Footprint{
		Keys:  slices.DeleteFunc(slices.Clone(s.ReadSet.Reads.Keys), func(access txn.KeyAccess) bool { return access.Key.GetHome() != home }),
		Spans: slices.DeleteFunc(slices.Clone(s.ReadSet.Reads.Spans), func(access txn.SpanAccess) bool { return access.Start.GetHome() != home }),
	}
	return txn.Resolution{Record: writes, ReadSet: readSet.Encode()}
}
