package eval

import (
	"github.com/domicile-db/domicile/internal/sql/value"
)

var scanChoiceSite = NewSite("choice of a scan")

// ChooseScan returns the index of one of scanCount scans that find the same rows. spanHash identifies their spans, and must be
// computed from shared values. The gateway calls choose, which may make kv.Untracked reads, and the memo carries the result to
// all retries and replays. Unlike Compute, a replay that meets other spans does not abort, but takes scan 0.
func (c *Context) ChooseScan(spanHash uint64, scanCount int, choose func() (int, error)) (int, error) {
	key := c.appendMemoKey(nil, scanChoiceSite, []value.Value{value.NewInt(int64(spanHash))})
	o, entry := c.Oracle, (*memoEntry)(nil)
	if c.Mode != ReadOnly && o != nil {
		if entry = o.memo[string(key)]; entry == nil {
			entry = o.copyInherited(key)
		}
	}
	if entry == nil && c.Mode != Replay {
		budget := c.Budget
		index, err := choose()
		if c.Budget = budget; err != nil || c.Mode == ReadOnly {
			return index, err
		}
		entry = &memoEntry{key: string(key), result: value.NewInt(int64(index))}
	}
	if entry == nil {
		return 0, nil
	}
	index := int(entry.result.GetInt())
	if c.Mode != Replay {
		if o.memo == nil {
			o.memo = map[string]*memoEntry{}
		}
		// A branch that is only probed records its choice too, since the footprint covers no other.
		if o.memo[entry.key] = entry; index > 0 && !entry.isUsed {
			entry.isUsed, o.used = true, append(o.used, entry)
		}
	}
	if index <= 0 || index >= scanCount {
		return 0, nil
	}
	return index, c.ChargeWrite(len(key))
}
