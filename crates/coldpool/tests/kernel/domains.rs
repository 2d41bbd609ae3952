//! Segments stay within their trust domain, and only permitted users join one.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::thread;

use coldpool_protocol::paths::get_domain_socket_path;
use coldpool_protocol::{ClientStatistics, HeldSegment, PreviousState, Refusal, RefusalReason};
use coldpool_segment::EncodingSet;
use coldpool_service::{Config, DomainConfig};
use coldpool_sim::{Command, VmHandle};
use rustix::fs::{Gid, OFlags, Uid};

use crate::support::*;

const PAGE_COUNT: usize = 512;

/// The size of each segment that `vm` holds, by inode number, as the kernel reports them.
fn measure_segments(vm: &VmHandle) -> Result<BTreeSet<(u64, u64)>> {
    let measure =
        |(number, inode)| Ok((inode, fs::metadata(format!("/proc/{}/fd/{number}", vm.get_pid()))?.len()));
    list_segments(vm.get_pid())?.into_iter().map(measure).collect()
}

#[test]
fn identical_vms_share_segments_within_a_domain_and_none_across_domains() -> Result<()> {
    let mut service = start_service()?;
    let spawn_vm = |domain| spawn_evicted_vm(&service.get_socket_path(domain), 1, PAGE_COUNT);
    let mut vms = [spawn_vm(DOMAIN)?, spawn_vm(DOMAIN)?, spawn_vm(OTHER_DOMAIN)?];
    let assert_separation = || {
        let [first, second, non_member] = vms.each_ref().map(|vm| measure_segments(vm).unwrap());
        assert!(
            !first.is_empty() && first == second && first.is_disjoint(&non_member),
            "{first:?} {second:?} {non_member:?}"
        );
        let [inside_bytes, outside_bytes] =
            [first, non_member].map(|segments| segments.iter().map(|(_, size)| size).sum::<u64>());
        assert!(
            outside_bytes.abs_diff(inside_bytes) < inside_bytes / 20,
            "{inside_bytes} and {outside_bytes} bytes"
        );
    };
    assert_separation();
    service.restart()?;
    service.wait_for_status(TIMEOUT, |status| status.usage.client_count == 3 && !status.is_recovering)?;
    service.compact(TIMEOUT)?;
    assert_separation();
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

#[test]
fn each_holder_gets_a_read_only_description_of_its_own() -> Result<()> {
    let service = start_service()?;
    let publish = || {
        MockClient::connect(&service.get_socket_path(DOMAIN))
            .and_then(|mut client| Ok((client.publish_bytes(&generate_bytes(1, PAGE_SIZE))?, client)))
    };
    let (first, second) = (publish()?, publish()?);
    assert_eq!(first.0.segments, second.0.segments);
    let [first_file, second_file] = [&first, &second].map(|(delivery, _)| delivery.files[0].get_file());
    assert_eq!(first_file.metadata()?.mode() & 0o7777, 0o400);
    assert_eq!(rustix::fs::fcntl_getfl(first_file)? & OFlags::ACCMODE, OFlags::RDONLY);
    rustix::fs::seek(first_file, rustix::fs::SeekFrom::Start(7))?;
    assert_eq!(rustix::fs::tell(second_file)?, 0);
    Ok(())
}

#[test]
fn claiming_the_state_of_another_domain_yields_none_of_its_segments() -> Result<()> {
    let service = start_service()?;
    let bytes = generate_bytes(1, 8 * PAGE_SIZE);
    let mut member = MockClient::connect(&service.get_socket_path(DOMAIN))?;
    let delivery = member.publish_bytes(&bytes)?;
    let other_socket_path = service.get_socket_path(OTHER_DOMAIN);
    let non_member = MockClient::connect(&other_socket_path)?;
    let segments = vec![HeldSegment { id: delivery.segments[0], size: delivery.files[0].get_size() }];
    let claim_state = |client_id, domain_id| {
        let state = PreviousState { client_id, domain_id, allowance_bytes: 0, segments: segments.clone() };
        MockClient::connect_with(&other_socket_path, &create_hello(EncodingSet::SUPPORTED, Some(state)))
    };
    assert!(claim_state(member.client_id, member.domain_id).is_err_and(|error| error.is::<Refusal>()));
    for client_id in [member.client_id, non_member.client_id] {
        if let Ok(mut claimant) = claim_state(client_id, non_member.domain_id) {
            assert!(!claimant.publish_bytes(&bytes)?.segments.contains(&delivery.segments[0]));
        }
    }
    assert_eq!(member.publish_bytes(&bytes)?.segments, delivery.segments);
    Ok(())
}

/// Connects from a thread that has dropped root. The other threads keep it.
pub fn connect_as(socket_path: &Path, uid: u32, gid: u32) -> Result<MockClient> {
    let connect = || {
        rustix::thread::set_thread_groups(&[])?;
        rustix::thread::set_thread_gid(Gid::from_raw(gid))?;
        rustix::thread::set_thread_uid(Uid::from_raw(uid))?;
        MockClient::connect(socket_path)
    };
    thread::scope(|scope| scope.spawn(connect).join().unwrap())
}

#[test]
fn only_permitted_users_join_even_if_the_file_permissions_are_opened() {
    const MEMBER: u32 = 61_001;
    const NON_MEMBER: u32 = 61_002;
    run_isolated(|| {
        let directory = tempfile::tempdir_in("/dev/shm")?;
        fs::set_permissions(&directory, Permissions::from_mode(0o755))?;
        let closed = DomainConfig::new(DOMAIN.parse()?);
        let open = DomainConfig {
            allowed_uids: vec![MEMBER],
            allowed_gids: vec![MEMBER],
            ..DomainConfig::new(OTHER_DOMAIN.parse()?)
        };
        let [closed_path, open_path] =
            [&closed, &open].map(|domain| get_domain_socket_path(directory.path(), &domain.name));
        spawn_service_thread(Config::new(directory.path(), 1024 * MIB, vec![closed, open]))?;

        connect_as(&open_path, MEMBER, NON_MEMBER)?;
        connect_as(&open_path, NON_MEMBER, MEMBER)?;
        assert!(connect_as(&open_path, NON_MEMBER, NON_MEMBER).is_err());
        let error = connect_as(&closed_path, MEMBER, MEMBER).err().unwrap();
        assert_eq!(error.downcast::<std::io::Error>()?.kind(), std::io::ErrorKind::PermissionDenied);

        for (socket_path, id) in [(&closed_path, MEMBER), (&open_path, NON_MEMBER)] {
            socket_path
                .ancestors()
                .take(3)
                .try_for_each(|path| fs::set_permissions(path, Permissions::from_mode(0o777)))?;
            let refusal = connect_as(socket_path, id, id).err().unwrap().downcast::<Refusal>()?;
            assert!(
                refusal.reason == RefusalReason::Permission && refusal.detail.contains(&id.to_string()),
                "{refusal:?}"
            );
        }
        Ok(())
    });
}

#[test]
fn recreated_domain_does_not_take_back_the_old_clients() -> Result<()> {
    let mut service = start_service()?;
    let socket_path = service.get_socket_path(DOMAIN);
    let mut old_vm = spawn_evicted_vm(&socket_path, 1, PAGE_COUNT)?;
    let old_segments = measure_segments(&old_vm)?;
    old_vm.execute::<()>(&Command::Rewrite { pages: 0..64, class: coldpool_sim::PageClass::Private })?;
    service.spec.domains = vec![OTHER_DOMAIN.into()];
    service.restart()?;
    service.spec.domains.push(DOMAIN.into());
    service.restart()?;

    let mut new_vm = spawn_evicted_vm(&socket_path, 1, PAGE_COUNT)?;
    assert!(measure_segments(&new_vm)?.is_disjoint(&old_segments));
    assert_eq!(old_vm.evict_all(TIMEOUT)?, 0);
    // Compaction may have replaced the old VM's segment, but never with one of the new domain.
    let (new_segments, current_segments) = (measure_segments(&new_vm)?, list_segments(old_vm.get_pid())?);
    let is_new = |inode: u64| new_segments.iter().any(|(new_inode, _)| *new_inode == inode);
    assert!(!current_segments.iter().any(|(_, inode)| is_new(*inode)), "{current_segments:?}");
    let statistics: ClientStatistics = old_vm.execute(&Command::GetStatistics)?;
    assert!((1..=(PAGE_COUNT - 64) * PAGE_SIZE).contains(&statistics.evicted_bytes), "{statistics:?}");
    let status = service.wait_for_status(TIMEOUT, |status| {
        status.usage.refusals.contains_key(&RefusalReason::DomainRemoved)
    })?;
    assert_eq!(get_domain_status(&status, DOMAIN).vms.len(), 1);
    assert_eq!([old_vm.verify_all()?, new_vm.verify_all()?], [PAGE_COUNT; 2]);
    Ok(())
}
