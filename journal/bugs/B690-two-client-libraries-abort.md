# B690: a process that loads two of the client libraries aborts

**Found** when one test program linked both `libcapsule` and `libcapsule-c`. Importing the Python package and then loading `libcapsule-c` does the same.
The process aborts as the second library loads, with `File already exists in database: capsule/types.proto`.

**Cause.** Each library has its own copy of the generated messages, and registers them with the one shared libprotobuf.

**Not fixed.** [c.md](../../docs/c.md) states the limit. No data is at risk, because the second library never runs. A fix would generate the
libraries' messages for the lite runtime, which has no registry. The command shares their object files, so they would be compiled twice.
