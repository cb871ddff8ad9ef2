capsule_add_library(capsule_rpc
  SOURCES channel.cc connection_table.cc grpc_format.cc http2_connection.cc server.cc
          server_connection.cc tls_context.cc
  DEPENDS capsule_base capsule_security OpenSSL::SSL PkgConfig::nghttp2 protobuf::libprotobuf
          absl::btree absl::flat_hash_map)
target_include_directories(capsule_rpc SYSTEM PUBLIC ${ASIO_INCLUDE_DIRECTORY})
