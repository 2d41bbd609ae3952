//! One client's allowance, and the claims that follow from what it reports.

use coldpool_protocol::MemoryNeeds;
use coldpool_protocol::footprint::{Footprint, PUBLICATION_MARGIN, get_segment_limit};

use super::EXIT_HELPER_BYTES;
use super::admission::estimate_region_bytes;
use super::unpooled::UnpooledMemory;
use crate::config::MAX_BYTES;

/// Allowances move in steps of at least this size, unless a smaller one completes a claim.
pub const MIN_TRANSFER_BYTES: usize = 256 << 10;
/// The least that a growing client is expected to need next.
const MIN_GROWTH_BYTES: usize = 32 << 20;

/// The priorities of a client's claims. Each level is satisfied for all clients before the next one for any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Level {
    /// The least that the client can accept.
    Minimum,
    /// What it is about to use within its equal share. For this, clients beyond their shares are made to spill.
    Share,
    /// What it uses. For this, clients beyond their shares that use more are made to spill.
    Used,
    /// What it is about to use. For this, clients beyond their shares are made to compress.
    Imminent,
    /// What it will use if it keeps growing. For this, others give up their headroom.
    Expected,
    /// What it could ever use.
    Demand,
}

impl Level {
    pub const ALL: [Self; 6] =
        [Self::Minimum, Self::Share, Self::Used, Self::Imminent, Self::Expected, Self::Demand];
}

/// An allowance for each [`Level`], in ascending order.
pub type Claims = [usize; Level::ALL.len()];

/// The ways to take allowance back, from the cheapest to the last resort.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReclaimKind {
    Unused,
    /// Unused, but without spill space to cover it.
    Uncovered,
    /// Spilling of records that the guest does not read. They are no part of its working set, so its share does not protect them.
    IdleRecords,
    Compression,
    Spilling,
    /// Spilling of the records in segments that no allowance covers. It returns those segments instead of allowance.
    SharedRecords,
    /// Spilling of what a restore protects, while the minimums exceed the limit.
    Restored,
}

/// What the budget takes from a client's report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Usage {
    pub minimum_bytes: usize,
    pub used_bytes: usize,
    pub demand_bytes: usize,
    pub region_bytes: usize,
    pub resident_bytes: usize,
    /// The segments in its allowance, as the service knows them.
    pub owned_segment_bytes: usize,
    /// Its part of the segments that no allowance covers.
    pub shared_segment_bytes: usize,
    /// The part of that in segments that no other client holds.
    pub exclusive_segment_bytes: usize,
    /// The time for which its guest has waited since the client started.
    pub stall_microseconds: usize,
    pub has_evicted_pages: bool,
    pub spilled_bytes: usize,
    pub spill_reserved_bytes: usize,
    pub is_under_pressure: bool,
    pub is_blocked: bool,
    pub is_spill_failed: bool,
    pub has_resident_minimum: bool,
    /// It can move the records of its segments to the disk.
    pub can_spill_records: bool,
    /// A restore has made its resident memory its minimum, and it accepts [`ReclaimKind::Restored`].
    pub is_restored: bool,
}

impl Usage {
    pub fn with_needs(self, needs: MemoryNeeds) -> Self {
        let MemoryNeeds { minimum_bytes, used_bytes, demand_bytes, is_under_pressure } = needs;
        Self { minimum_bytes, used_bytes, demand_bytes, is_under_pressure, ..self }
    }

