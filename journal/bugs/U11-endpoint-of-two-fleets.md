# U11: `Endpoint::Accept` replaced another fleet's allocation

**Found** by reading the limits of B307. After the second `Accept`, the first allocation's forwards were dropped as forged.

**Fix.** B307's check has moved from `CacheServer` into the endpoint, and `Accept` returns its `kAlreadyExists`. Python raises it.

**Test.** `EndpointTest.KeepsItsAllocationWhenAnotherFleetHasTheSameId`.
