# T10: a test's copy of a disk raced with the allocator

**Found by** a CI run on a host with up to 50% steal.

**How it showed.** `test_recovery_covers_a_cell_that_has_not_noticed_the_rollback` failed in its setup, because the temporary file of
`record-checksums` vanished while the directory was copied.

**Cause.** The copy began right after SIGSTOP was sent, before every thread had stopped. Two other tests copy a running allocator's directory.

**Fix.** `copy_disk` waits until the allocator has stopped. `copy_running_disks` ignores only a temporary file that has vanished. No assertion changed.

In the same run, three tests that need CPU time failed: `test_records_of_other_tenants_do_not_delay_the_notice`,
`test_unprivileged_switch_on_an_overloaded_core` and `test_starved_switch_whose_fleet_file_has_outdated_allocator_addresses`. They passed
unchanged at 10 to 15% steal. That the steal caused those failures is an inference.

**Cost.** None.
