capsule_add_executable(grpc_server_bench SOURCES main.cc servers.cc
                       DEPENDS capsule_rpc gRPC::grpc++)
