# Every third-party library. scripts/packages.txt names the Debian packages that provide them.
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(absl REQUIRED)
find_package(Protobuf MODULE REQUIRED)
find_package(gRPC CONFIG REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_path(ASIO_INCLUDE_DIRECTORY asio.hpp REQUIRED)
# Asio 1.22 detects aligned_alloc only if a standard header precedes it, so source files would
# disagree on whether a handler is freed with free or with operator delete.
add_compile_definitions(ASIO_HAS_STD_ALIGNED_ALLOC=1)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)
# With the prefix re2, the cached re2_FOUND would keep gRPC from defining its own target.
pkg_check_modules(libre2 REQUIRED IMPORTED_TARGET re2)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)

if(CAPSULE_BUILD_TESTS)
  find_package(GTest REQUIRED)
  find_package(benchmark REQUIRED)
  find_package(rapidcheck REQUIRED)
  include(GoogleTest)
endif()
