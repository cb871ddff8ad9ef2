capsule_add_library(capsule_security
  SOURCES certificates.cc crypto.cc secrets.cc tls_session.cc
  DEPENDS capsule_base OpenSSL::SSL PkgConfig::sodium)
