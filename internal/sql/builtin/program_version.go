package builtin

// ProgramVersion selects the evaluator. A logged program must give the results that it gave in the release that
// wrote it, so later changes of the evaluator do not apply to it. The zero value is the current version.
type ProgramVersion struct {
	// IsVersion1 is set for a program of version 1.
	IsVersion1 bool
	// IsBeforeVersion3 is set for a program of version 1 or 2.
	IsBeforeVersion3 bool
	// IsBeforeVersion4 is set for a program of version 1, 2 or 3.
	IsBeforeVersion4 bool
}

// The versions of earlier releases.
var (
	ProgramVersion1 = ProgramVersion{IsVersion1: true, IsBeforeVersion3: true, IsBeforeVersion4: true}
	ProgramVersion2 = ProgramVersion{IsBeforeVersion3: true, IsBeforeVersion4: true}
	ProgramVersion3 = ProgramVersion{IsBeforeVersion4: true}
)
