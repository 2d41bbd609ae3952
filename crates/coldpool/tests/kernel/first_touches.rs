//! Sequential writers of untouched base pages, whose faults the kernel serves in a bypass.

use std::thread;

use coldpool_sim::{Guest, VmSpec, wait_until};

use crate::support::*;

const WRITER_COUNT: usize = 3;
const PART_PAGES: usize = 4096;

#[test]
fn eviction_beside_several_sequential_writers_loses_no_write_and_charges_only_mapped_pages() {
    run_isolated(|| {
        for (written_count, evicts) in [(700, false), (3000, false), (700, true), (PART_PAGES, true)] {
            let service = start_service()?;
            let spec = VmSpec { uses_huge_pages: false, ..create_vm_spec(1, WRITER_COUNT * PART_PAGES) };
            let vm = &LocalVm::attach(create_options(&service.get_socket_path(DOMAIN)), Guest::new(&spec)?)?;
            thread::scope(|scope| {
                let starts = vm.get_all_pages().step_by(PART_PAGES);
                let writers = Vec::from_iter(
                    starts.map(|start| scope.spawn(move || vm.rewrite_pages(start..start + written_count))),
                );
                while evicts && !writers.iter().all(|writer| writer.is_finished()) {
                    vm.evict_pages(vm.get_all_pages())?;
                }
                writers.into_iter().try_for_each(|writer| writer.join().unwrap().map(drop))
            })?;
            if !evicts {
                wait_until(TIMEOUT, "a charge for the mapped pages only", || {
                    Ok(vm.client.get_statistics().resident_bytes
                        == count_populated_pages(vm.get_region())? * PAGE_SIZE)
                })?;
                assert!(count_populated_pages(vm.get_region())? <= WRITER_COUNT * (written_count + 512));
            }
            vm.evict_all()?;
            vm.verify_all()?;
        }
        Ok(())
    });
}
