package memory

// optionalFraction is the inverse of the share of a Pool above which it refuses optional memory.
const optionalFraction = 4

// TryGrowOptional is Grow for memory that the caller can do without. It leaves most of the Pool to those who cannot.
func (a *Account) TryGrowOptional(byteCount int) bool {
	if a == nil {
		return true
	}
	increase := a.usedBytes + int64(byteCount) - a.drawnBytes
	if a.Pool != nil && increase >= unitBytes && a.Pool.GetUsedBytes()+increase > a.Pool.limitBytes/optionalFraction {
		return false
	}
	return a.Grow(byteCount) == nil
}
