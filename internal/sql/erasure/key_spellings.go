package erasure

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A migration may change the type of a key. One value then has several spellings in the other type, such as '042' and '42'.

// listKeys returns the keys of t that request may mean: the conversion of the key of request.Subject, and that of the caller's text.
func listKeys(c *catalog.Catalog, request holder.Request, t catalog.TableSummary) (keys []value.Value) {
	spellings := []value.Value{decodeKey(request)}
	if c.ClusterVersion >= 5 && t.KeyKind != spellings[0].GetKind() {
		spellings = append(spellings, value.NewText(request.KeyText))
	}
	for _, spelling := range spellings {
		if key, exists := convertKeyByLabel(c, spelling, t); exists {
			keys = append(keys, key)
		}
	}
	return keys
}

func newSubject(t catalog.TableSummary, key value.Value) holder.Subject {
	return holder.Subject{Table: holder.Table(t.TableIdentity), Key: string(key.AppendKey(nil))}
}

// checkSpellings refuses holder.Both and holder.ListedBackups if they may select the holder of another key than the caller's. That is
// so if a related table has holders of two keys of request, or if a related key converts back to another key of named that has a holder.
func checkSpellings(c *eval.Context, home txn.Home, named catalog.TableSummary, request holder.Request) error {
	if request.Answer != holder.Both && request.Answer != holder.ListedBackups || c.ClusterVersion < 5 {
		return nil
	}
	for _, subject := range request.Related {
		t, _ := c.Catalog.FindLastSummary(catalog.TableSummary{TableIdentity: catalog.TableIdentity(subject.Table)})
		keys := listKeys(c.Catalog, request, t)
		if len(keys) == 0 {
			continue
		}
		if first, last := newSubject(t, keys[0]), newSubject(t, keys[len(keys)-1]); first != last {
			if err := refuseIfAllHeld(c, home, request.Answer, t, keys[0], first, last); err != nil {
				return err
			}
		}
		if key, exists := convertKeyByLabel(c.Catalog, keys[0], named); exists && newSubject(named, key) != request.Subject {
			if err := refuseIfAllHeld(c, home, request.Answer, named, key, newSubject(named, key)); err != nil {
				return err
			}
		}
	}
	return nil
}

// refuseIfAllHeld returns the error of checkSpellings for otherKey of t, unless one of subjects has no holder.
func refuseIfAllHeld(c *eval.Context, home txn.Home, answer holder.Answer, t catalog.TableSummary, otherKey value.Value, subjects ...holder.Subject) error {
	for _, subject := range subjects {
		if last, err := findLastHolder(c, home, subject); err != nil || last == (holder.Target{}) {
			return err
		}
	}
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `'%s' may select the subject with the key "%s" of table "%s", which is another spelling of subject_id`,
		answer, otherKey.FormatText(time.UTC), t.Name).
		WithHint("Call domicile.erase for the list of holders, and domicile.erase_reused_key with '%s:ID,...'.", holder.ListedHolders)
}
