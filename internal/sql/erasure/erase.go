package erasure

import (
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// EraseSubject implements domicile.erase.
func EraseSubject(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if c.ClusterVersion < 6 {
		return value.Null, runRequest(c, arguments, holder.Request{})
	}
	hasRow, err := EraseAndReport(c, arguments)
	if err == nil && !hasRow.GetBool() {
		c.AddNotice(sqlerr.New(sqlerr.Warning, `home "%s" has no row of "%s" with this subject_id`, arguments[1].GetText(), arguments[0].GetText()).
			WithDetail("The erasure reaches only the deleted rows and the backups of that home.").
			WithHint("Check subject_home. domicile.erase_subject returns false in this case."))
	}
	return value.Null, err
}

// EraseAndReport implements domicile.erase_subject, which returns whether the home has a row of the subject. It erases in either
// case: a subject with deleted rows may be in a backup, and no home can tell it from one that it has never had.
func EraseAndReport(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if err := runRequest(c, arguments, holder.Request{}); err != nil {
		return value.Null, err
	}
	schema, name, _ := SplitTableName(arguments[0]) // runRequest has checked it
	named, home, key, err := ResolveNamedTable(c, schema, name, arguments[1], arguments[2])
	t := c.Catalog.FindTableByIdentity(named.TableIdentity)
	if err != nil || t == nil { // only a dropped table has such a key
		return value.NewBool(false), nil
	}
	hasRow := false
	err = c.Store.Scan(txn.NewPrefixSpan(key.AppendKey(txn.NewKey(home, t.ID))), 0, func(txn.Key, row.Row) (bool, error) {
		hasRow = true
		return false, nil
	})
	return value.NewBool(hasRow), err
}

// EraseReusedKey implements domicile.erase_reused_key.
func EraseReusedKey(c *eval.Context, arguments []value.Value) (value.Value, error) {
	request, err := parseAnswer(c, arguments[3].GetText())
	if err != nil {
		return value.Null, err
	}
	return value.Null, runRequest(c, arguments, request)
}

// parseAnswer returns a request that has only the answer in text.
func parseAnswer(c *eval.Context, text string) (request holder.Request, err error) {
	name, list, hasList := strings.Cut(text, ":")
	switch request.Answer = holder.Answer(name); {
	case hasList && request.Answer == holder.ListedBackups:
		request.BackupIDs, err = ResolveBackupIDs(c, list)
	case hasList && request.Answer == holder.ListedHolders:
		for _, element := range splitList(list) {
			id, err := holder.ParseID(strings.TrimSpace(element))
			if err != nil {
				return request, sqlerr.New(sqlerr.InvalidParameterValue, "holder lists a malformed ID").WithHint("Copy the IDs from the error of domicile.erase.")
			}
			request.Holders = append(request.Holders, id)
		}
	case hasList || !slices.Contains([]holder.Answer{holder.Current, holder.Former, holder.Both}, request.Answer):
		err = sqlerr.New(sqlerr.InvalidParameterValue, "holder must be '%s', '%s', '%s', '%s:ID,...' or '%s:NAME,...'",
			holder.Current, holder.Former, holder.Both, holder.ListedHolders, holder.ListedBackups)
	}
	return request, err
}

func splitList(list string) []string {
	if list == "" {
		return nil
	}
	return strings.Split(list, ",")
}

// ResolveBackupIDs returns the distinct IDs of the backups with names, which are separated by commas.
func ResolveBackupIDs(c *eval.Context, names string) (ids []string, err error) {
	backups, err := catalog.ListBackups(c.Store)
	if err != nil {
		return nil, err
	}
	for _, name := range splitList(names) {
		index := slices.IndexFunc(backups, func(b catalog.BackupSummary) bool { return b.Name == strings.TrimSpace(name) })
		if index < 0 {
			return nil, sqlerr.New(sqlerr.InvalidParameterValue, "holder names a backup other than %q", catalog.ListBackupNames(backups))
		} else if !slices.Contains(ids, backups[index].ID) {
			ids = append(ids, backups[index].ID)
		}
	}
	return ids, nil
}

// runRequest completes request, which has only its answer, from the arguments of domicile.erase. It clears the live values that the
// answer selects, and writes the pending row.
func runRequest(c *eval.Context, arguments []value.Value, request holder.Request) error {
	schema, name, err := SplitTableName(arguments[0])
	if err != nil {
		return err
	}
	named, home, key, err := ResolveNamedTable(c, schema, name, arguments[1], arguments[2])
	var replaced []catalog.TableSummary
	if err != nil && named.OriginalID != 0 {
		if replaced, err = listReplacedTablesWithKey(c, named, request.Answer, arguments, err); err == nil {
			named, replaced = replaced[0], replaced[1:]
			home, key, err = table.ResolveSubject(c, named, arguments[1], arguments[2])
		}
	}
	if err != nil {
		return err
	}
	backups, err := catalog.ListBackups(c.Store)
	if err != nil {
		return err
	}
	var encodedKey codec.Writer
	key.Encode(&encodedKey)
	request.TableName, request.KeyText, request.KeyValue = catalog.FormatName(schema, name), arguments[2].FormatText(time.UTC), string(encodedKey)
	request.Subject = newSubject(named, key)
	request.Related = ListRelatedSubjects(c.Catalog, request, listBackupTables(c.Catalog, backups))[1:]
	children := findReplacedChildren(c.Catalog, backups, request)
	request.Related = appendSubjects(c.Catalog, request.Related, slices.Concat(children.matched, listLivePredecessors(c.Catalog, named, backups), replaced), request)
	if err := checkSpellings(c, home, named, request); err != nil {
		return err
	}
	if request.Last, err = findLastHolder(c, home, request.Subject); err != nil {
		return err
	}
	insertedAt, err := requireCheckedHolder(c, home, request)
	if err != nil {
		return err
	}
	request.ReachedTables = listReachedTables(c.Catalog, named.TableIdentity)
	isUndecided := children.unmatched != nil && (request.Answer == holder.NoAnswer || request.Answer == holder.Both)
	if isUndecided && !c.IsDeferredCall {
		return children.newUnmatchedError(c.Catalog, request.TableName)
	}
	if request.Erased, err = eraseSelectedHolders(c, home, request); err != nil {
		return err
	}
	if err := addRequest(c, home, request, insertedAt); err != nil || !isUndecided {
		return err
	}
	// A deferred call has no caller to ask.
	request.Answer, request.Erased = holder.Unconfirmed, nil
	return addRequest(c, home, request, insertedAt)
}

// listReachedTables returns holder.Request.ReachedTables for an erasure in the table with identity.
func listReachedTables(c *catalog.Catalog, identity catalog.TableIdentity) (tables []holder.Table) {
	if root := c.FindTableByIdentity(identity); root != nil {
		for _, t := range c.ListErasedTables(root)[1:] {
			tables = append(tables, holder.Table(t.GetIdentity()))
		}
	}
	return tables
}

// SplitTableName parses the argument subject_table.
func SplitTableName(argument value.Value) (schema, name string, err error) {
	if argument.IsNull() {
		return "", "", sqlerr.New(sqlerr.NullValueNotAllowed, "subject_table must not be null")
	}
	schema, name = parser.SplitQualifiedName(argument.GetText())
	return schema, name, nil
}

// eraseSelectedHolders clears the live values of the last holders that the answer of request selects, and returns those holders.
func eraseSelectedHolders(c *eval.Context, home txn.Home, request holder.Request) (erased []holder.Target, err error) {
	subjects := []holder.Subject{request.Subject}
	switch request.Answer {
	case holder.Former, holder.ListedBackups:
		return nil, nil
	case holder.Both, holder.ListedHolders:
		subjects = append(subjects, request.Related...)
	}
	for _, id := range request.Holders {
		if !slices.ContainsFunc(subjects, func(subject holder.Subject) bool { return subject.Key == id.Key }) {
			return nil, sqlerr.New(sqlerr.InvalidParameterValue, "holder lists an ID of another key than subject_id")
		}
	}
	for index, subject := range subjects {
		last := request.Last
		if index > 0 {
			if last, err = findLastHolder(c, home, subject); err != nil {
				return nil, err
			}
		}
		if request.Answer == holder.ListedHolders && !slices.Contains(request.Holders, last.Holder) {
			continue
		}
		if err := eraseLiveRows(c, home, subject, request); err != nil {
			return nil, err
		}
		if last != (holder.Target{}) {
			erased = append(erased, last)
		}
	}
	return erased, nil
}

// eraseLiveRows erases subject, which has one of the keys of request, unless its table is dropped.
func eraseLiveRows(c *eval.Context, home txn.Home, subject holder.Subject, request holder.Request) error {
	t := c.Catalog.FindTableByIdentity(catalog.TableIdentity(subject.Table))
	if t == nil || !t.MayHaveRowsIn(home) {
		return nil
	}
	key, _ := convertKeyByLabel(c.Catalog, decodeKey(request), t.GetSummary())
	for _, other := range listKeys(c.Catalog, request, t.GetSummary()) {
		if newSubject(t.GetSummary(), other) == subject {
			key = other
		}
	}
	return table.Erase(c, c.Catalog, t, value.NewText(c.GetHomeName(home)), key, nil)
}

// findLastHolder returns the zero Target if the cluster knows no holder of subject.
func findLastHolder(c *eval.Context, home txn.Home, subject holder.Subject) (holder.Target, error) {
	source, exists := c.Catalog.FindHolderSource(catalog.TableIdentity(subject.Table))
	if !exists {
		return holder.Target{}, nil
	}
	stored, err := c.Store.Get(source.BuildKey(home, []byte(subject.Key)), 0)
	last := holder.Target{Holder: source.DecodeHolder([]byte(subject.Key), stored), Table: subject.Table}
	if stored != nil || err != nil {
		return last, err
	}
	switch t := c.Catalog.FindTableByIdentity(source.Table); {
	case t == nil || t.HolderGeneration != source.Generation:
		return holder.Target{}, nil
	case c.Catalog.RecordsHolders(t):
		// A subject that is older than the generation has no holder row.
		if stored, err = c.Store.Get(append(txn.NewKey(home, t.ID), subject.Key...), 0); stored == nil {
			return holder.Target{}, err
		}
	}
	return last, err
}
