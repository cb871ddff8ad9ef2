capsule_add_library(capsule_authority
  SOURCES administration.cc authority.cc leader.cc leader_requests.cc recovery_job.cc
          switch_jobs.cc verifier.cc
  DEPENDS capsule_scheduling)
