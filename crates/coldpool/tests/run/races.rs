//! Advised memory behaves like plain memory while it is registered, evicted, released and registered again.

use std::{env, thread};

use anyhow::{Context, Result};
use coldpool_operator::OperatorRequest;
use coldpool_protocol::VmCommand;

use crate::pool::{MIB, Pool};
use crate::program::{AS_QEMU, Program, VM_NAME};

/// Runs `races.h` once per seed, with evictions all the time. `COLDPOOL_TEST_RACE_SEEDS` sets the number of seeds.
fn race_against_twin(uses_huge_pages: bool, wrapper: &[&str]) -> Result<()> {
    let seed_count = env::var("COLDPOOL_TEST_RACE_SEEDS").map_or(Ok(16), |text| text.parse())?;
    let mut pool = Pool::start(256 * MIB)?;
    pool.idle_threshold = "10ms";
    let mut program = Program::spawn(&pool, VM_NAME, wrapper)?;
    let eviction = OperatorRequest::CommandVm { pid: program.process.get_pid(), command: VmCommand::Evict };
    for seed in 0..seed_count {
        program.execute_all(&format!("set_seed {seed}; prepare_race {}", u8::from(uses_huge_pages)))?;
        pool.evict_vm(VM_NAME, 8 * MIB)?;
        thread::scope(|scope| {
            let race = scope.spawn(|| program.execute_all("run_race"));
            while !race.is_finished() {
                // Refused while the previous command is pending, or while a fork replaces the client.
                let _ = pool.service.send_request(&eviction);
                thread::sleep(std::time::Duration::from_millis(1));
            }
            race.join().unwrap().with_context(|| format!("seed {seed}"))
        })?;
    }
    Ok(())
}

#[test]
fn racing_calls_leave_the_content_and_the_missing_pages_of_an_unpooled_twin() -> Result<()> {
    race_against_twin(false, &[])
}

#[test]
fn racing_calls_on_huge_pages_leave_the_content_of_an_unpooled_twin() -> Result<()> {
    race_against_twin(true, &[])
}

/// In QEMU, the discarding thread drops the pages itself.
#[test]
fn racing_calls_in_qemu_leave_the_content_and_the_missing_pages_of_an_unpooled_twin() -> Result<()> {
    race_against_twin(false, &AS_QEMU)
}

#[test]
fn racing_calls_on_huge_pages_in_qemu_leave_the_content_of_an_unpooled_twin() -> Result<()> {
    race_against_twin(true, &AS_QEMU)
}
