//! Admitted memory keeps its admission while it is outside the pool, as during a postcopy migration.

use coldpool_testbed::Guest;

use crate::support::*;

const GUEST_BYTES: usize = 400 * MIB;

#[test]
fn memory_that_leaves_the_pool_counts_toward_max_overcommit_until_it_is_unmapped() {
    run_isolated(|| {
        let mut host = ConfiguredHost::start(HostConfig { max_overcommit: Some(2), ..HostConfig::new(256) })?;
        let guest = Guest::new(&create_vm_spec(1, GUEST_BYTES / PAGE_SIZE))?;
        let vm = LocalVm::attach(create_options(&host.service.get_socket_path(DOMAIN)), guest)?;
        let release_memory = |host: &mut ConfiguredHost| {
            vm.client.unregister_region(vm.get_region())?;
            vm.client.set_unpooled_memory(GUEST_BYTES, "it has another userfaultfd")?;
            host.service.wait_for_status(TIMEOUT, |status| status.usage.unpooled_bytes > 0).map(drop)
        };
        release_memory(&mut host)?;
        for _ in 0..2 {
            let error = host.attach_vm(OTHER_DOMAIN, 2, 200).err().expect("the VM was admitted");
            assert!(format!("{error:#}").contains("max_overcommit"), "{error:#}");
            host.service.restart()?;
            host.service.wait_for_recovery(1, TIMEOUT)?;
        }
        let _small_vm = host.attach_vm(OTHER_DOMAIN, 3, 96)?;
        vm.client.set_unpooled_memory(0, "")?;
        vm.register_region(vm.get_region())?;

        release_memory(&mut host)?;
        vm.client.set_unpooled_memory(0, "")?;
        host.service.wait_for_status(TIMEOUT, |status| status.admissible_bytes >= GUEST_BYTES).map(drop)
    });
}
