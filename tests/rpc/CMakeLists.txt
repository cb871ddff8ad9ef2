capsule_add_test(grpc_format_test SOURCES grpc_format_test.cc DEPENDS capsule_rpc)
capsule_add_test(connection_table_test SOURCES connection_table_test.cc handshake_queue_test.cc
                 DEPENDS capsule_rpc)
# Each end is tested against grpc++.
foreach(name reconnect_test rpc_channel_test rpc_server_test)
  capsule_add_test(${name} SOURCES ${name}.cc DEPENDS capsule_grpc capsule_rpc)
endforeach()
