# B193: A delivered one-way bypass completed as a timeout

**Found** by an independent reviewer. It was a regression of B152.

An endpoint on 0.0.0.0 sent its clock query from another address than the registered one, so the channel kept waiting.
`BypassTest.ClockQueryMayComeFromAnotherAddressOfTheEndpoint` failed without the fix. The reviewer's script and its control exit with 0.

The first fix counted a query from an unknown address for every awaited endpoint with its port. From reading, that mistook one host's query for
another's, and missed an endpoint with two registered addresses. A channel now has one stream for each registered address, and a query
names its stream. `BypassTest.EndpointMayBeRegisteredUnderSeveralAddresses` covers the second case. No other comparison in the channel, the endpoint or the
cache's takeover depends on the source address of an endpoint.
