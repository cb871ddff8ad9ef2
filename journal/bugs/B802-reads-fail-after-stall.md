# B802: after one stall of its store, an origin kept failing reads

**Found** by the tester of the services. With 64 blocking clients and one stall of 1.2 s, 58 reads a second waited 0.97 s and failed, for good.

**Cause.** An overdue call selected the order "newest first" for one timeout. That order starved the oldest calls until they were overdue, which renewed it.
The order was also by deadline, so a longer timeout always went first.

**Fix.** `OverloadOrder` interrupts that order with a probe of the other, after 1 timeout and then at doubling intervals of up to 16. The probe ends
as soon as the queue grows. "Newest" is by arrival.

**Rejected, by calculation.** The oldest first whenever the queue fits the earliest deadline: starved calls are spread over the whole timeout, so with
many clients it never fits. Blocking clients that retry look exactly like an overload of 3%, and only trying the other order tells them apart.

**Failed.** Comparing with the longest queue since the overload began let probes pass on the initial backlog, and 22% of the replies were in time
instead of 94%. A probe of one timeout missed an overload of 5%: 24% instead of 75%.

**Tests.** `StoreQueueTest.BlockingClientsStopFailingAfterAStall`, for 16 to 1,024 clients, and `NewestCallGoesFirstWhateverItsTimeout`.

**Cost.** In a simulated overload of 5% to 1,900%, up to 2.4 points fewer replies are in time. An overload too small for a probe to see, of less than
about one call a timeout, is served oldest first until a call is overdue.
