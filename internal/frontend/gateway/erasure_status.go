package gateway

import (
	"context"
	"fmt"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

// The status of an erasure is 'committed' once the backups have it. They or their home may become unreachable afterwards, so
// the gateway that learns it first stores that in its own home, as the claim of an idempotency key that no client can have.

// confirmErasures reports whether the backups have the erasures of the transaction of ticket, which has committed at position.
func (s *session) confirmErasures(ticket *txnstatus.Ticket, position txn.Position) (bool, error) {
	if !ticket.MayErase {
		return true, nil
	}
	for home := range (ticket.Homes & s.gateway.Topology.GetRegions()).All() {
		if isConfirmed, err := s.confirmErasuresOfHome(home, position); !isConfirmed {
			return false, err
		}
	}
	return true, nil
}

// confirmErasuresOfHome returns 55R01 if home is silent, because it may have confirmed the erasures to another region.
func (s *session) confirmErasuresOfHome(home txn.Home, position txn.Position) (bool, error) {
	const timeout = statusRoundCount * statusRoundTimeout
	g, nested := s.gateway, s.newNestedSession(internalTimeout)
	claim := g.newClaim(fmt.Sprint(uint8(home), position.Era, position.Time, position.TieBreak), "")
	claim.Region = ""
	if nested.hasClaimInAnyRegion(claim) {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	wasCurrent := g.IsHomeCurrent(home)
	if g.RecordErasures(ctx, erasure.NewPendingSpan(home), position) == nil {
		_, _, err := s.newNestedSession(internalTimeout).queryInternal(txn.Position{}, claim.NewWrite(false))
		return err == nil || sql.IsDuplicateTransaction(err) || g.lacksBackups(), s.hideUnknownOutcome(g.region, err)
	} else if s.newNestedSession(internalTimeout).hasClaimInAnyRegion(claim) { // it may have arrived meanwhile
		return true, nil
	} else if !wasCurrent || !g.IsHomeCurrent(home) {
		return false, g.newUnavailableError(home)
	}
	// This zone may not have executed the claim yet.
	check, err := parseInternalCall(claim.NewCheck())
	if err == nil {
		_, err = s.newNestedSession(internalTimeout).Execute([]Call{check})
	}
	return sql.IsDuplicateTransaction(err), err
}

// hasClaimInAnyRegion counts an unreadable claim as absent.
func (s *session) hasClaimInAnyRegion(claim sql.IdempotencyClaim) bool {
	for region := range s.gateway.Topology.GetRegions().All() {
		if stored, _ := s.guessRow(claim.BuildKey(region)); stored != nil {
			return true
		}
	}
	return false
}

// lacksBackups reports whether the cluster is known to have no backup, whose absence could make a confirmed erasure pending again.
func (g *Gateway) lacksBackups() bool {
	global, _, err := g.LoadEra(g.getNewestEra())
	if err != nil {
		return false
	}
	backups, err := catalog.ListBackups(workspace.NewBuffer(global))
	return err == nil && len(backups) == 0
}
