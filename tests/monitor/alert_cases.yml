# For `promtool test rules`. Each rule fires for the unhealthy series and not for its healthy twin.
rule_files: [../../packaging/prometheus/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="capsule",instance="a"}', values: 1x20}
      - {series: 'up{job="capsule",instance="b"}', values: 0x20}
      - {series: 'capsule_cell_has_leader{cell="0",instance="a"}', values: 1x20}
      - {series: 'capsule_cell_has_leader{cell="0",instance="c"}', values: 0x20}
      - {series: 'capsule_cell_has_leader{cell="1",instance="a"}', values: 0x20}
      - {series: 'capsule_cell_halted{cell="0"}', values: 0x20}
      - {series: 'capsule_cell_halted{cell="2"}', values: 1x20}
      - {series: 'capsule_cell_terms_total{cell="0"}', values: 7x20}
      - {series: 'capsule_cell_terms_total{cell="3"}', values: 1+2x20}
      - {series: 'capsule_switch_up{switch="1",rack="0"}', values: 1x20}
      - {series: 'capsule_switch_up{switch="2",rack="1"}', values: 0x20}
      - {series: 'capsule_memory_utilization_ratio', values: 0.95x20}
      - {series: 'capsule_alarms{kind="drain_blocked",level="fault"}', values: 1x20}
      - {series: 'capsule_alarms{kind="switch_address_changed",level="fault"}', values: 1x20}
      - {series: 'capsule_alarms{kind="switch_down",level="fault"}', values: 1x20}
      - {series: 'capsule_alarms{kind="switch_drained",level="warning"}', values: 1x20}
      - {series: 'capsule_certificate_expiry_timestamp_seconds{node="switch:1"}', values: 86400x20}
      - {series: 'capsule_certificate_expiry_timestamp_seconds{node="switch:2"}', values: 8640000x20}
      - {series: 'capsule_allocation_lost{tenant="t",allocation="1"}', values: 0x20}
      - {series: 'capsule_allocation_lost{tenant="t",allocation="2"}', values: 1x20}
      - {series: 'capsule_allocation_capsules_total{tenant="t",outcome="executed"}', values: 0+60000x20}
      - {series: 'capsule_allocation_capsules_total{tenant="u",outcome="throttled"}', values: 0+60000x20}
    promql_expr_test:
      - expr: count by (alertname, instance, cell, switch, allocation, tenant, kind, node) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="CapsuleAllocatorDown",instance="b"}', value: 1}
          - {labels: '{alertname="CapsuleCellWithoutLeader",cell="1"}', value: 1}
          - {labels: '{alertname="CapsuleCellHalted",cell="2"}', value: 1}
          - {labels: '{alertname="CapsuleFrequentElections",cell="3"}', value: 1}
          - {labels: '{alertname="CapsuleSwitchDown",switch="2"}', value: 1}
          - {labels: '{alertname="CapsuleAllocationWithoutMemory",allocation="2",tenant="t"}', value: 1}
          - {labels: '{alertname="CapsuleMemoryNearlyFull"}', value: 1}
          - {labels: '{alertname="CapsuleTenantThrottled",tenant="u"}', value: 1}
          - {labels: '{alertname="CapsuleFault",kind="drain_blocked"}', value: 1}
          - {labels: '{alertname="CapsuleFault",kind="switch_address_changed"}', value: 1}
          - {labels: '{alertname="CapsuleCertificateExpiring",node="switch:1"}', value: 1}
