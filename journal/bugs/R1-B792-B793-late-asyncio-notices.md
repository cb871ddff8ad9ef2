# R1, B792, B793: asyncio got `lost` late, or never

**Found** by the review (R1) and the tester of the clients. With 40 queued creates, or a loop whose turns took 20 ms, `lost` came
after 7 to 10 s. After a cancelled wait in a closed loop, every later wait failed.

**Cause.** Each notice was fetched on the default executor of the loop, behind the control calls, and through a future that
belonged to one loop.

**Fix.** The notice queue has an eventfd that is readable while it has a notice. A task takes a queued notice at once, and
otherwise waits for the descriptor. Control calls run on threads of the package (`_call_pool.py`), so they leave the executor to
the application. An `aio.Client` holds one more descriptor.

**Tests.** `test_loss_notice_does_not_wait_for_queued_creates`, `test_busy_loop_gets_queued_loss_notices_in_time`,
`test_next_loop_gets_notice_after_cancelled_wait`, `test_queued_creates_delay_neither_the_executor_nor_other_calls` and
`test_close_ends_every_wait_for_a_notice`.
