capsule_add_executable(peer-load SOURCES client.cc main.cc servers.cc DEPENDS capsule_services)