    /// Lowers every figure to what a process with `claim_limit_bytes` can truthfully report.
    pub(super) fn bound(self, claim_limit_bytes: usize) -> Self {
        let demand_bytes = self.demand_bytes.min(claim_limit_bytes);
        Self {
            minimum_bytes: self.minimum_bytes.min(demand_bytes),
            used_bytes: self.used_bytes.min(demand_bytes),
            demand_bytes,
            region_bytes: self.region_bytes.min(demand_bytes),
            spilled_bytes: self.spilled_bytes.min(demand_bytes),
            spill_reserved_bytes: self.spill_reserved_bytes.min(2 * demand_bytes),
            ..self
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reclaim {
    pub kind: ReclaimKind,
    pub bytes: usize,
    pub returned_bytes: usize,
    /// The client is planned around until it answers.
    pub is_overdue: bool,
    /// It has been overdue for so long that admission no longer counts on it.
    pub is_stalled: bool,
}

/// State that ends with the connection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Session {
    pub owns_segments: bool,
    /// `None` until the first report or admission.
    pub usage: Option<Usage>,
    /// Its resident memory fell when it last changed.
    pub is_shrinking: bool,
    pub reclaim: Option<Reclaim>,
    /// The client has just answered a reclaim of this kind with less than half of it.
    pub declined_kind: Option<ReclaimKind>,
    /// It has lately declined [`ReclaimKind::IdleRecords`].
    pub lacks_idle_records: bool,
    /// The minimum of the admission in progress.
    pub requested_minimum_bytes: Option<usize>,
    /// How often the timeout of that admission may still restart, and what was missing when it last began.
    pub admission_extension_count: usize,
    pub admission_shortfall_bytes: usize,
    /// Allowance that is reserved for the outputs of compaction rounds, and the part of it that they have granted.
    pub output_reservation_bytes: usize,
    pub output_grant_bytes: usize,
    /// Its reclaims have returned nothing for so long that its own pressure no longer explains it.
    pub has_progress_timed_out: bool,
    /// If it is blocked, it precedes the other blocked clients.
    pub has_turn: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Account {
    /// Never below the client's own figure.
    pub allowance_bytes: usize,
    /// Allowance that the client gave up for a publication in progress, and will mostly get back.
    pub segment_reservation_bytes: usize,
    pub unpooled: UnpooledMemory,
    /// Bound on every byte count that the client reports.
    pub claim_limit_bytes: usize,
    /// What admission has confirmed. A higher minimum or size that the client merely reports binds nobody.
    pub admitted_minimum_bytes: usize,
    /// `None` if an earlier service admitted the client, and it has yet to report its size.
    pub admitted_region_bytes: Option<usize>,
    /// The guest size of the last refused request, as far as its quota has room. A hotplug stays pooled all the same.
    pub refused_region_bytes: usize,
    /// The largest guest size that any service has admitted.
    pub peak_region_bytes: usize,
    /// Its guest size when it was last connected, or zero if that is unknown.
    pub last_region_bytes: usize,
    /// The same for its reservation on the spill disk.
    pub last_spill_reserved_bytes: usize,
    /// What [`ReclaimKind::Restored`] has taken, as far as it is still on the disk and the client still restored.
    pub displaced_bytes: usize,
    /// Its demand when the operator asked for its restore, or zero. Up to that, its minimum may displace others.
    pub restore_limit_bytes: usize,
    /// The RAM of its whole process at the last measurement.
    pub process_resident_bytes: usize,
    /// The stall that it has reported, with an exponential decay.
    pub recent_stall_microseconds: usize,
    pub has_exit_helper: bool,
    pub session: Option<Session>,
}

impl Account {
    pub fn get_held_bytes(&self) -> usize {
        self.allowance_bytes + self.segment_reservation_bytes
    }

    pub fn get_usage(&self) -> Option<(&Session, Usage)> {
        self.session.as_ref().and_then(|session| Some((session, session.usage?)))
    }

    /// The size of its guest, as far as that was admitted.
    pub fn get_region_bytes(&self) -> usize {
        let Some((session, usage)) = self.get_usage() else { return self.last_region_bytes };
        estimate_region_bytes(usage.demand_bytes, session.owns_segments)
            .min(self.admitted_region_bytes.unwrap_or(0))
    }

    pub fn get_spill_reserved_bytes(&self) -> usize {
        self.get_usage().map_or(self.last_spill_reserved_bytes, |(_, usage)| usage.spill_reserved_bytes)
    }

    /// Admitted memory that has left the pool and may return, as after a postcopy migration.
    pub fn get_released_bytes(&self) -> usize {
        self.peak_region_bytes.saturating_sub(self.get_region_bytes()).min(self.unpooled.recent_bytes)
    }

    /// The size up to which an admission is no growth.
    pub fn get_guest_bytes(&self) -> usize {
        self.get_region_bytes() + self.get_released_bytes()
    }

    /// The helper counts only beside memory that a limit has let in, so that mere connections take none from other VMs.
    pub fn get_exit_helper_bytes(&self) -> usize {
        let has_memory = self.get_guest_bytes() > 0 || self.unpooled.funded_bytes >= EXIT_HELPER_BYTES;
        if self.has_exit_helper && has_memory { EXIT_HELPER_BYTES } else { 0 }
    }

    /// The minimum that admission has confirmed, or that follows from the client's size and segments. Whatever it
    /// holds beyond that counts as its share of the memory, even if it will not give it back.
    pub fn get_confirmed_minimum_bytes(&self) -> usize {
        self.admitted_minimum_bytes.max(self.get_spilling_minimum_bytes())
    }

    /// The minimum of a client of this size, with these segments and unlimited spill space.
    pub fn get_spilling_minimum_bytes(&self) -> usize {
        let Some((session, usage)) = self.get_usage() else { return 0 };
        let footprint = Footprint::new(self.get_region_bytes(), session.owns_segments);
        let segment_bytes = Some(usage.owned_segment_bytes).filter(|bytes| *bytes <= self.get_held_bytes());
        footprint.get_needs(MAX_BYTES).minimum_bytes + segment_bytes.unwrap_or(0)
    }

    /// Whether a lack of spill space determines its minimum, so that one more segment does not raise it.
    pub fn has_fixed_minimum(&self) -> bool {
        self.get_usage().is_some_and(|(session, usage)| {
            let next_minimum_bytes =
                self.get_spilling_minimum_bytes() + get_segment_limit(usage.region_bytes);
            usage.minimum_bytes == usage.demand_bytes
                || session.owns_segments
                    && !usage.has_resident_minimum
                    && usage.minimum_bytes > next_minimum_bytes
        })
    }

    /// Whether its faults wait for a grant, and the kernel bears out the memory that it claims to use.
    pub fn is_blocked(&self) -> bool {
        self.get_usage().is_some_and(|(_, usage)| {
            usage.is_blocked
                && usage.used_bytes.saturating_sub(self.get_confirmed_minimum_bytes() + MIN_GROWTH_BYTES)
                    <= self.process_resident_bytes
        })
    }

    /// Whether other clients fall to their minimums for it. One that cannot spill at all needs no turn.
    pub fn has_priority(&self) -> bool {
        self.is_blocked()
            && self
                .get_usage()
                .is_some_and(|(session, usage)| session.has_turn || usage.minimum_bytes == usage.demand_bytes)
    }

    /// The reported minimum, as far as the client holds it or admission has confirmed it.
    pub fn get_minimum_bytes(&self) -> usize {
        let Some((session, usage)) = self.get_usage() else { return 0 };
        usage
            .minimum_bytes
            .min(self.admitted_minimum_bytes.max(self.get_held_bytes()))
            .max(session.requested_minimum_bytes.unwrap_or(0))
    }

    /// What no reclaim can take within the time of an admission. A client that is briefly slow, or has turned out to
    /// use its allowance, can still spill.
    pub fn get_unreclaimable_bytes(&self) -> usize {
        let is_reclaimable = self.get_usage().is_some_and(|(session, usage)| {
            !usage.is_spill_failed
                && session.declined_kind != Some(ReclaimKind::Spilling)
                && session.reclaim.is_none_or(|reclaim| !reclaim.is_stalled)
        });
        if is_reclaimable { self.get_minimum_bytes() } else { self.compute_claims()[Level::Minimum as usize] }
    }

    /// The claims of a client without a share, whose [`Level::Share`] equals its minimum.
    pub fn compute_claims(&self) -> Claims {
        let held_bytes = self.get_held_bytes();
        let Some((session, usage)) = self.get_usage() else { return Level::ALL.map(|_| held_bytes) };
        let is_overdue = session.reclaim.is_some_and(|reclaim| reclaim.is_overdue);
        let is_unreclaimable = is_overdue
            || usage.is_spill_failed
            || session.declined_kind.is_some_and(|kind| kind != ReclaimKind::Compression);
        let minimum_bytes = self.get_minimum_bytes();
        let minimum_bytes = match (is_unreclaimable, session.requested_minimum_bytes) {
            (true, Some(_)) => minimum_bytes.max(held_bytes),
            (true, None) => held_bytes,
            (false, _) => minimum_bytes,
        };

        let growth_bytes = (usage.used_bytes / 2).max(MIN_GROWTH_BYTES);
        let is_growing = usage.is_under_pressure || usage.is_blocked;
        let has_spilled = usage.spilled_bytes > 0;
        // The buffers of a request put a client without headroom under pressure. Headroom for its growth would come from
        // the other clients of a storm, whose next requests would claim it back.
        let is_evicting = session.is_shrinking && !usage.is_blocked && !has_spilled;
        // A client brings spilled pages back through its request buffer.
        let return_bytes =
            Footprint::new(usage.region_bytes, false).get_buffer_limit() + 2 * PUBLICATION_MARGIN;
        let select = |condition: bool, bytes: usize| if condition { bytes } else { 0 };
        let extra_bytes = [
            select(is_growing && has_spilled || usage.is_blocked, growth_bytes / 8),
            select(is_growing, growth_bytes / 8)
                .max(select(has_spilled && !usage.can_spill_records, return_bytes)),
            // Records went to the disk because they were cold, so nothing in use makes room for their return.
            select(is_growing && !is_overdue && !is_evicting, growth_bytes)
                .max(select(has_spilled, return_bytes)),
            select(!is_overdue, usage.demand_bytes),
        ];
        // A client without spill space reports its whole size as its minimum, but can run with less.
        // Below its resident floor and its segments it must spill records, so that much counts as in use.
        let segment_floor_bytes = select(usage.can_spill_records, self.get_spilling_minimum_bytes());
        let floor_bytes = select(
            !usage.is_spill_failed,
            usage.minimum_bytes.max(segment_floor_bytes).min(usage.demand_bytes),
        );
        // An unconfirmed minimum that is not in use takes only headroom.
        let urgent_floor_bytes = floor_bytes.min(self.get_confirmed_minimum_bytes());
        let floor_sizes = [urgent_floor_bytes, urgent_floor_bytes, floor_bytes, floor_bytes];
        let mut claims = Level::ALL.map(|_| minimum_bytes);
        for (index, bytes) in extra_bytes.into_iter().enumerate() {
            let bytes = (usage.used_bytes + bytes).clamp(floor_sizes[index], usage.demand_bytes);
            claims[index + 2] = claims[index + 1].max(bytes + session.output_reservation_bytes);
        }
        claims
    }
}
