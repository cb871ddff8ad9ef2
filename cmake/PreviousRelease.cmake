# scripts/build-previous-release adds this to the project of release 0.2.1, which has no unity build.
# These sources have file-local names that another source of their target has too.
function(exclude_from_unity_build)
  foreach(source capsule-allocator/allocator/administration.cc capsule-cli/loadgen/faults.cc
                 common/fleet/profile.cc common/pipeline/memory_access.cc
                 common/rpc/server_connection.cc)
    get_filename_component(directory src/${source} DIRECTORY)
    set_source_files_properties(src/${source} DIRECTORY ${directory}
                                PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  endforeach()
  set_target_properties(capsule_proto PROPERTIES UNITY_BUILD OFF)
endfunction()
cmake_language(DEFER CALL exclude_from_unity_build)
