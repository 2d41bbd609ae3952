# Prometheus alert rules. They expect the scrape job to be named coldpool.
groups:
  - name: coldpool
    rules:
      - alert: ColdpoolPagePoisoned
        expr: increase(coldpool_domain_poisoned_pages_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: A VM in domain {{ $labels.domain }} on {{ $labels.instance }} could not restore a page.
          description: The VM's standard error names the address and the cause. Restart that VM and check the host's RAM and spill disk.

      - alert: ColdpoolSpilling
        expr: coldpool_host_spilled_bytes > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanize1024 }}B of guest memory on {{ $labels.instance }} is on disk."
          description: Active guest memory exceeds the budget or a quota. Raise it, or migrate VMs away.

      - alert: ColdpoolDown
        expr: up{job="coldpool"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The coldpool service on {{ $labels.instance }} does not answer.
          description: VMs keep running, but they cannot evict pages or get a larger allowance.

      - alert: ColdpoolBudgetNearlyFull
        expr: coldpool_host_used_bytes / coldpool_host_budget_bytes > 0.95
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its budget."
          description: Place no more VMs on this host.

      - alert: ColdpoolRefusing
        expr: increase(coldpool_domain_refusals_total{reason!="eviction_off"}[10m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Domain {{ $labels.domain }} on {{ $labels.instance }} keeps getting refusals ({{ $labels.reason }}).
          description: The troubleshooting table in operations.md has the remedy for each reason.

      - alert: ColdpoolSlowFaults
        expr: histogram_quantile(0.99, rate(coldpool_host_refault_latency_seconds_bucket[5m])) > 0.002
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The p99 fault latency on {{ $labels.instance }} is {{ $value | humanizeDuration }}.
          description: Check for spilled pages, swapped segments and CPU contention.

      - alert: ColdpoolDeliveryRejected
        expr: increase(coldpool_domain_rejected_deliveries_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: A VM in domain {{ $labels.domain }} on {{ $labels.instance }} rejected a segment.
          description: No page was lost. Repeated rejections indicate faulty RAM or a defect in the service.

      - alert: ColdpoolVmDisconnected
        expr: coldpool_vm_disconnected == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: VM {{ $labels.vm }} on {{ $labels.instance }} has not reconnected since the service restarted.
          description: It stays charged at its last allowance. Check whether process {{ $labels.pid }} is stopped.

      - alert: ColdpoolVmUnpooled
        expr: coldpool_vm_unpooled_bytes > coldpool_vm_region_bytes
        for: 15m
        labels: { severity: info }
        annotations:
          summary: Most memory of VM {{ $labels.vm }} on {{ $labels.instance }} is not pooled.
          description: "`coldpool status` shows the reason."
