# B690: a process that loaded two of the client libraries aborted

**Found** when one test program linked both `libcapsule` and `libcapsule-c`. It aborted as the second one loaded, with
`File already exists in database: capsule/types.proto`.

**Cause.** Each library has its own copy of the generated messages, and registered them with the one shared libprotobuf.

**Fix.** Only reflection needs that registry, and the libraries use none. The linker redirects each generated file's registration to an empty function, in
`src/libcapsule/embedding`. The lite runtime was not built: the command needs reflection, so the messages, the client and the services would be compiled twice.

**Test.** `test_c_library_loads_beside_python_package`. It also fails if a later libprotobuf renames that function.
