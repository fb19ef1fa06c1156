package main

// mutation removes one rule.
type mutation string

const (
	ignoreSlack          mutation = "ignore-slack"
	ignorePendingWrites  mutation = "ignore-pending"
	ignoreReplayedWrites mutation = "ignore-replayed"
	ignoreEra            mutation = "ignore-era"
	ignoreFloor          mutation = "ignore-floor"
	forgetFragments      mutation = "forget-fragments"

	skipSecondValidation mutation = "skip-second-validation"
	keepValueAfterWrite  mutation = "keep-value-after-write"
	keepValueAfterSpan   mutation = "keep-value-after-span"
	cacheByHash          mutation = "cache-by-hash"
	keepAddSlack         mutation = "keep-add-slack"
	returnGatewayResult  mutation = "return-gateway-result"

	ignoreTieBreak      mutation = "ignore-tie-break"
	orderFragmentsFirst mutation = "order-fragments-first"
	ignoreFragmentEra   mutation = "ignore-fragment-era"
	trustVerdict        mutation = "trust-verdict"
	acceptOneVerdict    mutation = "accept-one-verdict"
	acceptLostVerdict   mutation = "accept-lost-verdict"
)

var mutations = []mutation{
	ignoreSlack, ignorePendingWrites, ignoreReplayedWrites, ignoreEra, ignoreFloor, forgetFragments,
	skipSecondValidation, keepValueAfterWrite, keepValueAfterSpan, cacheByHash, keepAddSlack, returnGatewayResult,
	ignoreTieBreak, orderFragmentsFirst, ignoreFragmentEra, trustVerdict, acceptOneVerdict, acceptLostVerdict,
}
