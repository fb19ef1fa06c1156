package gateway

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql"
)

// shrinkErasure returns errMayWrite once it has cleared most rows of calls, an erasure that failure has refused for its size.
func (s *session) shrinkErasure(calls []Call, failure error) error {
	if len(calls) != 1 || !sqlerr.HasCode(failure, sqlerr.OutOfMemory) {
		return failure
	}
	for step, isErasure := sql.NewErasureStep(calls[0].Statement.Parsed); isErasure; failure = errMayWrite {
		values, _, err := s.writeInternalCalls(step)
		if err != nil {
			return err
		} else if !values[0].GetBool() {
			break
		}
	}
	return failure
}
