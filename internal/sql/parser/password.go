package parser

import (
	"regexp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/password"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

var md5Pattern = regexp.MustCompile(`^md5[0-9a-f]{32}$`)

// listPasswordTokens returns the indexes of the string literals that follow the keyword PASSWORD.
func listPasswordTokens(tokens []Token) (indexes []int) {
	for i := 1; i < len(tokens); i++ {
		if kind := tokens[i].Kind; tokens[i-1].Kind == pg_query.Token_PASSWORD && (kind == pg_query.Token_SCONST || kind == pg_query.Token_USCONST) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// renderRole returns the canonical text of CREATE ROLE or ALTER ROLE. It replaces each password by a
// verifier, in the text and in node.
func renderRole(text string, tokens []Token, node *pg_query.Node) (string, error) {
	indexes, replacements := listPasswordTokens(tokens), make([]string, len(tokens))
	for _, option := range slices.Concat(node.GetCreateRoleStmt().GetOptions(), node.GetAlterRoleStmt().GetOptions()) {
		argument := option.GetDefElem().GetArg().GetString_()
		if option.GetDefElem().GetDefname() != "password" || argument == nil {
			continue
		}
		var err error
		if argument.Sval, err = convertPassword(argument.Sval); err != nil {
			return "", err
		}
		claimTokens(tokens, replacements, tokens[indexes[0]].Start)
		replacements[indexes[0]], indexes = QuoteString(argument.Sval), indexes[1:]
	}
	return renderTokens(text, tokens, replacements), nil
}

// convertPassword keeps a verifier, which psql's \password sends, and "", which clears the password.
func convertPassword(text string) (string, error) {
	switch _, isVerifier := password.ParseVerifier(text); {
	case len(text) > password.MaxLength:
		return "", sqlerr.New(sqlerr.ProgramLimitExceeded, "the password is longer than the limit of %d bytes", password.MaxLength)
	case isVerifier || text == "":
		return text, nil
	case md5Pattern.MatchString(text):
		return "", sqlerr.NewUnsupported("an MD5 password hash")
	}
	return password.NewVerifier(text)
}

// refuseBodyPasswords fails if the body of a routine or a DO block sets a password. Every region
// stores that text.
func refuseBodyPasswords(node *pg_query.Node) error {
	for _, option := range slices.Concat(node.GetDoStmt().GetArgs(), node.GetCreateFunctionStmt().GetOptions()) {
		argument := option.GetDefElem().GetArg()
		for _, body := range append([]*pg_query.Node{argument}, argument.GetList().GetItems()...) {
			// The compiler refuses a body that does not scan.
			if tokens, _ := ScanTokens(body.GetString_().GetSval()); len(listPasswordTokens(tokens)) > 0 {
				return sqlerr.NewUnsupported("a password in a routine body or a DO block").WithHint("Run CREATE ROLE or ALTER ROLE as a statement of its own.")
			}
		}
	}
	return nil
}
