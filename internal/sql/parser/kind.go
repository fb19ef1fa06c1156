package parser

import pg_query "github.com/pganalyze/pg_query_go/v6"

// Kind says which layer executes a statement.
type Kind uint8

// The engine executes the kinds Query, DDL and Explain; the protocol layer handles the rest from Node.
const (
	// Other is any statement that no other Kind covers.
	Other Kind = iota
	// Query is SELECT, VALUES, INSERT, UPDATE, DELETE, MERGE, CALL or DO.
	Query
	// DDL changes the catalog.
	DDL
	// Transaction is BEGIN, COMMIT, ROLLBACK, SAVEPOINT and their variants: a TransactionStmt.
	Transaction
	// Set is SET or RESET: a VariableSetStmt.
	Set
	// Show is a VariableShowStmt.
	Show
	// Explain is an ExplainStmt.
	Explain
	// Copy is a CopyStmt.
	Copy
	// Deallocate is a DeallocateStmt.
	Deallocate
	// Discard is a DiscardStmt.
	Discard
)

// ClassifyNode returns the Kind of the statement node.
func ClassifyNode(node *pg_query.Node) Kind {
	switch node.Node.(type) {
	case *pg_query.Node_SelectStmt, *pg_query.Node_InsertStmt, *pg_query.Node_UpdateStmt, *pg_query.Node_DeleteStmt,
		*pg_query.Node_MergeStmt, *pg_query.Node_CallStmt, *pg_query.Node_ConstraintsSetStmt:
		return Query
	case *pg_query.Node_DoStmt:
		if text, _ := SplitGuardedDefinition(node.GetDoStmt()); text != "" {
			return DDL
		}
		return Query
	case *pg_query.Node_CreateStmt, *pg_query.Node_AlterTableStmt, *pg_query.Node_IndexStmt, *pg_query.Node_DropStmt,
		*pg_query.Node_TruncateStmt, *pg_query.Node_CreateSeqStmt, *pg_query.Node_AlterSeqStmt,
		*pg_query.Node_RenameStmt, *pg_query.Node_CreateFunctionStmt, *pg_query.Node_AlterFunctionStmt,
		*pg_query.Node_CreateSchemaStmt, *pg_query.Node_CommentStmt, *pg_query.Node_CreateRoleStmt,
		*pg_query.Node_CreateExtensionStmt, *pg_query.Node_CreateEnumStmt, *pg_query.Node_AlterEnumStmt, *pg_query.Node_ViewStmt,
		*pg_query.Node_AlterOwnerStmt, *pg_query.Node_CreateTrigStmt, *pg_query.Node_CreatePublicationStmt, *pg_query.Node_AlterPublicationStmt,
		*pg_query.Node_AlterRoleStmt, *pg_query.Node_DropRoleStmt, *pg_query.Node_GrantStmt, *pg_query.Node_GrantRoleStmt:
		return DDL
	case *pg_query.Node_TransactionStmt:
		return Transaction
	case *pg_query.Node_VariableSetStmt:
		return Set
	case *pg_query.Node_VariableShowStmt:
		return Show
	case *pg_query.Node_ExplainStmt:
		return Explain
	case *pg_query.Node_CopyStmt:
		return Copy
	case *pg_query.Node_DeallocateStmt:
		return Deallocate
	case *pg_query.Node_DiscardStmt:
		return Discard
	default:
		return Other
	}
}
