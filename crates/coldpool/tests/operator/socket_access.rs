//! Who can reach a domain's socket.

use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::{fs, thread};

use anyhow::Result;
use coldpool_linux::socket::PacketSocket;
use coldpool_sim::{Launcher, ServiceProcess, VmHandle, VmSpec, wait_until};
use rustix::thread::{Gid, Uid, set_thread_gid, set_thread_groups, set_thread_uid};

use crate::service_faults::{create_namespace_launcher, create_shell_launcher};
use crate::support::*;

pub const MEMBER: u32 = 61_001;
const NON_MEMBER: u32 = 61_002;

/// Whether the kernel lets a thread with these credentials enter the backlog of domain `a`.
pub fn can_connect(service: &ServiceProcess, [uid, gid, supplementary_gid]: [u32; 3]) -> bool {
    let socket_path = service.get_socket_path("a");
    let connect = move || {
        set_thread_groups(&[Gid::from_raw(supplementary_gid)]).unwrap();
        set_thread_gid(Gid::from_raw(gid)).unwrap();
        set_thread_uid(Uid::from_raw(uid)).unwrap();
        let result = PacketSocket::connect(&socket_path);
        result.inspect_err(|error| assert_eq!(error.kind(), ErrorKind::PermissionDenied)).is_ok()
    };
    thread::spawn(connect).join().unwrap()
}

#[test]
fn user_who_may_not_join_cannot_reach_the_socket() -> Result<()> {
    let build_config = |budget_mib, key| format!("budget = '{budget_mib}M'\n[[domain]]\nname = 'a'\n{key}");
    let mut service = start_service_from_config(&build_config(100, format!("users = [{MEMBER}]")))?;
    fs::set_permissions(service.get_runtime_directory(), PermissionsExt::from_mode(0o755))?;
    let credentials = [
        [MEMBER, NON_MEMBER, NON_MEMBER],
        [NON_MEMBER, MEMBER, NON_MEMBER],
        [NON_MEMBER, NON_MEMBER, MEMBER],
        [NON_MEMBER, 0, NON_MEMBER],
    ];
    assert_eq!(credentials.map(|ids| can_connect(&service, ids)), [true, false, false, false]);
    for (budget_mib, key, expected) in [
        (101, format!("groups = [{MEMBER}, {MEMBER}]"), [false, true, true, false]),
        (102, String::new(), [false; 4]),
        (103, format!("users = [{NON_MEMBER}]"), [false, true, true, true]),
    ] {
        service.reload_config(&build_config(budget_mib, key))?;
        service.wait_for_status(TIMEOUT, |status| status.budget_bytes == budget_mib * MIB)?;
        assert_eq!(credentials.map(|ids| can_connect(&service, ids)), expected);
    }
    Ok(())
}

/// Runs the program through a descriptor, because `uid` may be unable to reach the build directory.
pub fn create_user_launcher(uid: u32) -> Launcher {
    create_shell_launcher(&format!(
        "exec setpriv --reuid={uid} --pdeathsig=keep /proc/self/fd/9 \"$@\" 9<\"$0\""
    ))
}

/// Returns a filled VM of domain `a` that runs as [`MEMBER`].
pub fn start_member_vm(service: &ServiceProcess) -> Result<VmHandle> {
    fs::set_permissions(service.get_runtime_directory(), PermissionsExt::from_mode(0o755))?;
    let spec = VmSpec { uses_user_mode_faults: true, ..create_vm_spec("vm", VM_BYTES) };
    let mut vm = VmHandle::spawn(&create_user_launcher(MEMBER), &spec)?;
    vm.attach(service.get_socket_path("a"))?;
    vm.fill()?;
    Ok(vm)
}

