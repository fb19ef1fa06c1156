package table

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ElementOrder is the stored order of one key element. The zero value is ascending with NULL last.
type ElementOrder struct{ IsDescending, IsNullsFirst bool }

// Reverse returns the order in which a backward scan meets the element.
func (o ElementOrder) Reverse() ElementOrder { return ElementOrder{!o.IsDescending, !o.IsNullsFirst} }

// appendElement appends v to key. A descending element is a byte string with the complement of the ascending one. No
// element is a prefix of another, so the complement reverses their order.
func (o ElementOrder) appendElement(key txn.Key, v value.Value) txn.Key {
	switch {
	case o == ElementOrder{}:
	case v.IsNull() && o.IsNullsFirst:
		return key.AppendFirstNull()
	case !v.IsNull() && o.IsDescending:
		ascending := v.AppendKey(nil)
		for i := range ascending {
			ascending[i] = ^ascending[i]
		}
		return key.AppendString(ascending.ViewString())
	}
	return v.AppendKey(key)
}

// elementOrders has the order of each element of a key. It is nil if all have the zero ElementOrder.
type elementOrders []ElementOrder

func (orders elementOrders) get(position int) ElementOrder {
	if position >= len(orders) {
		return ElementOrder{}
	}
	return orders[position]
}

func (orders elementOrders) appendElements(key txn.Key, elements []value.Value) txn.Key {
	for position, element := range elements {
		if orders == nil {
			key = element.AppendKey(key)
		} else {
			key = orders[position].appendElement(key, element)
		}
	}
	return key
}

// listElementOrders returns the orders of x.entryColumns. A scan can run backward, so an index whose first element is
// descending is stored reversed: that element is then the plain partition value. The columns of the primary key follow
// the direction of the last indexed one.
func (x *index) listElementOrders() (orders elementOrders) {
	if !x.IsOrdered {
		return nil
	}
	for position, key := range x.Keys {
		if x.keyOrdinals[position] != x.table.homeColumn {
			orders = append(orders, ElementOrder{key.IsDescending, key.IsNullsFirst})
		}
	}
	if orders.get(0).IsDescending {
		for position, order := range orders {
			orders[position] = order.Reverse()
		}
	}
	if !slices.ContainsFunc(orders, func(order ElementOrder) bool { return order != ElementOrder{} }) {
		return nil
	}
	return append(orders, slices.Repeat(orders[len(orders)-1:], len(x.entryColumns)-len(orders))...)
}

// GetElementOrder returns the stored order of the column at ordinal in index, or in the primary key if index is nil.
func (t *Table) GetElementOrder(index *catalog.Index, ordinal int) ElementOrder {
	if index == nil || ordinal == t.homeColumn {
		return ElementOrder{}
	}
	x := t.findIndex(index.ID)
	return x.orders.get(slices.Index(x.entryColumns, ordinal))
}
