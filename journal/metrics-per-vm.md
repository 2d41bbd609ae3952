# Metrics per VM

Release 0.1.0 exported 18 series for each VM. With 300 VMs on each of 2,400 hosts, that is 13 million series, and the `pid` label
makes each of them a new one whenever a VM restarts or migrates. The one figure that a tenant feels, the time that its guest waits for
faults, was not among them. The target was under 3,000 series per host, so at most nine per VM.

| Option | Series for 300 VMs | Why not |
|---|--:|---|
| Every figure, and the stall time | 5,700 and the host's | The problem |
| Export a series only while it is not zero | Depends on the state | The count peaks when the host is in trouble, and `increase` misses a counter's first step |
| Only the VMs that stall most | Constant | A VM's series have gaps, so nothing can be summed per tenant |
| **Nine figures per VM, and `metrics_detailed` for the rest** | 2,700 and the host's | |

The counts are computed, and `three_hundred_vms_need_under_3000_series_and_every_figure_is_available_on_request` checks the last.
The nine are those that the packaged alerts and dashboard query per VM, and those that say where a VM's memory is. `object_bytes` is
`evicted_bytes` less `saved_bytes`. No metric changed its name, and the host and the domains keep every figure.
