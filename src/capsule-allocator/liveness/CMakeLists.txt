capsule_add_library(capsule_liveness
  SOURCES failure_detection.cc held_reports.cc leases.cc policy_barrier.cc report_barrier.cc
          retired_switches.cc rollback_detector.cc switch_monitor.cc voter_config.cc voter_set.cc
  DEPENDS capsule_ledger)
