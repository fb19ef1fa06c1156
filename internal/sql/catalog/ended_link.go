package catalog

import "slices"

// ListEndedOwnerLinks returns the events LinkRemoved and LinkWithdrawn of the owner links of child, oldest first.
func (c *Catalog) ListEndedOwnerLinks(child TableIdentity) []HistoryEvent {
	return c.endedOwnerLinks[child]
}

// IsResumed reports whether an owner link on the field of link has ended, and all later links of its table are on that field.
func (c *Catalog) IsResumed(link DroppedLink) bool {
	for _, ended := range c.endedOwnerLinks[link.Child] {
		if ended.Link.OwnerField == link.OwnerField {
			return !slices.ContainsFunc(c.history, func(event HistoryEvent) bool {
				return event.Kind == LinkAdded && event.Time >= ended.Time && event.Link.Child == link.Child && event.Link.OwnerField != link.OwnerField
			})
		}
	}
	return false
}

// IsWithdrawn reports whether a declaration has ended the link on the field of link, and none has added it since.
// A link to another parent counts as the same once link.Parent is dropped.
func (c *Catalog) IsWithdrawn(link DroppedLink) bool {
	for _, event := range slices.Backward(c.history) {
		isAdded := event.Kind == LinkAdded && (event.Link.Parent == link.Parent || c.identities[link.Parent] == nil)
		if (event.Kind == LinkWithdrawn || isAdded) && event.Link.Child == link.Child && event.Link.OwnerField == link.OwnerField {
			return event.Kind == LinkWithdrawn
		}
	}
	return false
}
