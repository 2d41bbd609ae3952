//! Checks the five promises from outside while processes are killed, paused and restarted.
//!
//! Each `run_*` function fails with the first violation. Tests run them small, and [`FaultsCommand`] at any size.

mod checker;
mod command;
mod crash_points;
mod damage;
mod full_host;
mod host;
mod minimum_allowance;
mod monitor;
mod overcommit;
mod recorded_vm;
mod recovery;
mod reference_race;
mod restart;
mod round;
mod storm;

pub use command::FaultsCommand;
pub use crash_points::run_crash_points;
pub use damage::{LedgerDamage, SpillDamage, damage_spill_file};
pub use full_host::{FullHostSpec, run_full_host};
pub use host::{Environment, HANG_TIMEOUT, Host, check_reported_stop, create_vm_spec};
pub use minimum_allowance::run_minimum_allowance;
pub use overcommit::run_overcommit;
pub use recovery::{run_deduplication_recovery, run_ledger_recovery};
pub use reference_race::run_reference_race;
pub use restart::run_restart;
pub use round::{RoundSpec, run_round};
pub use storm::{StormSpec, run_storm};
