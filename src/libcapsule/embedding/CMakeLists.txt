# Each shared library links this, because it runs in a process that it does not control. The linker
# redirects the library's own calls of these functions, including those in third-party headers.
set(wrapped_symbols __cxa_guard_acquire __cxa_guard_release __cxa_guard_abort
                    _ZN6google8protobuf8internal20AddDescriptorsRunnerC1EPKNS1_15DescriptorTableE)
list(TRANSFORM wrapped_symbols PREPEND LINKER:--wrap=)
capsule_add_library(capsule_embedding SOURCES message_registration.cc static_guards.cc
                    DEPENDS capsule_base)
target_link_options(capsule_embedding INTERFACE ${wrapped_symbols})
