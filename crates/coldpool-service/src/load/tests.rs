use std::time::Duration;

use coldpool_operator::HostStatus;
use serde_json::json;

use super::LoadHistory;

const GIB: usize = 1 << 30;
const HOUR: Duration = Duration::from_hours(1);

/// A host with a usable budget of 62 GiB, in simulated time.
#[derive(Default)]
struct Host {
    history: LoadHistory,
    now: Duration,
    /// The RAM of each VM of 1 GiB, as a percentage.
    used_percentages: Vec<usize>,
    stall_share: f64,
    stall: Duration,
}

impl Host {
    fn build_status(&self) -> HostStatus {
        let build_vm = |(pid, percentage): (usize, &usize)| {
            json!({
                "name": "vm", "pid": pid, "is_connected": true, "is_drained": false, "is_command_pending": false,
                "segment_count": 0, "idle_threshold_ms": 120_000, "region_bytes": GIB, "demand_bytes": GIB,
                "used_bytes": GIB / 100 * percentage, "working_set_bytes": GIB / 200 * percentage,
                "stall_microseconds": self.stall.as_micros(),
            })
        };
        let vms: Vec<_> =
            self.used_percentages.iter().enumerate().map(build_vm).map(add_statistics).collect();
        let domain = json!({"name": "default", "is_removed": false, "segment_count": 0, "vms": vms});
        let host = json!({"budget_bytes": 64 * GIB, "admissible_bytes": 1000 * GIB, "domains": [add_statistics(domain)]});
        serde_json::from_value(add_statistics(host)).unwrap()
    }

    fn run(&mut self, duration: Duration, vm_count: usize, used_percentage: usize) {
        self.used_percentages = vec![used_percentage; vm_count];
        let (end_time, step) = (self.now + duration, Duration::from_mins(10));
        while self.now < end_time {
            self.history.add_sample(&self.build_status(), self.now);
            self.now += step;
            self.stall += step.mul_f64(self.stall_share);
        }
    }

    fn get_status(&self) -> HostStatus {
        let mut status = self.build_status();
        self.history.complete_status(&mut status, self.now);
        status
    }

    fn count_spare_vms(&self) -> Option<usize> {
        self.get_status().peak_sizing.map(|sizing| sizing.spare_guest_bytes / GIB)
    }
}

fn add_statistics(mut value: serde_json::Value) -> serde_json::Value {
    let defaults = serde_json::to_value(coldpool_protocol::ClientStatistics::default()).unwrap();
    for (key, default) in defaults.as_object().unwrap() {
        value.as_object_mut().unwrap().entry(key).or_insert(default.clone());
    }
    value
}

#[test]
fn sizing_at_night_uses_the_peak_until_it_is_a_day_old() {
    let mut host = Host::default();
    host.run(2 * HOUR, 50, 40);
    host.run(HOUR, 50, 80);
    host.run(23 * HOUR, 50, 40);
    let status = host.get_status();
    assert_eq!(host.count_spare_vms(), Some(27));
    assert_eq!(status.peak_sizing.unwrap().peak_age_seconds / 3600, 23);
    assert_eq!(status.working_set_bytes, 50 * (GIB / 200 * 40));
    assert_eq!(status.load.peak_working_set_bytes, Some(50 * (GIB / 200 * 80)));
    assert_eq!(status.domains[0].vms[7].load.peak_working_set_bytes, Some(GIB / 200 * 80));

    host.run(2 * HOUR, 50, 40);
    assert_eq!(host.count_spare_vms(), Some(105));
    assert_eq!(host.get_status().domains[0].vms[7].load.peak_working_set_bytes, Some(GIB / 200 * 40));
}

#[test]
fn new_vms_take_their_room_at_once_and_their_start_is_no_peak() {
    let mut host = Host::default();
    host.run(HOUR / 2, 50, 100);
    assert_eq!(host.count_spare_vms(), None);
    assert_eq!(host.get_status().load.peak_working_set_bytes, None);
    host.run(2 * HOUR, 50, 80);
    assert_eq!(host.count_spare_vms(), Some(27));

    host.used_percentages.extend([100; 20]);
    host.history.add_sample(&host.build_status(), host.now);
    assert_eq!(host.count_spare_vms(), Some(7));
}

#[test]
fn more_vms_at_night_do_not_replace_the_peak() {
    let mut host = Host::default();
    host.run(2 * HOUR, 40, 80);
    host.run(4 * HOUR, 70, 50);
    assert_eq!(host.count_spare_vms(), Some(7));
}

#[test]
fn few_busy_vms_do_not_size_a_host_of_many() {
    let mut host = Host::default();
    host.run(2 * HOUR, 2, 100);
    host.run(2 * HOUR, 50, 50);
    assert_eq!(host.count_spare_vms(), Some(74));
}

#[test]
fn spilled_pages_count_as_required_and_false_claims_do_not() {
    let mut host = Host::default();
    host.run(HOUR, 50, 50);
    let mut status = host.build_status();
    status.domains[0].vms.iter_mut().for_each(|vm| vm.usage.statistics.spilled_bytes = GIB / 4);
    status.domains[0].vms[0].usage.statistics.region_bytes = usize::MAX;
    host.history.add_sample(&status, host.now);
    assert_eq!(host.count_spare_vms(), Some(32));
}

#[test]
fn stall_is_shown_now_and_at_its_peak() {
    let mut host = Host::default();
    for stall_share in [0.001, 0.02, 0.005] {
        host.stall_share = stall_share;
        host.run(2 * HOUR, 3, 50);
    }
    let status = host.get_status();
    for load in [status.load, status.domains[0].vms[1].load] {
        assert!((load.stall_share - 0.005).abs() < 1e-6, "{load:?}");
        assert!((load.peak_stall_share.unwrap() - 0.02).abs() < 1e-6, "{load:?}");
    }
}
