capsule_add_library(capsule_pipeline
  SOURCES allocation_table.cc bounds.cc handover.cc ingress.cc interpreter.cc memory.cc pipeline.cc
          published_bounds.cc simulator.cc
  DEPENDS capsule_wire)
