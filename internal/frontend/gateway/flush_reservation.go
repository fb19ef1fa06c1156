package gateway

import (
	"errors"
	"time"

	"github.com/domicile-db/domicile/internal/frontend/reservation"
	"github.com/domicile-db/domicile/internal/sql"
)

// executeWithReservation is executeInteractive. Outside a block it first reserves the rows of the first request.
func (s *session) executeWithReservation(calls []Call) ([]*sql.Result, error) {
	t := s.interactive
	isFirst := t.source == nil && !calls[0].Portal.IsInBlock
	results, err := s.executeInteractive(calls)
	if err != nil || !isFirst || !t.writes || t.isGlobal || len(s.listFunctionCalls()) > 0 {
		return results, err
	}
	footprint, priority := t.recorder.GetAccesses().BuildFootprint(), reservation.Priority{StartedAt: s.gateway.ReadClock(), ID: t.referenceOwner}
	s.flushHolder = &reservation.Holder{Table: &s.gateway.Reservations, Priority: priority}
	s.flushHolder.Reserve(reservation.BuildSpans(&footprint, 0), minReservationDuration)
	if err := s.awaitReservations(priority, &footprint); err != nil && !errors.Is(err, errRestart) {
		return nil, err
	}
	if err := s.sleep(10 * time.Millisecond); err != nil { // for the writes that are already submitted
		return nil, err
	}
	s.arrivalMark = 0
	s.Begin()
	return s.executeInteractive(calls)
}
