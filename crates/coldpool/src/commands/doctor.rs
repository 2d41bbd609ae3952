//! `coldpool doctor`: tries what the service and a VM need from the host.

use std::fmt::Display;
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{anyhow, ensure};
use coldpool_linux::kernel::bugs::Guard;
use coldpool_linux::kernel::{VERSION_VARIABLE, get_kernel};
use coldpool_linux::userfaultfd::{FaultScope, OpenError, Userfaultfd};
use coldpool_operator::{HostStatus, OperatorError, OperatorRequest, send_request};
use coldpool_protocol::DomainName;
use coldpool_protocol::paths::get_domain_socket_path;
use coldpool_segment::PAGE_SIZE;
use coldpool_service::{SpillConfig, probe_spill_directory};
use rustix::fs::Access;
use rustix::process::{Resource, getrlimit, getuid};

use crate::config::{DEFAULT_DOMAIN, Settings};
use crate::service_address::DEFAULT_RUNTIME_DIRECTORY;
use crate::status_table::remove_control_characters;
use crate::text_table::format_bytes;
use crate::vm_process::select_vm;
use crate::vmm_support::find_support_row;

const MIN_VM_DESCRIPTORS: u64 = 1024;
/// Enough for the segments of a few hundred VMs.
const MIN_SERVICE_DESCRIPTORS: u64 = 16384;

