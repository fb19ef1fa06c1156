package personal

import (
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// TryRewriteEntry durably overwrites the damaged slot of the row r at key, which was stored with locator. A reference
// never changes its value, so values may come from any version of the row. It returns false unless that has all of r's.
func (s *Store) TryRewriteEntry(key txn.Key, r row.Row, locator Locator, values Values) (isWritten bool, err error) {
	contents := selectReferenced(r, nil, values)
	if len(contents) == 0 || len(contents.ListMissing(r)) > 0 {
		return false, nil
	}
	err = s.useFile(locator.file, func(f *slotFile) error {
		if isWritten = slotHeaderBytes+len(contents) <= f.slotBytes; !isWritten {
			return nil
		}
		slot := f.appendSlot(nil, key, contents, locator.generation)
		if _, err := f.handle.WriteAt(slot, f.getOffset(locator.slot)); err != nil {
			return err
		}
		return f.handle.SyncData()
	})
	return isWritten, err
}
