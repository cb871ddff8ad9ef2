# The latency of one change

On the virtual machine used here a core loses its caches within 2.5 ms, so a change costs as much time
as it touches code and data.
