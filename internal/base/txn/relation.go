package txn

// FirstUserRelationID is above the IDs of all system relations.
const FirstUserRelationID RelationID = 1024

// OrderedChangeRelation has the row changes of a transaction in the order of its statements. Its writes reach only the change log,
// so no read finds them. It needs cluster version 5.
const OrderedChangeRelation RelationID = 49

// IsOrderedChange reports whether k is in OrderedChangeRelation. All tables of a home share that, so a span in it would make unrelated
// transactions conflict.
func (k Key) IsOrderedChange() bool { return k.GetRelation() == OrderedChangeRelation }
