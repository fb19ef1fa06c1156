package sql

import "bytes"

// MayFinishStage is true for each program with a call of NewStageFinish. It needs no catalog, and so may be true for others.
func MayFinishStage(program []byte) bool {
	return bytes.Contains(program, []byte("domicile.finish_change("))
}
