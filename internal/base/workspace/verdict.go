package workspace

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// undoVersion is the first cluster version whose verdicts and adds describe the versions that they supersede.
const undoVersion clusterversion.Version = 7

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
	assignments, coldAdds := codec.NewReader(s.Writes.Assignments), s.coldAdds
	for _, access := range s.Writes.Keys {
		var assignment txn.Assignment
		if access.Mode == txn.Write {
			assignment = txn.DecodeAssignment(&assignments)
		}
		deltas := appendDeltas(nil, access.Bounds)
		// The record declares an add, which may be installed above pending ones.
		if len(coldAdds) > 0 && bytes.Equal(coldAdds[0].key, access.Key) {
			access.Mode, deltas, coldAdds = txn.Add, coldAdds[0].deltas, coldAdds[1:]
		}
		if access.Key.GetHome() != home {
			continue
		}
		index, isDeclared := footprint.FindKey(access.Key)
		if !isDeclared || footprint.Keys[index].Mode != access.Mode {
			return txn.Resolution{}
		}
		if clusterversion.GetActive() < undoVersion {
			assignment = txn.Assignment{Row: assignment.Row}
		}
		appendVerdictWrite(&writes, index, len(footprint.Keys), assignment, deltas)
	}
	readSet := s.ReadSet
	readSet.Frontier, readSet.Reads = s.frontiers.getFrontier(home), txn.Footprint{
		Keys:  slices.DeleteFunc(slices.Clone(s.ReadSet.Reads.Keys), func(access txn.KeyAccess) bool { return access.Key.GetHome() != home }),
		Spans: slices.DeleteFunc(slices.Clone(s.ReadSet.Reads.Spans), func(access txn.SpanAccess) bool { return access.Start.GetHome() != home }),
	}
	return txn.Resolution{Record: writes, ReadSet: readSet.Encode()}
}
