//! Explores every interleaving of the two halves of the budget: the service's `Budget` and the client's
//! `AllowanceController`, both as they ship. Only the sockets, the ledger, the disk and the guest are modelled.
//!
//! A paused process is one that takes no step while the service's timeouts expire. A connection that ends loses
//! whatever its peer has not read. The first VM is isolated and owns its segments. The second shares them, and has
//! no capabilities. `tools/check-planted-bugs` shows that bugs in either half fail this test.

use std::collections::VecDeque;
use std::time::Duration;

use coldpool_client::allowance::{AllowanceController, ReclaimKind, SpillStatus};
use coldpool_protocol::ServiceMessage;
use coldpool_protocol::footprint::Footprint;
use coldpool_segment::{DomainId, PAGE_SIZE};
use coldpool_service::core::budget::{Budget, Limits, Resource, Usage};
use coldpool_service::core::{ClientKey, Outbox, Output};
use stateright::{Checker, HasDiscoveries, Model, Property};

const MIB: usize = 1 << 20;
const REGION_BYTES: usize = 16 * MIB;
/// Holds one VM whole, but not two.
const BUDGET_BYTES: usize = 35 * MIB;
const SEGMENT_RESERVATION_BYTES: usize = 2 * MIB;
const SEGMENT_BYTES: usize = MIB;
const DOMAIN: DomainId = DomainId(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Request {
    Hello { allowance_bytes: usize },
    Report { usage: Usage, returned_bytes: usize, answers_reclaim: bool },
    Admit(Usage),
    Publish,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Answer {
    Grant(usize),
    Reclaim(usize, ReclaimKind),
    Admission(bool),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Vm {
    allowance: AllowanceController,
    footprint: Footprint,
    is_connected: bool,
    requests: VecDeque<Request>,
    answers: VecDeque<Answer>,
    /// Its allowance in the ledger.
    recorded_bytes: usize,
}

/// How many more times each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Bounds {
    crash_count: u8,
    disconnection_count: u8,
    timeout_count: u8,
    admission_count: u8,
    touch_count: u8,
    publication_count: u8,
    output_reservation_count: u8,
    full_disk_count: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Host {
    budget: Budget,
    vms: [Vm; 2],
    segment_bytes: usize,
    bounds: Bounds,
    has_protocol_violation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The service dies and is restarted. What it has sent can still be read.
    Crash,
    Timeout,
    HandleRequest(usize),
    HandleAnswer(usize),
    Disconnect(usize),
    Connect(usize),
    Admit(usize),
    /// The guest touches all of its memory.
    Touch(usize),
    Publish(usize),
    /// Compaction grants the first VM the allowance for a new segment, and the round ends before it is returned.
    ReserveOutput,
    FillDisk(usize),
}

struct BudgetModel {
    bounds: Bounds,
}

fn start_budget(recorded_sizes: [usize; 2], segment_bytes: usize) -> Budget {
    let mut budget = Budget::default();
    budget.set_limits(Limits {
        budget_bytes: BUDGET_BYTES,
        reserve_bytes: SEGMENT_BYTES,
        can_spill: true,
        max_guest_bytes: usize::MAX,
        ..Limits::default()
    });
    budget.set_quota(DOMAIN, None, [].into_iter());
    budget.set_spill_space(Some(isize::MAX));
    let _segments = budget.charge(DOMAIN, Resource::Segments, segment_bytes);
    (0..).zip(recorded_sizes).for_each(|(key, bytes)| budget.open_account(ClientKey(key), DOMAIN, bytes, 0));
    budget
}

impl Vm {
    fn get_usage(&self) -> Usage {
        let needs = self.allowance.get_needs(&self.footprint);
        let Footprint { region_bytes, spilled_bytes, .. } = self.footprint;
        Usage {
            region_bytes,
            spilled_bytes,
            is_under_pressure: spilled_bytes > 0,
            ..Usage::default().with_needs(needs)
        }
    }

    fn send_report(&mut self) {
        let (returned_bytes, answers_reclaim) = self.allowance.take_report();
        self.requests.push_back(Request::Report { usage: self.get_usage(), returned_bytes, answers_reclaim });
    }

    fn resize_spill_file(&mut self) {
        self.allowance.set_reserved_spill_bytes(self.allowance.get_spill_target(&self.footprint));
    }

    fn spill_pages(&mut self, bytes: usize) {
        let bytes = bytes.min(self.footprint.charged_bytes);
        self.footprint.charged_bytes -= bytes;
        self.footprint.spilled_bytes += bytes;
        self.footprint.spill_slot_count = self.footprint.spilled_bytes.div_ceil(PAGE_SIZE);
    }

    fn handle_answer(&mut self, answer: Answer) {
        match answer {
            Answer::Grant(bytes) => {
                self.allowance.add_grant(bytes);
                return self.resize_spill_file();
            }
            Answer::Reclaim(bytes, kind) => {
                self.allowance.begin_reclaim(bytes, kind);
                self.resize_spill_file();
                if kind == ReclaimKind::InUse {
                    self.spill_pages(self.allowance.get_reclaim_shortfall(&self.footprint));
                }
                self.allowance.advance_reclaim(&self.footprint, 0);
                self.allowance.finish_reclaim();
            }
            Answer::Admission(is_admitted) => {
                self.allowance.mark_admitted();
                self.resize_spill_file();
                if is_admitted
                    && self.allowance.has_pending_region()
                    && self.allowance.is_covered(&self.footprint)
                {
                    self.footprint.region_bytes = REGION_BYTES;
                }
                self.allowance.end_admission();
            }
        }
        self.send_report();
    }
}

impl BudgetModel {
    fn handle_request(&self, host: &mut Host, index: usize) {
        let (key, now, mut outbox, budget) =
            (ClientKey(index as u64), Duration::ZERO, Outbox::default(), &mut host.budget);
        match host.vms[index].requests.pop_front() {
            None => {}
            Some(Request::Hello { allowance_bytes }) => {
                budget.raise_claim_limit(key, 1 << 40);
                budget.begin_session(key, allowance_bytes, index == 0, index == 0);
                outbox.changed_records.insert(key);
            }
            Some(Request::Report { usage, returned_bytes, answers_reclaim }) => {
                let result =
                    budget.apply_report(key, usage, returned_bytes, answers_reclaim, now, &mut outbox);
                host.has_protocol_violation |= result.is_err();
            }
            Some(Request::Admit(Usage {
                minimum_bytes,
                used_bytes,
                demand_bytes,
                is_under_pressure,
                ..
            })) => {
                let needs = coldpool_protocol::MemoryNeeds {
                    minimum_bytes,
                    used_bytes,
                    demand_bytes,
                    is_under_pressure,
                };
                budget.request_admission(key, needs, &[], now, &mut outbox);
            }
            Some(Request::Publish) => {
                host.has_protocol_violation |=
                    budget.begin_segment_reservation(key, SEGMENT_RESERVATION_BYTES).is_err();
                let _segment = budget.charge(DOMAIN, Resource::Segments, SEGMENT_BYTES);
                budget.end_segment_reservation(
                    key,
                    SEGMENT_RESERVATION_BYTES,
                    SEGMENT_RESERVATION_BYTES - SEGMENT_BYTES,
                    &mut outbox,
                );
                host.segment_bytes += SEGMENT_BYTES;
            }
        }
        self.rebalance(host, outbox);
    }

    fn rebalance(&self, host: &mut Host, mut outbox: Outbox) {
        assert!(!host.budget.rebalance(Duration::ZERO, 100, &mut outbox), "the rebalancing does not end");
        for key in outbox.changed_records {
            host.vms[usize::try_from(key.0).unwrap()].recorded_bytes = host.budget.get_allowance_bytes(key);
        }
        for output in outbox.outputs {
            let Output::Message(key, message, _) = output else { continue };
            host.vms[usize::try_from(key.0).unwrap()].answers.push_back(match message {
                ServiceMessage::Grant { bytes } => Answer::Grant(bytes),
                ServiceMessage::Reclaim { bytes, may_spill: false } => {
                    Answer::Reclaim(bytes, ReclaimKind::Unused)
                }
                ServiceMessage::Reclaim { bytes, may_spill: true } => {
                    Answer::Reclaim(bytes, ReclaimKind::InUse)
                }
                ServiceMessage::ReclaimByCompression { bytes } => {
                    Answer::Reclaim(bytes, ReclaimKind::ByCompression)
                }
                ServiceMessage::Admitted => Answer::Admission(true),
                ServiceMessage::AdmissionRefused(_) => Answer::Admission(false),
                message => panic!("the model does not handle {message:?}"),
            });
        }
    }

    fn apply_step(&self, host: &mut Host, step: Step) -> Option<()> {
        let consume = |count: &mut u8| count.checked_sub(1).map(|rest| *count = rest);
        let Host { vms, bounds, budget, .. } = host;
        match step {
            Step::Crash => {
                consume(&mut bounds.crash_count)?;
                *budget = start_budget(vms.each_ref().map(|vm| vm.recorded_bytes), host.segment_bytes);
                vms.iter_mut().for_each(|vm| vm.is_connected = false);
            }
            Step::Timeout => {
                budget.get_deadline().and_then(|_| consume(&mut bounds.timeout_count))?;
                let mut outbox = Outbox::default();
                budget.rebalance(Duration::from_secs(3600), 0, &mut outbox);
                self.rebalance(host, outbox);
            }
            Step::HandleRequest(index) if vms[index].is_connected && !vms[index].requests.is_empty() => {
                self.handle_request(host, index)
            }
            Step::HandleAnswer(index) => {
                let answer = vms[index].answers.pop_front()?;
                vms[index].handle_answer(answer);
            }
            Step::Disconnect(index) if vms[index].is_connected => {
                consume(&mut bounds.disconnection_count)?;
                vms[index].is_connected = false;
                budget.end_session(ClientKey(index as u64));
                self.rebalance(host, Outbox::default());
            }
            Step::Connect(index) if !vms[index].is_connected => {
                let vm = &mut vms[index];

                vm.answers.clear();
                vm.allowance.reset_connection();
                vm.allowance.end_admission();
                vm.requests.push_back(Request::Hello { allowance_bytes: vm.allowance.get_bytes() });
                vm.is_connected = true;
                vm.send_report();
            }
            Step::Admit(index)
                if vms[index].footprint.region_bytes == 0 && !vms[index].allowance.has_pending_region() =>
            {
                consume(&mut bounds.admission_count)?;
                let vm = &mut vms[index];
                vm.allowance.begin_admission(REGION_BYTES, 0);
                vm.requests.push_back(Request::Admit(vm.get_usage()));
            }
            Step::Touch(index)
                if vms[index].footprint.region_bytes > 0 && vms[index].footprint.charged_bytes == 0 =>
            {
                consume(&mut bounds.touch_count)?;
                let vm = &mut vms[index];
                vm.footprint.charged_bytes = REGION_BYTES;
                vm.spill_pages(vm.footprint.get_used_bytes().saturating_sub(vm.allowance.get_bytes()));
                vm.send_report();
            }
            Step::ReserveOutput => {
                consume(&mut bounds.output_reservation_count)?;
                let mut outbox = Outbox::default();
                let reservation = budget
                    .begin_output_reservation(ClientKey(0), SEGMENT_BYTES, SEGMENT_BYTES, &mut outbox)
                    .filter(|reservation| reservation.get_amount() > 0)?;
                budget.end_output_reservation(reservation);
                self.rebalance(host, outbox);
            }
            Step::Publish(0) => {
                consume(&mut bounds.publication_count)?;
                let vm = &mut vms[0];
                vm.footprint.charged_bytes = vm.footprint.charged_bytes.checked_sub(2 * SEGMENT_BYTES)?;
                vm.allowance.can_own_segment(&vm.footprint, SEGMENT_BYTES, 0).then_some(())?;
                vm.footprint.owned_segment_bytes =
                    vm.footprint.owned_segment_bytes.map(|bytes| bytes + SEGMENT_BYTES);
                vm.send_report();
            }
            Step::Publish(index) if vms[index].footprint.region_bytes > 0 => {
                consume(&mut bounds.publication_count)?;
                let vm = &mut vms[index];
                vm.allowance.expect_segment(SEGMENT_RESERVATION_BYTES);
                vm.resize_spill_file();
                vm.allowance.reserve_segment(&vm.footprint, SEGMENT_RESERVATION_BYTES).then_some(())?;
                vm.allowance.expect_segment(0);
                vm.requests.push_back(Request::Publish);
            }
            Step::FillDisk(index) => {
                consume(&mut bounds.full_disk_count)?;
                vms[index].allowance.set_spill_status(SpillStatus::Full);
            }
            _ => return None,
        }
        // What a client sends on a connection that has ended makes no difference.
        host.vms.iter_mut().filter(|vm| !vm.is_connected).for_each(|vm| vm.requests.clear());
        Some(())
    }
}

impl Host {
    fn get_grant_bytes(vm: &Vm) -> usize {
        vm.answers.iter().map(|answer| if let Answer::Grant(bytes) = answer { *bytes } else { 0 }).sum()
    }

    /// What the clients could use if each read its grants and woke up with the service dead.
    fn get_reachable_bytes(&self) -> usize {
        let vm_bytes: usize =
            self.vms.iter().map(|vm| vm.allowance.get_bytes() + Self::get_grant_bytes(vm)).sum();
        vm_bytes + self.segment_bytes + self.budget.get_service_bytes()
    }
}

impl Model for BudgetModel {
    type State = Host;
    type Action = Step;

    /// The first VM is admitted, and the second has connected.
    fn init_states(&self) -> Vec<Host> {
        let mut vm = Vm::default();
        vm.allowance.set_spill_status(SpillStatus::Usable);
        let bounds = Bounds { admission_count: self.bounds.admission_count + 1, ..self.bounds };
        let mut host = Host {
            budget: start_budget([0, 0], 0),
            vms: [Vm { footprint: Footprint::new(0, true), ..vm.clone() }, vm],
            segment_bytes: 0,
            bounds,
            has_protocol_violation: false,
        };
        [Step::Connect(0), Step::Connect(1), Step::Admit(0)]
            .into_iter()
            .for_each(|step| self.apply_step(&mut host, step).unwrap());
        let steps = [0, 1].map(|index| [Step::HandleRequest(index), Step::HandleAnswer(index)]).concat();
        while steps.iter().any(|step| self.apply_step(&mut host, *step).is_some()) {}
        assert_eq!(host.vms[0].footprint.region_bytes, REGION_BYTES);
        vec![host]
    }

    fn actions(&self, _: &Host, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Crash, Timeout, ReserveOutput]);
        for create_step in [HandleRequest, HandleAnswer, Disconnect, Connect, Admit, Touch, Publish, FillDisk]
        {
            steps.extend([0, 1].map(create_step));
        }
    }

    fn next_state(&self, host: &Host, step: Step) -> Option<Host> {
        let mut host = host.clone();
        self.apply_step(&mut host, step).map(|()| host)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the budget holds", |_, host: &Host| host.get_reachable_bytes() <= BUDGET_BYTES),
            Property::always("every VM is covered and within its allowance", |_, host: &Host| {
                host.vms.iter().filter(|vm| vm.footprint.region_bytes > 0).all(|vm| {
                    vm.allowance.is_covered(&vm.footprint)
                        && vm.footprint.spilled_bytes <= vm.allowance.get_usable_spill_bytes()
                        && vm.footprint.get_used_bytes() <= vm.allowance.get_bytes() + MIB
                })
            }),
            Property::always("the ledger covers every allowance", |_, host: &Host| {
                host.vms
                    .iter()
                    .all(|vm| vm.allowance.get_bytes() + Host::get_grant_bytes(vm) <= vm.recorded_bytes)
            }),
            Property::always("no client violates the protocol", |_, host: &Host| {
                !host.has_protocol_violation
            }),
            Property::sometimes("both VMs run after every permitted event", |_, host: &Host| {
                host.bounds == Bounds::default() && host.vms.iter().all(|vm| vm.footprint.region_bytes > 0)
            }),
        ]
    }
}

