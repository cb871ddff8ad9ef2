// Keeps the library's messages out of the registry of the process's one libprotobuf, which aborts
// when another library, or the program's own gRPC stubs, register the same files. Only reflection
// needs the registry, and the library uses none.

// Replaces google::protobuf::internal::AddDescriptorsRunner's constructor, which each generated
// file calls when it is loaded.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" void
__wrap__ZN6google8protobuf8internal20AddDescriptorsRunnerC1EPKNS1_15DescriptorTableE(
    void* /*runner*/, const void* /*table*/) {}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
