package csvimport

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The column digest holds a file ID, which starts with ledgerVersion, and then a chunk's digest. Version 1 had no file ID.
// The file ID may end with ledgerOIDPrefix and ledger.oid.
const ledgerVersion = "2:"

const ledgerOIDPrefix = "@"

// chunkDigestVersion starts a chunk's digest. It covers the chunk boundaries and the hash.
const chunkDigestVersion = "1:"

// ledger is the rows of table domicile_imports for one import. A chunk's transaction inserts its
// entry, so the primary key lets each chunk commit at most once, and the entry proves that it has.
type ledger struct {
	// schema is that of the target, because a write of a global table may touch no homed row.
	schema     string
	tableOID   uint32
	importName string
	// fileID tells the files of one name apart. It is the hash of the first version of the file, so corrections keep it.
	fileID string
	// oid is that of domicile_imports itself. An entry with another one was restored from a dump, which changes every OID.
	oid uint32
}

// digestsByLine maps the first line of each chunk to its digest.
type digestsByLine map[int]string

func (l ledger) getTableName() string {
	return builtin.QuoteIdentifier(l.schema) + "." + catalog.ImportLedgerTable
}

func (l ledger) createTable(ctx context.Context, connection *pgx.Conn) error {
	var exists bool
	if err := connection.QueryRow(ctx, "SELECT to_regclass($1) IS NOT NULL", l.getTableName()).Scan(&exists); err != nil || exists {
		return err
	}
	homeType := "region"
	if l.schema == "global" {
		homeType = "text"
	}
	statement := fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s (home %s, table_oid bigint, name text, first_line bigint, row_count bigint NOT NULL, "+
		"digest text NOT NULL, PRIMARY KEY (home, table_oid, name, first_line))", l.getTableName(), homeType)
	_, err := connection.Exec(ctx, statement)
	if getCode(err) == sqlerr.InsufficientPrivilege {
		return fmt.Errorf("%w; have a superuser run: %s; GRANT SELECT, INSERT ON %s TO %s",
			err, statement, l.getTableName(), pgx.Identifier{connection.Config().User}.Sanitize())
	}
	return err
}

// formatInsert returns the statement that inserts the entry of c. It gives 23502 unless condition holds.
func (l ledger) formatInsert(c *chunk, condition string) string {
	return fmt.Sprintf("INSERT INTO %s VALUES (%s, CASE WHEN %s THEN %d END, %s, %d, %d, '%s%s%d/%s')",
		l.getTableName(), builtin.QuoteLiteral(c.home), condition, l.tableOID, builtin.QuoteLiteral(l.importName), c.lines[0], len(c.lines),
		l.fileID, ledgerOIDPrefix, l.oid, c.digest)
}

// hasEntry reports whether c has committed.
func (l ledger) hasEntry(ctx context.Context, connection *pgx.Conn, c *chunk) (exists bool, err error) {
	err = connection.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+l.getTableName()+" WHERE home = $1 AND table_oid = $2 AND name = $3 AND first_line = $4 AND digest LIKE $5)",
		c.home, l.tableOID, l.importName, c.lines[0], "%"+c.digest).Scan(&exists)
	return exists, err
}

func computeFileID(digests digestsByLine) string {
	hash := sha256.Sum256([]byte(strings.Join(slices.Sorted(maps.Values(digests)), "")))
	return fmt.Sprintf("%s%x", ledgerVersion, hash[:8])
}

// parseEntry splits a value of the column digest. ledgerOID is "" in an entry that does not record it.
func parseEntry(entry string) (fileID, ledgerOID, digest string) {
	prefix, digest, hasPrefix := strings.Cut(entry, "/")
	if !hasPrefix {
		return "", "", entry
	}
	fileID, ledgerOID, _ = strings.Cut(prefix, ledgerOIDPrefix)
	return fileID, ledgerOID, digest
}

// ledgerEntry is a row of the ledger.
type ledgerEntry struct {
	Home      string
	TableOID  int64
	FirstLine int
	Digest    string
}

