// Per-thread objects that stay usable in the destructors of thread_local and static objects.
#pragma once

#include <pthread.h>

#include "base/check.h"

namespace capsule {

// One default-constructed `Object` for each thread. A thread destroys it after its thread_local
// objects, and makes another if that is needed later still. `exit` does not destroy it.
template <typename Object>
class ThreadInstance {
 public:
  static Object& GetObject() {
    if (object_ == nullptr) [[unlikely]] {
      CreateObject();
    }
    return *object_;
  }

 private:
  [[gnu::noinline]] static void CreateObject() {
    // Unlike the guard of a static variable, pthread_once survives a fork.
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    static pthread_key_t key;
    pthread_once(&once, [] {
      const int error = pthread_key_create(&key, [](void* object) {
        object_ = nullptr;
        delete static_cast<Object*>(object);
      });
      CAPSULE_CHECK(error == 0, "pthread_key_create failed: errno {}", error);
    });
    object_ = new Object;
    pthread_setspecific(key, object_);
  }

  static constinit inline thread_local Object* object_ = nullptr;
};

}  // namespace capsule
