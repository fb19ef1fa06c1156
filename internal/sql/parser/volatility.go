package parser

// Volatile is the default volatility category of a routine, as pg_proc.provolatile shows it. The others are "s" and "i".
const Volatile = "v"

// ParseVolatility returns the category that source, a CREATE FUNCTION statement, declares. It is Volatile
// for any other text.
func ParseVolatility(source string) string {
	node, _ := ParseTree(source)
	for _, option := range node.GetCreateFunctionStmt().GetOptions() {
		if element := option.GetDefElem(); element.Defname == "volatility" {
			return element.Arg.GetString_().Sval[:1]
		}
	}
	return Volatile
}