// listEntries returns the entries with l.importName, for any table. Those of homes are current. While another home is unreachable,
// the entries outside homes are those that have reached this region.
func (l ledger) listEntries(ctx context.Context, connection *pgx.Conn, homes map[string]bool) ([]ledgerEntry, error) {
	queryEntries := func(condition string) ([]ledgerEntry, error) {
		rows, _ := connection.Query(ctx, "SELECT home, table_oid, first_line, digest FROM "+l.getTableName()+" WHERE name = $1 AND "+condition, l.importName)
		return pgx.CollectRows(rows, pgx.RowToStructByPos[ledgerEntry])
	}
	entries, err := queryEntries("true")
	if getCode(err) != sqlerr.HomeUnavailable {
		return entries, err
	}
	var readMode string
	var allHomes []string
	if err := connection.QueryRow(ctx, "SELECT current_setting('domicile.read_mode'), array_agg(home::text) FROM domicile.homes").Scan(&readMode, &allHomes); err != nil {
		return nil, err
	}
	// One stale statement would read all homes at the position of the unreachable one, which the others keep for only a minute.
	for _, home := range allHomes {
		condition := "home = " + builtin.QuoteLiteral(home)
		homeEntries, err := queryEntries(condition)
		if getCode(err) == sqlerr.HomeUnavailable && !homes[home] {
			if _, err := connection.Exec(ctx, "SET domicile.read_mode = 'stale'"); err != nil {
				return nil, err
			}
			homeEntries, err = queryEntries(condition)
			_, resetErr := connection.Exec(ctx, "SET domicile.read_mode = "+builtin.QuoteLiteral(readMode))
			err = cmp.Or(err, resetErr)
		}
		if err != nil {
			return nil, err
		}
		entries = append(entries, homeEntries...)
	}
	return entries, nil
}

// checkRestoredEntries fails if one of expected, the file's chunks, committed under l.importName before a dump and its restore. Such
// an entry shows neither its table, nor whether that has been truncated since.
func (l *ledger) checkRestoredEntries(entries []ledgerEntry, expected digestsByLine) error {
	for _, entry := range entries {
		if _, ledgerOID, digest := parseEntry(entry.Digest); digest != expected[entry.FirstLine] || ledgerOID == "" || ledgerOID == fmt.Sprint(l.oid) {
			continue
		}
		condition := fmt.Sprintf("WHERE table_oid = %d AND name = %s", entry.TableOID, builtin.QuoteLiteral(l.importName))
		return fmt.Errorf("import %q committed rows of this file before the database was dumped and restored; if the table has those rows, "+
			"run UPDATE %s SET table_oid = %d %s and repeat the command, and otherwise use another --name", l.importName, l.getTableName(), l.tableOID, condition)
	}
	return nil
}

// loadEntries returns the committed chunks, and sets l.fileID and l.oid. It fails if one is not among expected, the file's chunks. Once a chunk
// of the file has committed, it ignores the entries of other files outside homes: another region has begun its own file with this name meanwhile.
func (l *ledger) loadEntries(ctx context.Context, connection *pgx.Conn, expected digestsByLine, homes map[string]bool) (digestsByLine, error) {
	if err := connection.QueryRow(ctx, "SELECT $1::text::regclass::oid", l.getTableName()).Scan(&l.oid); err != nil {
		return nil, err
	}
	entries, err := l.listEntries(ctx, connection, homes)
	if err != nil {
		return nil, err
	}
	l.fileID = computeFileID(expected)
	committed, isOwnFileID, foreignLines := digestsByLine{}, map[string]bool{}, map[string][]int{}
	var differingLines []int
	for _, entry := range entries {
		line := entry.FirstLine
		switch fileID, _, digest := parseEntry(entry.Digest); {
		case entry.TableOID != int64(l.tableOID):
		case digest == expected[line]:
			committed[line], isOwnFileID[fileID], l.fileID = digest, true, fileID
		case homes[entry.Home]:
			differingLines = append(differingLines, line)
		default:
			foreignLines[fileID] = append(foreignLines[fileID], line)
		}
	}
	for fileID, lines := range foreignLines {
		if len(committed) == 0 || isOwnFileID[fileID] {
			differingLines = append(differingLines, lines...)
		}
	}
	if len(differingLines) > 0 {
		return nil, fmt.Errorf("line %d: the chunk that starts there differs from the one that import %q has committed; "+
			"restore those lines and their line numbers, or use another --name if this is a new file",
			slices.Min(differingLines), l.importName)
	}
	if len(committed) == 0 {
		return committed, l.checkRestoredEntries(entries, expected)
	}
	return committed, nil
}
