capsule_add_executable(memcached-load SOURCES memcached_load.cc DEPENDS capsule_memcached CLI11::CLI11)
