# capsule_proto holds every message and does not link gRPC. capsule_grpc holds the service stubs.
set(message_names types health control node store ledger legacy_cells etcd)
set(service_names control)

foreach(name IN LISTS message_names)
  list(APPEND proto_files ${CMAKE_CURRENT_SOURCE_DIR}/capsule/${name}.proto)
  list(APPEND message_sources ${CMAKE_CURRENT_BINARY_DIR}/capsule/${name}.pb.cc)
  list(APPEND headers ${CMAKE_CURRENT_BINARY_DIR}/capsule/${name}.pb.h)
endforeach()
foreach(name IN LISTS service_names)
  list(APPEND service_sources ${CMAKE_CURRENT_BINARY_DIR}/capsule/${name}.grpc.pb.cc)
  list(APPEND headers ${CMAKE_CURRENT_BINARY_DIR}/capsule/${name}.grpc.pb.h)
endforeach()

add_custom_command(
  OUTPUT ${message_sources} ${service_sources} ${headers}
  COMMAND protobuf::protoc -I ${CMAKE_CURRENT_SOURCE_DIR} --cpp_out=. --grpc_out=.
          --plugin=protoc-gen-grpc=$<TARGET_FILE:gRPC::grpc_cpp_plugin> ${proto_files}
  DEPENDS ${proto_files})

capsule_add_library(capsule_proto SOURCES ${message_sources} DEPENDS protobuf::libprotobuf)
# The generated sources define the same static names.
set_target_properties(capsule_proto PROPERTIES UNITY_BUILD OFF)
target_include_directories(capsule_proto SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)
capsule_add_library(capsule_grpc SOURCES ${service_sources} DEPENDS capsule_proto gRPC::grpc++)
