# A tenant's project. package_test.sh builds a copy of it against the installed package.
cmake_minimum_required(VERSION 3.25)
project(Consumer LANGUAGES CXX)
# As in the manual of release 0.2.1, whose programs must still build.
find_package(Capsule 0.2 REQUIRED)
add_executable(consumer main.cc)
target_link_libraries(consumer PRIVATE Capsule::capsule)
