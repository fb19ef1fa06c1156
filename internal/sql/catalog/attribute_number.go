package catalog

import "slices"

// An attribute number identifies a column to clients, which cache it with the table's OID. It never changes, and is never reused.

// GetAttributeNumber returns the attribute number of the column at ordinal.
func (t *Table) GetAttributeNumber(ordinal int) int {
	number := ordinal + 1
	for _, dropped := range t.DroppedAttributeNumbers {
		if dropped <= number {
			number++
		}
	}
	return number
}

// GetAttributeOrdinal is the inverse of GetAttributeNumber.
func (t *Table) GetAttributeOrdinal(number int) int {
	droppedCount, _ := slices.BinarySearch(t.DroppedAttributeNumbers, number)
	return number - droppedCount - 1
}

// RetireAttributeNumber keeps the numbers of the other columns when the caller deletes the one at ordinal.
func (t *Table) RetireAttributeNumber(ordinal int) {
	t.DroppedAttributeNumbers = append(t.DroppedAttributeNumbers, t.GetAttributeNumber(ordinal))
	slices.Sort(t.DroppedAttributeNumbers)
}
