package catalog

// inputName identifies a column or a parameter as a client's statement does: by name, or else by index.
type inputName struct {
	isRoutine            bool
	schema, object, name string
	index                int
}

// GetObjectName returns the unqualified name of the table or routine.
func (n inputName) GetObjectName() string { return n.object }

// InputSet is a set of columns and parameters. It compares catalogs by the names that statements use.
type InputSet map[inputName]bool

// ListInputs returns the personal columns and parameters of c, or else its shared ones.
func (c *Catalog) ListInputs(isPersonal bool) InputSet {
	inputs := InputSet{}
	add := func(isRoutine bool, schema, object, name string, index int) {
		inputs[inputName{isRoutine, schema, object, "", index}] = true
		if name != "" {
			inputs[inputName{isRoutine, schema, object, name, 0}] = true
		}
	}
	for _, t := range c.ListTables() {
		for index, column := range t.GetVisibleColumns() {
			if column.Type.IsPersonal == isPersonal {
				add(false, t.Schema, t.Name, column.Name, index)
			}
		}
	}
	for _, object := range c.ListObjects(ViewObject) {
		for index, column := range object.View.Columns {
			if column.Type.IsPersonal == isPersonal {
				add(false, object.Schema, object.Name, column.Name, index)
			}
		}
	}
	for _, r := range c.ListRoutines() {
		for index, parameter := range r.ListInputs() {
			if parameter.Type.IsPersonal == isPersonal {
				add(true, r.Schema, r.Name, parameter.Name, index)
			}
		}
	}
	return inputs
}

// HasSharedInput reports whether any of inputs is shared in c.
func (c *Catalog) HasSharedInput(inputs InputSet) bool {
	for name := range c.ListInputs(false) {
		if inputs[name] {
			return true
		}
	}
	return false
}
