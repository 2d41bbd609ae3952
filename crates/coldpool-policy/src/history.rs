//! The two bytes of history of a page, and the backoff that follows from them.

use std::time::Duration;

const TIME_BITS: u32 = 13;
const LEVEL_SHIFT: u32 = 14;
const VICTIM_FLAG: u16 = 1 << TIME_BITS;
const TIME_MASK: u16 = (1 << TIME_BITS) - 1;
const TICKS_PER_THRESHOLD: u16 = 8;
pub const MAX_LEVEL: u16 = 3;
/// The backoff of each level above 0, in break-even times of at least one threshold.
const BACKOFF_FACTORS: [f64; MAX_LEVEL as usize] = [0.5, 2.0, 8.0];
/// Pages that have been in use must be idle for at least this many thresholds, so that frequent jobs keep theirs.
const MIN_LONG_PROBE_THRESHOLDS: u32 = 4;
/// A return within this many thresholds is early however cheap it is. It exceeds the above, because a job's own refaults
/// delay its later pages.
const MIN_EARLY_RETURN_THRESHOLDS: u32 = 6;

/// A stored copy of a page in RAM is worth its memory for this many thresholds.
const MAX_COPY_THRESHOLDS: u16 = 2;

/// A level, which counts how often in a row staging the page has not paid off, and the tick at which the page was last
/// staged or mapped. Zeroed memory is a valid history.
#[derive(Clone, Copy)]
pub struct PageHistory(pub u16);

impl PageHistory {
    pub fn get_level(self) -> u16 {
        self.0 >> LEVEL_SHIFT
    }

    pub fn with_level(self, level: u16) -> Self {
        Self(level.min(MAX_LEVEL) << LEVEL_SHIFT | self.0 & (VICTIM_FLAG | TIME_MASK))
    }

    pub fn with_tick(self, tick: Tick) -> Self {
        Self(self.0 & !(VICTIM_FLAG | TIME_MASK) | tick.0)
    }

    /// Records that a shortage takes the page at `tick`. [`Self::with_tick`] clears that mark.
    pub fn as_victim(self, tick: Tick) -> Self {
        Self(self.with_tick(tick).0 | VICTIM_FLAG)
    }

    /// Whether a shortage took the page within about a quarter of the threshold.
    pub fn is_recent_victim(self, tick: Tick) -> bool {
        self.0 & VICTIM_FLAG != 0 && self.get_age(tick) <= TICKS_PER_THRESHOLD / 4
    }

    fn get_age(self, tick: Tick) -> u16 {
        tick.0.wrapping_sub(self.0) & TIME_MASK
    }
}

/// A time in eighths of the idle threshold. It wraps after 1,024 thresholds, which can make an old page look young
/// and so costs it one needless backoff.
#[derive(Clone, Copy)]
pub struct Tick(u16);

impl Tick {
    /// Half of the time after which ticks wrap.
    pub fn get_distant_past(self) -> Self {
        Self(self.0 ^ 1 << (TIME_BITS - 1))
    }
}

/// The periods that follow from an idle threshold and a break-even time.
#[derive(Clone, Copy)]
pub struct Periods {
    pub threshold: Duration,
    /// How long a probe lasts that ignores the backoffs of pages in use.
    pub long_probe: Duration,
    /// A page that returns sooner after its staging was not worth evicting.
    early_return_ticks: u16,
    /// How long a page of each level stays resident before it is staged again.
    backoff_ticks: [u16; MAX_LEVEL as usize + 1],
}

impl Periods {
    #[expect(clippy::cast_possible_truncation, reason = "the longest period is 512 thresholds")]
    pub fn new(threshold: Duration, break_even_time: Duration) -> Self {
        let count_ticks =
            |period: Duration| (period.div_duration_f64(threshold) * f64::from(TICKS_PER_THRESHOLD)) as u16;
        let [first, second, third] =
            BACKOFF_FACTORS.map(|factor| count_ticks(break_even_time.max(threshold).mul_f64(factor)));
        let early_return = break_even_time.max(MIN_EARLY_RETURN_THRESHOLDS * threshold);
        let backoff_ticks = [TICKS_PER_THRESHOLD / 4, first, second, third];
        let long_probe = break_even_time.max(MIN_LONG_PROBE_THRESHOLDS * threshold);
        Self { threshold, long_probe, early_return_ticks: count_ticks(early_return), backoff_ticks }
    }

    #[expect(clippy::cast_possible_truncation, reason = "a tick wraps")]
    pub fn get_tick(&self, now: Duration) -> Tick {
        Tick(
            (now.as_nanos() * u128::from(TICKS_PER_THRESHOLD) / self.threshold.as_nanos()) as u16 & TIME_MASK,
        )
    }

    pub fn convert_ticks(&self, tick_count: u16) -> Duration {
        self.threshold * tick_count.into() / TICKS_PER_THRESHOLD.into()
    }

    /// The ticks until a resident page should be staged again.
    pub fn count_backoff_ticks(&self, history: PageHistory, tick: Tick) -> u16 {
        self.backoff_ticks[usize::from(history.get_level())].saturating_sub(history.get_age(tick))
    }

    /// Whether a resident page is staged again so long after its return that its stored copy only costs memory.
    pub fn is_copy_expired(&self, history: PageHistory, tick: Tick) -> bool {
        let resident_ticks = self.backoff_ticks[usize::from(history.get_level())].max(history.get_age(tick));
        resident_ticks >= MAX_COPY_THRESHOLDS * TICKS_PER_THRESHOLD
    }

    pub fn is_early_return(&self, history: PageHistory, tick: Tick) -> bool {
        history.get_age(tick) < self.early_return_ticks
    }
}
