package txn

// FirstUserRelationID is above the IDs of all system relations.
const FirstUserRelationID RelationID = 1024
