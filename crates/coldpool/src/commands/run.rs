//! `coldpool run`: replaces this process with a program that has the preload library loaded.

use std::env;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::IntoRawFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use coldpool_linux::exit_helper::spawn_exit_helper;
use coldpool_linux::memfd::{SealedFile, create_memfd};
use coldpool_linux::signals::inherit_sigpipe_disposition;
use coldpool_protocol::{MAX_NAME_LENGTH, VmName, launch};
use elf::ElfStream;
use elf::endian::AnyEndian;
use rustix::fs::{Mode, StatVfsMountFlags};
use rustix::io::FdFlags;
use rustix::process::{Resource, Rlimit, getegid, geteuid, getgid, getrlimit, getuid, setrlimit};

use super::shared_library::find_shared_copy;
use crate::units::parse_duration;

#[cfg(not(clippy))]
const EMBEDDED_LIBRARY: &[u8] = include_bytes!(env!("PRELOAD_LIBRARY_PATH"));
#[cfg(clippy)]
const EMBEDDED_LIBRARY: &[u8] = &[];

/// Where a package installs the library, relative to the parent of the executable's directory.
const INSTALLED_LIBRARY_PATH: &str = "lib/coldpool/libcoldpool_preload.so";

pub const EXIT_HELPER_COMMAND: &str = "exit-helper";

/// Above the descriptors that shell scripts redirect.
const MIN_LIBRARY_DESCRIPTOR: i32 = 100;

/// Run an unmodified program, such as QEMU, with its memory in the pool
///
/// Pools the memory that the program advises MADV_MERGEABLE, as QEMU does for guest RAM, and the RAM of Firecracker
/// and Cloud Hypervisor. The program must be dynamically linked. It replaces this process, and starts even if the service is down or hung.
/// If the service has no capacity for the RAM with which the guest starts, the program ends with exit status 75. Memory
/// that cannot be pooled needs its full size in the budget, and `coldpool status` gives the reason.
#[derive(clap::Args)]
pub struct Arguments {
    /// Socket of the trust domain
    #[arg(long, value_name = "PATH", default_value = "/run/coldpool/domains/default/pool.sock")]
    socket: PathBuf,
    /// Name in the status [default: the value of QEMU's -name, or else the program's file name]
    #[arg(long, value_name = "VM")]
    name: Option<VmName>,
    /// Evict pages that were neither read nor written for this long; 0s evicts only on request
    #[arg(long, value_name = "DURATION", default_value = "120s", value_parser = parse_duration)]
    idle_threshold: Duration,
    /// Share of its vCPUs' time that pooling may cost the VM [default: the service's max_stall]
    #[arg(long, value_name = "PERCENT", value_parser = crate::units::parse_max_stall)]
    max_stall: Option<coldpool_protocol::MaxStall>,
    /// Run outside the pool, and beyond the budget, if the service has no capacity for the VM or the program gains privileges
    #[arg(long)]
    allow_unpooled: bool,
    /// The program and its arguments
    #[arg(value_name = "PROGRAM", required = true, trailing_var_arg = true)]
    command_line: Vec<OsString>,
}

pub fn execute(arguments: Arguments) -> anyhow::Result<()> {
    let (program, program_arguments) = arguments.command_line.split_first().context("PROGRAM is missing")?;
    let vm_name = match arguments.name {
        Some(name) => name,
        None => make_valid_name(&derive_vm_name(program, program_arguments))
            .parse()
            .context("cannot derive a name; pass --name")?,
    };
    if is_statically_linked(program) == Some(true) {
        eprintln!("coldpool: {program:?} is statically linked, so it runs outside the pool and its budget");
    }
    if gains_privileges(program) == Some(true) {
        let problem = format!(
            "{program:?} is set-user-ID, set-group-ID or has file capabilities, so the loader ignores LD_PRELOAD"
        );
        ensure!(
            arguments.allow_unpooled,
            "{problem}; give it ambient capabilities instead, or pass --allow-unpooled"
        );
        eprintln!("coldpool: {problem}, and it runs outside the pool and its budget");
    }
    let mut preload_list = provide_library().context("cannot provide the preload library")?.into_os_string();
    if let Some(other_libraries) = env::var_os("LD_PRELOAD") {
        preload_list.extend([OsStr::new(":"), &other_libraries]);
    }
    let mut command = Command::new(program);
    inherit_sigpipe_disposition(&mut command);
    if arguments.allow_unpooled {
        command.env(launch::ALLOW_UNPOOLED_VARIABLE, "1");
    } else {
        command.env_remove(launch::ALLOW_UNPOOLED_VARIABLE);
    }
    let mut helper = Command::new(env::current_exe()?);
    helper.arg(EXIT_HELPER_COMMAND);
    // The program may change its working directory before it connects.
    let socket_path = path::absolute(&arguments.socket).context("--socket")?;
    // Above the embedded library's descriptor.
    if let Err(error) = spawn_exit_helper(helper, &mut command, MIN_LIBRARY_DESCRIPTOR + 1, &socket_path)
        .context("cannot return to the pid namespace of the program's children")?
    {
        eprintln!(
            "coldpool: cannot start the exit helper, so vhost-net can send zeros after a kill: {error}"
        );
    }
    let error = command
        .args(program_arguments)
        .env("LD_PRELOAD", preload_list)
        .env(launch::SOCKET_VARIABLE, socket_path)
        .env_remove(launch::MAX_STALL_VARIABLE)
        .envs(arguments.max_stall.map(|share| (launch::MAX_STALL_VARIABLE, share.get_share().to_string())))
        .env(launch::VM_NAME_VARIABLE, vm_name.as_str())
        .env(
            launch::IDLE_THRESHOLD_VARIABLE,
            arguments.idle_threshold.as_nanos().div_ceil(1_000_000).to_string(),
        )
        .exec();
    Err(error).with_context(|| format!("cannot run {program:?}"))
}

