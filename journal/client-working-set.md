# The generator's cost for each capsule

In the main job a generator thread spent about 530 ns in user space for each capsule, mostly on cache
misses. On a shared machine, a quarter of the job took 660-730 ns before, 510-540 ns with 64-byte slots
and shared timers, and 410 ns with prefetch passes and biased locks as well.
