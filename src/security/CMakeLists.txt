capsule_add_library(capsule_security
  SOURCES certificates.cc crypto.cc secrets.cc
  DEPENDS capsule_base OpenSSL::Crypto PkgConfig::sodium)
