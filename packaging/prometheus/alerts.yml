# Alert rules for a Capsule fleet. docs/runbook.md gives the action for each symptom.
# Every allocator reports the whole fleet, so each expression aggregates over `instance`.
groups:
  - name: capsule
    rules:
      - alert: CapsuleAllocatorDown
        expr: up{job="capsule"} == 0 or capsule_store_member_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Allocator {{ $labels.instance }} or its etcd member is down.
      - alert: CapsuleCellWithoutLeader
        expr: max by (cell) (capsule_cell_has_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Cell {{ $labels.cell }} has no leader, so its allocations cannot change.
      - alert: CapsuleCellHalted
        expr: max by (cell) (capsule_cell_halted) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Cell {{ $labels.cell }} grants nothing. `capsule status` gives the reason.
      - alert: CapsuleFrequentElections
        expr: max by (cell) (increase(capsule_cell_terms_total[10m])) > 10
        labels: {severity: warning}
        annotations:
          summary: Cell {{ $labels.cell }} keeps changing leader. Check the allocators' disks and network.
      - alert: CapsuleSwitchDown
        expr: max by (switch, rack) (capsule_switch_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Switch {{ $labels.switch }} in rack {{ $labels.rack }} is down.
      - alert: CapsuleAllocationWithoutMemory
        expr: max by (tenant, allocation) (capsule_allocation_lost) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Allocation {{ $labels.allocation }} was lost and has no new switch.
      - alert: CapsuleMemoryNearlyFull
        expr: max(capsule_memory_utilization_ratio) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Switch memory is over 90% full. Add switches before requests are refused.
      - alert: CapsuleTenantThrottled
        expr: >
          max by (tenant) (rate(capsule_allocation_capsules_total{outcome="throttled"}[5m])) > 100
        for: 5m
        labels: {severity: info}
        annotations:
          summary: Tenant {{ $labels.tenant }} sends above its rate limit.
      # Every fault that has no rule of its own.
      - alert: CapsuleFault
        expr: max by (kind) (capsule_alarms{level="fault", kind!~"cell_without_leader|cell_halted|switch_down|allocation_lost|certificate_expiring"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The fleet has the fault {{ $labels.kind }}. `capsule status` describes it.
      - alert: CapsuleCertificateExpiring
        expr: max by (node) (capsule_certificate_expiry_timestamp_seconds) - time() < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate of {{ $labels.node }} expires within 90 days.
