capsule_add_executable(rate-limiter-example SOURCES rate_limiter.cc DEPENDS capsule_client)