/// The second VM asks for admission, and one guest touches all of its memory.
const WORKLOAD: Bounds = Bounds {
    crash_count: 0,
    disconnection_count: 0,
    timeout_count: 0,
    admission_count: 1,
    touch_count: 1,
    publication_count: 0,
    output_reservation_count: 0,
    full_disk_count: 0,
};

fn assert_properties(bounds: Bounds) {
    let checker = BudgetModel { bounds }
        .checker()
        .threads(2)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!("{bounds:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn budget_holds_through_a_crash_and_a_pause() {
    assert_properties(Bounds { crash_count: 1, timeout_count: 1, ..WORKLOAD });
}

#[test]
fn budget_holds_through_lost_messages_and_a_pause() {
    assert_properties(Bounds { disconnection_count: 1, timeout_count: 1, ..WORKLOAD });
}

#[test]
fn budget_holds_through_a_crash_lost_messages_and_a_pause_during_an_admission() {
    assert_properties(Bounds {
        crash_count: 1,
        disconnection_count: 1,
        timeout_count: 1,
        touch_count: 0,
        ..WORKLOAD
    });
}

#[test]
fn budget_holds_through_a_crash_during_a_publication() {
    assert_properties(Bounds { crash_count: 1, publication_count: 1, ..WORKLOAD });
}

#[test]
fn budget_holds_through_a_crash_between_reservations() {
    assert_properties(Bounds { crash_count: 1, output_reservation_count: 2, ..WORKLOAD });
}

#[test]
fn budget_holds_when_the_disk_fills() {
    assert_properties(Bounds { full_disk_count: 1, publication_count: 1, timeout_count: 1, ..WORKLOAD });
}

/// The ledger is lost, and a paused VM that may hold the rest of the budget is charged by an estimate.
#[test]
fn reservations_do_not_accumulate_beside_an_unknown_client() {
    let (mut budget, client, mut outbox) = (start_budget([8 * MIB, 0], 0), ClientKey(0), Outbox::default());
    let _estimate = budget.charge(DOMAIN, Resource::UnknownClients, BUDGET_BYTES);
    budget.raise_claim_limit(client, 1 << 40);
    budget.begin_session(client, 8 * MIB, true, true);
    for _ in 0..4 {
        let usage = Usage {
            used_bytes: budget.get_allowance_bytes(client),
            demand_bytes: REGION_BYTES,
            ..Usage::default()
        };
        budget.apply_report(client, usage, 0, false, Duration::ZERO, &mut outbox).unwrap();
        let reservation = budget.begin_output_reservation(client, SEGMENT_BYTES, SEGMENT_BYTES, &mut outbox);
        reservation.into_iter().for_each(|loan| budget.end_output_reservation(loan));
        budget.rebalance(Duration::ZERO, 100, &mut outbox);
    }
    assert_eq!(budget.get_allowance_bytes(client), 8 * MIB);
}