/// Reads `-name web` or libvirt's `-name guest=web,debug-threads=on`, in which `,,` stands for a comma.
fn derive_vm_name(program: &OsStr, arguments: &[OsString]) -> String {
    let is_name_option = |[option, _]: &&[OsString; 2]| option == "-name" || option == "--name";
    let value = arguments.array_windows().find(is_name_option).map(|[_, value]| value.to_string_lossy());
    let value = value.unwrap_or_default().replace(",,", "\0");
    let guest_name = value.split(',').find_map(|option| option.strip_prefix("guest="));
    match guest_name.or(value.split(',').next()).unwrap_or_default() {
        "" => Path::new(program).file_name().unwrap_or(program).to_string_lossy().into(),
        name => name.replace('\0', ","),
    }
}

/// Replaces the characters that a VM's name cannot have, and cuts it at the limit. QEMU accepts any name.
fn make_valid_name(name: &str) -> String {
    let is_invalid = |character: char| character.to_string().parse::<VmName>().is_err();
    let mut name = name.replace(is_invalid, "\u{fffd}");
    name.truncate(name.floor_char_boundary(MAX_NAME_LENGTH));
    name
}

/// Whether the kernel will start `program` in secure-execution mode. Returns `None` if it cannot be found.
fn gains_privileges(program: &OsStr) -> Option<bool> {
    let path = which::which(program).ok()?;
    let metadata = fs::metadata(&path).ok()?;
    let may_gain = !rustix::fs::statvfs(&path).ok()?.f_flag.contains(StatVfsMountFlags::NOSUID);
    let may_change_id = may_gain && rustix::thread::no_new_privs() != Ok(true);
    let has_mode = |mode| may_change_id && Mode::from_raw_mode(metadata.mode()).contains(mode);
    let uid = if has_mode(Mode::SUID) { metadata.uid() } else { geteuid().as_raw() };
    let gid = if has_mode(Mode::SGID | Mode::XGRP) { metadata.gid() } else { getegid().as_raw() };
    let has_capabilities =
        may_gain && rustix::fs::getxattr(&path, "security.capability", &mut [0; 64]).is_ok();
    Some(uid != getuid().as_raw() || gid != getgid().as_raw() || has_capabilities && !getuid().is_root())
}

/// Returns `None` for a script, and for a program that cannot be found or read.
pub fn is_statically_linked(program: &OsStr) -> Option<bool> {
    let file = File::open(which::which(program).ok()?).ok()?;
    let executable = ElfStream::<AnyEndian, _>::open_stream(file).ok()?;
    Some(executable.segments().iter().all(|segment| segment.p_type != elf::abi::PT_INTERP))
}

/// Returns a path for `LD_PRELOAD`. All VMs share an installed file; those of one user share the embedded copy.
fn provide_library() -> anyhow::Result<PathBuf> {
    if let Some(prefix) = env::current_exe()?.ancestors().nth(2)
        && let installed_path = prefix.join(INSTALLED_LIBRARY_PATH)
        && installed_path.exists()
        // LD_PRELOAD cannot escape its separators.
        && !installed_path.to_string_lossy().contains([' ', ':'])
    {
        return Ok(installed_path);
    }
    let mut file = create_memfd("libcoldpool_preload.so")?;
    // The limit applies to a memfd too, and is meant for the program's files.
    let (limit, size) = (getrlimit(Resource::Fsize), EMBEDDED_LIBRARY.len() as u64);
    let maximum = limit.maximum.map(|maximum| maximum.max(size));
    setrlimit(Resource::Fsize, Rlimit { current: maximum, maximum }).with_context(|| {
        format!("its {size} bytes exceed RLIMIT_FSIZE; raise that, or install it as {INSTALLED_LIBRARY_PATH}")
    })?;
    file.write_all(EMBEDDED_LIBRARY)?;
    setrlimit(Resource::Fsize, limit)?;
    // A wrapper may change the uid before it runs the VMM.
    rustix::fs::fchmod(&file, Mode::RUSR | Mode::RGRP | Mode::ROTH)?;
    let own_copy = SealedFile::seal(file)?;
    let copy = find_shared_copy(&own_copy, EMBEDDED_LIBRARY, MIN_LIBRARY_DESCRIPTOR).unwrap_or(own_copy);
    let descriptor = rustix::io::fcntl_dupfd_cloexec(copy.get_file(), MIN_LIBRARY_DESCRIPTOR)?;
    rustix::io::fcntl_setfd(&descriptor, FdFlags::empty())?;
    Ok(format!("/proc/self/fd/{}", descriptor.into_raw_fd()).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_comes_from_the_qemu_option_or_the_program() {
        for (arguments, expected_name) in [
            ("-m 1G", "qemu"),
            ("-m 1G -name", "qemu"),
            ("-name web -m 1G", "web"),
            ("--name web", "web"),
            ("-name guest=,debug-threads=on", "qemu"),
            ("-name web,debug-threads=on", "web"),
            ("-name debug-threads=on,guest=web,,1", "web,1"),
        ] {
            let arguments: Vec<_> = arguments.split(' ').map(OsString::from).collect();
            assert_eq!(derive_vm_name("/usr/bin/qemu".as_ref(), &arguments), expected_name);
        }
    }

    #[test]
    fn a_name_that_only_qemu_accepts_is_made_valid() {
        assert_eq!(make_valid_name("web\t1"), "web\u{fffd}1");
        assert_eq!(make_valid_name(&"é".repeat(200)), "é".repeat(127));
    }
}
