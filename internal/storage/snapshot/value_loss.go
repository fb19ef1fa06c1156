package snapshot

import "github.com/domicile-db/domicile/internal/storage"

// TryAcceptValueLoss ends the transfer to this node if storage.ReplaceableStore.AcceptValueLoss applies to the store.
// The executor must then be reloaded.
func (e *Endpoint) TryAcceptValueLoss() (isAccepted bool, _ error) {
	store, isReplaceable := e.config.Store.(*storage.ReplaceableStore)
	if !isReplaceable || store.IsCorrupt() && !store.CanAcceptValueLoss() {
		return false, nil
	}
	e.config.Logger.Warn("an operator has accepted the loss of this node's personal values")
	err := store.AcceptValueLoss()
	e.incoming, e.repair, e.attemptCount = nil, nil, 0
	e.resetBackfill()
	return true, err
}
