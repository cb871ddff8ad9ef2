# B911: a backend whose name did not resolve seemed to be removed

**Found** by the tester of the client libraries, by reading. `remove_backend("host:port")` gave `NOT_FOUND` both for a backend that was gone and for
one that still got flows, but whose name no longer resolved.

**Cause.** `Address::Resolve` used that code for an unknown host.

**Fix.** It returns `FAILED_PRECONDITION`, for every language and the command line.

**Test.** `AddressTest.UnknownHostIsNotReportedAsAnAbsentObject`.

**Cost.** The code changes for every call that takes a host name.
