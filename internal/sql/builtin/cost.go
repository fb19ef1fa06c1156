package builtin

// The work of functions, in steps of a transaction's budget. These rates are part of the program format.
const (
	lowercasedBytesPerStep     = 256
	comparisonsPerStep         = 8
	jsonNodesPerStep           = 4
	likeComparisonsPerStep     = 64
	regexpTransitionsPerStep   = 64
	regexpDivisionStepsPerStep = 8
	stepsPerRegexpInstruction  = 8
	regexpRangesPerStep        = 4
	// maxChargedPatternCount is the number of patterns that an execution may alternate between without paying to compile
	// them again.
	maxChargedPatternCount = 32
)

// Meter lets a function fail in the middle of its work.
type Meter interface {
	// ChargeSteps fails once the budget is used up, or like CheckInterrupt.
	ChargeSteps(count int) error
	CheckInterrupt() error
}

// chargeSteps precedes work that can be much more than linear in the sizes of a call's arguments. It charges count and that of
// addSteps at once. It only polls before cluster version 5, and for a personal value, whose size is not public.
func (e *Environment) chargeSteps(count int) error {
	switch {
	case e == nil || e.Meter == nil:
		return nil
	case e.ClusterVersion < 5 || e.HasPersonalArguments:
		return e.Meter.CheckInterrupt()
	}
	return e.Meter.ChargeSteps(count + e.TakeSteps())
}

// addSteps counts work that does not follow from the sizes of a call's arguments and result. e is nil at compile time.
func (e *Environment) addSteps(count int) {
	if e != nil {
		e.stepCount += count
	}
}

// TakeSteps returns the work that calls have counted since the last TakeSteps.
func (e *Environment) TakeSteps() (count int) {
	count, e.stepCount = e.stepCount, 0
	return count
}

// loadRegexp compiles pattern, and counts the work of that and of one search of text. The count does not depend on
// what the process has cached.
func (e *Environment) loadRegexp(text, pattern string, isCaseInsensitive bool) (compiledRegexp, error) {
	key := regexpKey{pattern, isCaseInsensitive, e.selectAlphabet(text), e != nil && e.IsBeforeVersion4}
	compiled, err := e.selectRegexpCache().findOrCompile(key)
	if e == nil || e.HasPersonalArguments {
		return compiled, err
	}
	if e.IsBeforeVersion4 {
		key = regexpKey{pattern: pattern}
	}
	if !e.chargedPatterns[key] {
		if e.chargedPatterns == nil || len(e.chargedPatterns) == maxChargedPatternCount {
			e.chargedPatterns = map[regexpKey]bool{}
		}
		e.chargedPatterns[key] = err == nil
		e.addSteps(stepsPerRegexpInstruction*max(compiled.instructionCount, len(pattern)) + compiled.rangeCount/regexpRangesPerStep)
	}
	e.addSteps(len(text) * compiled.instructionCount / regexpTransitionsPerStep)
	return compiled, err
}