/// Check that this host can run the service and pooled VMs
///
/// Permissions and limits are checked for the calling user, so run it as the user of the VMs too.
/// Exits with status 1 if a check fails; warnings do not change the status.
#[derive(clap::Args)]
pub struct Arguments {
    /// Check this configuration file and the directories that it names
    #[arg(long, value_name = "FILE", conflicts_with_all = ["runtime_dir", "spill_dir"])]
    config: Option<PathBuf>,
    /// Runtime directory of the service
    #[arg(long, value_name = "DIR", default_value = DEFAULT_RUNTIME_DIRECTORY)]
    runtime_dir: PathBuf,
    /// Spill directory to check
    #[arg(long, value_name = "DIR")]
    spill_dir: Option<PathBuf>,
    /// Also say whether this running VM is pooled: a name in the status, or the pid of any process
    #[arg(long, value_name = "VM")]
    vm: Option<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Severity {
    Warning,
    Failure,
}

struct Problem {
    severity: Severity,
    symptom: String,
    remedy: String,
}

/// What was found, or the problem.
type Outcome = Result<String, Problem>;

impl Severity {
    fn with_remedy(self, symptom: impl Display, remedy: impl Into<String>) -> Problem {
        Problem { severity: self, symptom: format!("{symptom:#}"), remedy: remedy.into() }
    }
}

pub fn execute(arguments: Arguments) -> anyhow::Result<()> {
    let mut outcomes = vec![("kernel", check_kernel())];
    outcomes.extend(find_kernel_restrictions().map(|problem| ("kernel", Err(problem))));
    outcomes.extend([
        ("userfaultfd", check_userfaultfd_permission()),
        ("descriptors", check_descriptor_limits()),
        ("/proc", check_process_visibility()),
    ]);
    let mut directories = Some((arguments.runtime_dir, arguments.spill_dir.map(SpillConfig::new)));
    let mut domain_names = None;
    if let Some(path) = &arguments.config {
        let config = Settings::read_file(path).and_then(|settings| {
            let config = settings.resolve_config()?;
            config.check_sockets()?;
            Ok(config)
        });
        let outcome = match &config {
            Ok(_) => Ok(format!("{} is valid", path.display())),
            Err(error) => {
                Err(Severity::Failure.with_remedy(error, "correct the file; operations.md lists the keys"))
            }
        };
        outcomes.push(("configuration", outcome));
        if let Ok(config) = &config {
            domain_names = Some(config.domains.iter().map(|domain| domain.name.clone()).collect());
            // Only the service opens the files.
            if !is_vm_user(&config.runtime_directory) {
                outcomes.extend(
                    config.check_bases().err().map(|error| ("bases", Err(describe_base_problem(error)))),
                );
            }
        }
        directories = config.ok().map(|config| (config.runtime_directory, config.spill));
    }
    if let Some((runtime_directory, spill)) = directories {
        outcomes.push(("runtime directory", check_runtime_directory(&runtime_directory)));
        let is_vm_user = is_vm_user(&runtime_directory);
        outcomes
            .extend(is_vm_user.then(|| ("domains", check_domain_access(&runtime_directory, domain_names))));
        let spill_outcome = match (&spill, &arguments.config) {
            (Some(_), Some(_)) if is_vm_user => Ok("not checked, since only the service opens it".to_owned()),
            (Some(spill), _) => check_spill_directory(spill),
            (None, Some(_)) => Ok("none, so guest memory cannot exceed the budget".to_owned()),
            (None, None) => Ok("not checked without --config or --spill-dir".to_owned()),
        };
        outcomes.push(("spill directory", spill_outcome));
        outcomes.push(("service", check_service(&runtime_directory)));
        outcomes.extend(arguments.vm.map(|selector| ("VM", check_vm(&runtime_directory, &selector))));
    }

    let mut failure_count = 0;
    for (subject, outcome) in outcomes {
        let (verdict, text) = match outcome {
            Ok(finding) => ("ok", finding),
            Err(Problem { severity, symptom, remedy }) => {
                failure_count += usize::from(severity == Severity::Failure);
                let verdict = if severity == Severity::Failure { "FAIL" } else { "warn" };
                (verdict, format!("{}\nremedy: {remedy}", symptom.trim_end()))
            }
        };
        writeln!(io::stdout(), "{verdict:<6}{subject}: {}", text.replace('\n', "\n      "))?;
    }
    ensure!(failure_count == 0, "failed checks: {failure_count}");
    Ok(())
}

/// Whether the caller is neither root nor the service's user.
fn is_vm_user(runtime_directory: &Path) -> bool {
    runtime_directory.metadata().is_ok_and(|directory| ![0, directory.uid()].contains(&getuid().as_raw()))
}

fn check_kernel() -> Outcome {
    let page_size = rustix::param::page_size();
    if page_size != PAGE_SIZE {
        let symptom = format!("the page size is {page_size} bytes");
        return Err(Severity::Failure.with_remedy(symptom, "boot a kernel with 4 KiB pages"));
    }
    let kernel = get_kernel();
    kernel.check_pooling().map_err(|error| {
        let remedy = format!(
            "boot {} or later; if the vendor has backported a later release's fixes, name it in {VERSION_VARIABLE}",
            kernel.find_poolable_kernel()
        );
        Severity::Failure.with_remedy(format!("no memory is pooled: {error}"), remedy)
    })?;
    match Userfaultfd::open_with_events(FaultScope::UserModeOnly) {
        Ok(_) => Ok(format!("{kernel} has UFFDIO_MOVE and UFFDIO_POISON")),
        Err(OpenError::MissingFeature(_)) => Err(Severity::Failure.with_remedy(
            format!("{kernel} lacks UFFDIO_MOVE or UFFDIO_POISON"),
            "boot a kernel whose userfaultfd has them, such as Debian 13's",
        )),
        Err(OpenError::Denied { system_call, .. }) => Err(Severity::Failure.with_remedy(
            format!("userfaultfd(2) is unavailable: {system_call}"),
            "boot a kernel with CONFIG_USERFAULTFD, and allow the call in the seccomp profile of the container",
        )),
    }
}

/// Lists the bugs with which memory is still pooled. A kernel that is declined needs no such list.
fn find_kernel_restrictions() -> impl Iterator<Item = Problem> {
    get_kernel().iterate_bugs().filter(|_| get_kernel().check_pooling().is_ok()).filter_map(
        |(bug, fixed_in)| {
            let Guard::Restrict(restriction) = bug.guard else { return None };
            let symptom = format!("{} ({})\n{restriction}", bug.effect, bug.reference);
            Some(Severity::Warning.with_remedy(symptom, format!("{fixed_in} has the fix")))
        },
    )
}

fn check_userfaultfd_permission() -> Outcome {
    let uid = getuid().as_raw();
    match Userfaultfd::open_with_events(FaultScope::Full) {
        Ok(_) | Err(OpenError::MissingFeature(_)) => {
            Ok(format!("uid {uid} may handle faults from the kernel"))
        }
        Err(OpenError::Denied { system_call, device }) => Err(Severity::Failure.with_remedy(
            format!("uid {uid} is denied: userfaultfd(2): {system_call}; /dev/userfaultfd: {device}"),
            "install the udev rule and add the user to the group kvm, or set vm.unprivileged_userfaultfd=1",
        )),
    }
}

fn check_descriptor_limits() -> Outcome {
    let limits = getrlimit(Resource::Nofile);
    let [soft_limit, hard_limit] = [limits.current, limits.maximum].map(|limit| limit.unwrap_or(u64::MAX));
    let finding = format!("soft limit {soft_limit}, hard limit {hard_limit}");
    if soft_limit < MIN_VM_DESCRIPTORS {
        Err(Severity::Failure.with_remedy(
            format!("{finding}; a VM needs a soft limit of {MIN_VM_DESCRIPTORS}"),
            "raise it with `ulimit -n`, LimitNOFILE= in a unit, or max_files in libvirt's qemu.conf",
        ))
    } else if hard_limit < MIN_SERVICE_DESCRIPTORS {
        Err(Severity::Warning.with_remedy(
            format!("{finding}; the service of a large host needs a hard limit of {MIN_SERVICE_DESCRIPTORS}"),
            "start the service through coldpool.service, which sets LimitNOFILE=",
        ))
    } else {
        Ok(finding)
    }
}

fn check_process_visibility() -> Outcome {
    match fs::read("/proc/1/status") {
        Ok(_) => Ok("the processes of other users are visible".to_owned()),
        Err(error) => Err(Severity::Warning.with_remedy(
            format!(
                "cannot read /proc/1/status ({error}), so a service that lost its ledger cannot find VMs"
            ),
            "mount /proc without hidepid=, or add the service's user to the group that its gid= names",
        )),
    }
}

fn check_runtime_directory(directory: &Path) -> Outcome {
    // The service creates the directory, so its nearest existing ancestor decides.
    let absolute_path = std::path::absolute(directory).unwrap_or_default();
    let file_system = absolute_path.ancestors().find_map(|path| rustix::fs::statfs(path).ok());
    if crate::service_address::is_runtime_directory_full(directory) {
        Err(Severity::Failure.with_remedy(
            format!("the file system of {} is full, so no VM can join", directory.display()),
            "free space on it, or enlarge it",
        ))
    } else if file_system.is_some_and(|file_system| file_system.f_type == nix::libc::TMPFS_MAGIC) {
        Ok(format!("{} is on tmpfs", directory.display()))
    } else {
        Err(Severity::Warning.with_remedy(
            format!("{} is not on tmpfs, so the ledger causes disk writes", directory.display()),
            "set runtime_dir to a directory on tmpfs, such as one in /dev/shm",
        ))
    }
}

fn check_spill_directory(spill: &SpillConfig) -> Outcome {
    match probe_spill_directory(spill) {
        Ok(()) => Ok(format!("{} can hold spill files", spill.directory.display())),
        Err(error) => Err(Severity::Failure.with_remedy(
            error,
            "use a directory on a local ext4 or XFS disk that the service's user may write to",
        )),
    }
}

/// Without `names`, only the default domain is known.
fn check_domain_access(runtime_directory: &Path, names: Option<Vec<DomainName>>) -> Outcome {
    let (uid, severity) =
        (getuid().as_raw(), if names.is_some() { Severity::Failure } else { Severity::Warning });
    let mut names = names.unwrap_or_else(|| DEFAULT_DOMAIN.parse().into_iter().collect());
    names.retain(|name| {
        rustix::fs::access(get_domain_socket_path(runtime_directory, name), Access::WRITE_OK).is_ok()
    });
    if names.is_empty() {
        let subject = if severity == Severity::Failure { "any domain" } else { "the domain default" };
        let remedy = "add the user or its group to a domain's users or groups, and reload";
        return Err(severity.with_remedy(format!("uid {uid} cannot connect to {subject}"), remedy));
    }
    Ok(format!("uid {uid} may join {}", names.iter().map(DomainName::as_str).collect::<Vec<_>>().join(", ")))
}

fn describe_base_problem(symptom: impl Display) -> Problem {
    Severity::Failure.with_remedy(symptom, "rebuild the base or remove it from the configuration, and reload")
}

fn check_service(runtime_directory: &Path) -> Outcome {
    match send_request(runtime_directory, &OperatorRequest::GetStatus) {
        Ok(status) if status.version == env!("CARGO_PKG_VERSION") => check_host_status(&status),
        Ok(status) => Err(Severity::Warning.with_remedy(
            format!("version {} runs, but this is version {}", status.version, env!("CARGO_PKG_VERSION")),
            "run `systemctl restart coldpool`; VMs keep running",
        )),
        Err(OperatorError::Unreachable { cause, .. }) if cause.kind() == io::ErrorKind::PermissionDenied => {
            Ok("not checked, since only root and the service's user may query it".to_owned())
        }
        Err(error) => Err(Severity::Warning.with_remedy(error, "run `systemctl start coldpool`")),
    }
}

/// Gives the manual's row for the VM's VMM and memory backend, and what the service knows of it.
fn check_vm(runtime_directory: &Path, selector: &str) -> Outcome {
    let status = send_request(runtime_directory, &OperatorRequest::GetStatus);
    let vm =
        status.as_ref().map_err(|error| anyhow!("{error}")).and_then(|status| select_vm(status, selector));
    let pid = match (&vm, selector.trim_start_matches("pid:").parse()) {
        (Ok(vm), _) => vm.pid,
        (Err(_), Ok(pid)) => pid,
        (Err(error), Err(_)) => return Err(Severity::Failure.with_remedy(error, "give the pid of the VM")),
    };
    let (row, ram_bytes) = find_support_row(pid).map_err(|error| {
        Severity::Failure.with_remedy(error, "give the pid of a running VM, as root or as its user")
    })?;
    let finding =
        format!("{}; pools: {}; evidence: {}", row.description.join("; "), row.pooling, row.evidence);
    let (pooled_bytes, state) = match vm {
        Err(_) if status.is_err() => (0, "the service cannot be asked whether it is pooled".to_owned()),
        Err(_) => (0, "the service does not have it".to_owned()),
        Ok(vm) => {
            let bytes = vm.usage.statistics.region_bytes;
            match &vm.unpooled_reason {
                Some(reason) => (
                    0,
                    format!(
                        "{} is not pooled: {}",
                        format_bytes(vm.usage.unpooled_bytes),
                        remove_control_characters(reason)
                    ),
                ),
                None => (bytes, format!("{} of its memory is pooled", format_bytes(bytes))),
            }
        }
    };
    // QEMU's ROMs and video RAM are pooled even if its main RAM is not advised.
    match pooled_bytes as u64 >= ram_bytes {
        true => Ok(format!("{finding}\n{state}")),
        false => Err(Severity::Warning.with_remedy(format!("{finding}\n{state}"), row.activation)),
    }
}

fn check_host_status(status: &HostStatus) -> Outcome {
    let isolating_domains = status.domains.iter().filter(|domain| domain.isolate_vms);
    let sharing_vm_count =
        isolating_domains.flat_map(|domain| &domain.vms).filter(|vm| !vm.is_isolated).count();
    if status.usage.used_bytes > status.budget_bytes {
        let [used, budget] = [status.usage.used_bytes, status.budget_bytes].map(format_bytes);
        Err(Severity::Failure.with_remedy(
            format!("{used} is in use, which exceeds the budget of {budget}"),
            "raise the budget or migrate VMs away; `coldpool status` shows those with unpooled memory",
        ))
    } else if let Some(error) = &status.spill_error {
        Err(Severity::Failure
            .with_remedy(error, "repair the disk, or set spill_dir to another one and reload"))
    } else if let Some((path, error)) =
        status.bases.iter().find_map(|base| base.path.as_ref().zip(base.error.as_ref()))
    {
        Err(describe_base_problem(format!("base {path} is skipped: {error}")))
    } else if sharing_vm_count > 0 {
        Err(Severity::Warning.with_remedy(
            format!("VMs that attached before their domain isolated and still share pages: {sharing_vm_count}"),
            "restart or migrate the VMs that `coldpool status` marks as NOT ISOLATED, or write isolate_vms = false",
        ))
    } else {
        Ok(format!("version {} answers", status.version))
    }
}
