package parser

import "strconv"

// defaultCost is the COST of a routine that declares none.
const defaultCost = 100

// Volatile is the default volatility category of a routine, as pg_proc.provolatile shows it. The others are "s" and "i".
const Volatile = "v"

// ParseVolatility returns the category that source, a CREATE FUNCTION statement, declares. It is Volatile
// for any other text.
func ParseVolatility(source string) string {
	volatility, _ := ParsePlannerOptions(source)
	return volatility
}

// ParsePlannerOptions returns ParseVolatility of source, and its COST.
func ParsePlannerOptions(source string) (volatility string, cost float64) {
	volatility, cost = Volatile, defaultCost
	node, _ := ParseTree(source)
	for _, option := range node.GetCreateFunctionStmt().GetOptions() {
		switch element := option.GetDefElem(); {
		case element.Defname == "volatility":
			volatility = element.Arg.GetString_().Sval[:1]
		case element.Defname == "cost" && element.Arg.GetInteger() != nil:
			cost = float64(element.Arg.GetInteger().Ival)
		case element.Defname == "cost":
			cost, _ = strconv.ParseFloat(element.Arg.GetFloat().GetFval(), 64) // it is infinite if out of range
		}
	}
	return volatility, cost
}
