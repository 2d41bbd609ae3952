//! A KVM vCPU as the source of faults. Opt-in, because a fault in KVM can take the machine down.

use std::thread;
use std::time::Instant;

use anyhow::Result;

use crate::pool::MIB;
use crate::program::{Program, VM_NAME};

const ROUND_COUNT: usize = 200;

#[test]
#[ignore = "opens /dev/kvm; run it on a disposable machine"]
fn a_kvm_vcpu_reads_and_writes_evicted_pages() -> Result<()> {
    for advice in ["", "hugepage 0 16;"] {
        let (mut pool, mut program) =
            Program::spawn_evicted(&format!("map_private; {advice} mergeable 0 16"))?;
        // The host zeroes the source of each copy, so the content survives only through the vCPU.
        let round_trip = "copy_with_vcpu 0 8 8; dontneed 0 8; copy_with_vcpu 8 8 0; dontneed 8 8";
        pool.service.kill();
        program.execute_all(round_trip)?;
        pool.service.restart()?;
        let run_round = |round_index| {
            let start = Instant::now();
            program.execute_all(round_trip)?;
            println!("advice {advice:?}, round {round_index}: {} ms", start.elapsed().as_millis());
            anyhow::Ok(())
        };
        thread::scope(|scope| {
            let guest = scope.spawn(|| (0..ROUND_COUNT).try_for_each(run_round));
            while !guest.is_finished() {
                pool.evict_vm(VM_NAME, 0)?;
            }
            guest.join().unwrap()
        })?;
        // KVM has mapped these pages, and must notice that they left.
        let refault_count = pool.evict_vm(VM_NAME, 8 * MIB)?.usage.statistics.refault_count;
        println!("advice {advice:?}: {refault_count} refaults");
        program.execute_all(round_trip)?;
        pool.wait_for_vm(VM_NAME, |vm| vm.usage.statistics.refault_count > refault_count)?;
        program.execute_all("verify 0 8")?;
    }
    Ok(())
}
