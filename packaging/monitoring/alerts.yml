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

      - alert: ColdpoolSpillDiskFailed
        expr: coldpool_host_spill_failed == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The spill directory on {{ $labels.instance }} is unusable.
          description: "`coldpool doctor` shows the cause. Until it is repaired, the host admits no VM that would need the disk."

      - alert: ColdpoolVmWaitsForMemory
        expr: coldpool_host_waiting_vms > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} VMs on {{ $labels.instance }} wait for memory."
          description: "`coldpool status` names them and the cause. Repair the spill disk, raise the budget, or stop another VM."

      - alert: ColdpoolOverBudget
        expr: coldpool_host_used_bytes > coldpool_host_budget_bytes
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The VMs on {{ $labels.instance }} use more RAM than the budget.
          description: Unpooled memory has grown, or the budget was lowered. Migrate VMs away.

      - alert: ColdpoolDown
        expr: up{job="coldpool"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The coldpool service on {{ $labels.instance }} does not answer.
          description: VMs keep running, but they cannot evict pages or get a larger allowance.

      - alert: ColdpoolBudgetNearlyFull
        expr: coldpool_host_available_bytes / coldpool_host_budget_bytes < 0.05
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its budget available."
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

      - alert: ColdpoolVmStalled
        expr: rate(coldpool_vm_stall_seconds_total[5m]) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: VM {{ $labels.vm }} on {{ $labels.instance }} waits for faults {{ $value | humanizePercentage }} of the time.
          description: Raise its idle threshold or its resident minimum with `coldpool set`.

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
