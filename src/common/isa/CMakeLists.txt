capsule_add_library(capsule_isa
  SOURCES assembler.cc disassembler.cc outcome.cc parser.cc program.cc symbol_table.cc validator.cc
  DEPENDS capsule_base)
