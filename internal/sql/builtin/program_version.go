package builtin

import "github.com/domicile-db/domicile/internal/base/clusterversion"

// ProgramVersion selects the evaluator. A logged program must give the results that it gave in the release that
// wrote it, so later changes of the evaluator do not apply to it. The zero value is version 4.
type ProgramVersion struct {
	// IsVersion1 is set for a program of version 1.
	IsVersion1 bool
	// IsBeforeVersion3 is set for a program of version 1 or 2.
	IsBeforeVersion3 bool
	// IsBeforeVersion4 is set for a program of version 1, 2 or 3.
	IsBeforeVersion4 bool
	// ClusterVersion is the version of a program from version 4 on. Code that a later version changes tests for ClusterVersion >= N.
	ClusterVersion clusterversion.Version
}

// WithClusterVersion returns the version of a program that is compiled against a catalog of version, unless v is before 4.
func (v ProgramVersion) WithClusterVersion(version clusterversion.Version) ProgramVersion {
	if !v.IsBeforeVersion4 {
		v.ClusterVersion = version
	}
	return v
}

// The versions of earlier releases.
var (
	ProgramVersion1 = ProgramVersion{IsVersion1: true, IsBeforeVersion3: true, IsBeforeVersion4: true}
	ProgramVersion2 = ProgramVersion{IsBeforeVersion3: true, IsBeforeVersion4: true}
	ProgramVersion3 = ProgramVersion{IsBeforeVersion4: true}
)
