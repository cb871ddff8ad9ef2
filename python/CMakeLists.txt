# Assembles an importable package in <build>/python. setup.py puts the same module in a wheel.
if(NOT Python_EXECUTABLE AND EXISTS /usr/bin/python3)
  # The system's interpreter is the one that the system's pytest and mypy belong to.
  set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter of the Python package")
endif()
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

set(package_directory ${PROJECT_BINARY_DIR}/python/capsule)
file(GLOB sources CONFIGURE_DEPENDS native/*.cc)
pybind11_add_module(capsule_python NO_EXTRAS ${sources})
target_include_directories(capsule_python PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_definitions(capsule_python PRIVATE CAPSULE_VERSION="${PROJECT_VERSION}")
target_link_libraries(capsule_python PRIVATE capsule_embedding capsule_pipeline capsule_services)
# Exports only the module's entry point.
target_link_options(capsule_python PRIVATE -Wl,--exclude-libs,ALL)
set_target_properties(capsule_python PROPERTIES OUTPUT_NAME _native
                      LIBRARY_OUTPUT_DIRECTORY ${package_directory})

file(MAKE_DIRECTORY ${package_directory})
file(GLOB package_files CONFIGURE_DEPENDS capsule/*.py capsule/*.pyi capsule/py.typed)
foreach(package_file IN LISTS package_files)
  configure_file(${package_file} ${package_directory}/ COPYONLY)
endforeach()
