capsule_add_executable(watcher_swarm SOURCES watcher_swarm.cc DEPENDS capsule_client CLI11::CLI11)