#[test]
fn root_without_cap_dac_override_joins_a_domain_that_lists_no_user() -> Result<()> {
    let mut service = start_service_from_config("budget = '1G'\ndomain = [{name = 'a'}]")?;
    service.kill();
    let mut chown = std::process::Command::new("chown");
    run_command(chown.args(["-R", &MEMBER.to_string()]).arg(service.get_runtime_directory()))
        .assert_success();
    fs::set_permissions(service.get_runtime_directory(), PermissionsExt::from_mode(0o755))?;
    service.launcher = create_user_launcher(MEMBER);
    service.restart()?;

    let wrapper = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-all"].map(Into::into).into();
    let mut vm =
        VmHandle::spawn(&Launcher { wrapper, ..Launcher::new(PROGRAM) }, &create_vm_spec("vm", VM_BYTES))?;
    vm.attach(service.get_socket_path("a"))?;
    assert!(!can_connect(&service, [NON_MEMBER, 0, 0]));
    Ok(())
}

/// Runs `doctor --config` as `uid`, and returns its output.
fn run_doctor_as(service: &ServiceProcess, uid: u32) -> Result<String> {
    fs::set_permissions(service.get_runtime_directory(), PermissionsExt::from_mode(0o755))?;
    let config_option = format!("--config={}/coldpool.toml", service.get_runtime_directory().display());
    let mut doctor = create_user_launcher(uid).spawn_process(["doctor", &config_option], Stdio::null())?;
    doctor.wait_for_exit()?;
    Ok(doctor.read_log())
}

#[test]
fn doctor_does_not_fail_a_base_that_only_the_service_may_read() -> Result<()> {
    let directory = tempfile::Builder::new().permissions(PermissionsExt::from_mode(0o700)).tempdir()?;
    let base_path = directory.path().join("base");
    coldpool_testbed::build_base(&Launcher::new(PROGRAM), 1, 0..16, &base_path)?;
    let service = start_service_from_config(&format!("budget = '1G'\nbases = [{base_path:?}]"))?;
    let output = run_doctor_as(&service, MEMBER)?;
    assert!(output.contains("ok    configuration") && !output.contains("FAIL  bases"), "{output}");
    Ok(())
}

#[test]
fn doctor_tells_a_user_whether_a_domain_is_open() -> Result<()> {
    let (service, _spill_directory) =
        start_packaged_service(&[("#users = [\"root\", 64055]", &format!("users = [{MEMBER}]"))])?;
    for (uid, expected_text) in [(MEMBER, "ok    domains"), (NON_MEMBER, "FAIL  domains")] {
        let output = run_doctor_as(&service, uid)?;
        assert!(output.contains(expected_text) && output.contains("ok    spill directory"), "{output}");
    }
    Ok(())
}

#[test]
fn without_acls_the_service_starts_and_refuses_other_users_itself() -> Result<()> {
    // The third argument is the configuration file in the runtime directory.
    let launcher = create_namespace_launcher("mount --mkdir -t ramfs none \"${3%/*}/domains\"");
    let text = format!("budget = '1G'\ndomain = [{{name = 'a', users = [{MEMBER}]}}]");
    let mut service = ServiceProcess::start(&launcher, coldpool_sim::ServiceSpec::from_config(&text))?;
    fs::set_permissions(service.get_runtime_directory(), PermissionsExt::from_mode(0o755))?;
    let namespace_option = format!("--mount=/proc/{}/ns/mnt", service.get_process().get_pid());
    let attach_vm = |uid| {
        let mut launcher = create_user_launcher(uid);
        launcher.wrapper.splice(..0, ["nsenter".into(), namespace_option.clone().into()]);
        let spec = VmSpec { uses_user_mode_faults: true, ..create_vm_spec("vm", VM_BYTES) };
        VmHandle::spawn(&launcher, &spec)?.attach(service.get_socket_path("a"))
    };
    attach_vm(MEMBER)?;
    assert!(attach_vm(NON_MEMBER).is_err());
    wait_until(TIMEOUT, "the log", || {
        Ok(["no POSIX ACLs", "may not join"].iter().all(|text| service.read_log().contains(text)))
    })
}
