capsule_add_library(capsule_hashing
  SOURCES string_fingerprint.cc
  DEPENDS capsule_base PkgConfig::sodium)
