# B65: A channel crashed in the destructor of a static or `thread_local` object

**Found** by the independent tester of the clients. Its last poll used buffers that were already destroyed.

**Cause.** They were `thread_local` and constructed after the application's object. The assembler's tables, the empty
program and the source of request IDs had the same order of destruction.

**Fix.** `ThreadInstance` keeps a buffer under a pthread key, whose destructor runs after those of `thread_local`
objects and not at `exit`. The statics are now locals or never destroyed.

**Test.** `test_library_works_during_exit`, whose `global` and `thread_local` cases crashed without the fix. The script
`channel_crashes_at_thread_or_process_exit` exits with 0, and so does its control.

**Cost.** `dlclose` no longer unloads the library.
