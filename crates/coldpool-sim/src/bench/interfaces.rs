//! The time that each interface takes on small and large inputs of zeros and of random bytes.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Result;
use coldpool_operator::OperatorRequest;
use coldpool_protocol::VmCommand;
use coldpool_sim::{Command, ContentSource, ServiceProcess, SyntheticContent, VmHandle, VmSpec};

use super::report::{Record, Section, record};
use super::{Environment, OPERATION_TIMEOUT, create_service_spec, run_program};

const INPUT_SIZES: [usize; 2] = [4 << 20, 1 << 30];
const INPUT_DEVICES: [(&str, &str); 2] = [("zeros", "/dev/zero"), ("random", "/dev/urandom")];
const STATUS_VM_COUNTS: [usize; 2] = [1, 1000];
const DOMAIN: &str = "domain-0";

/// Milliseconds to attach, to evict, and to read back and compare.
type StepTimes = [f64; 3];

fn time_milliseconds<T>(operation: impl FnOnce() -> Result<T>) -> Result<f64> {
    let start = Instant::now();
    operation()?;
    Ok(start.elapsed().as_secs_f64() * 1e3)
}

pub fn measure(environment: &Environment) -> Result<Section> {
    let program = environment.launcher.program.as_os_str();
    let directory = tempfile::tempdir()?;
    let c_program = compile_c_program(environment, directory.path())?;
    let path = directory.path().join("input.ram");
    let (mut client_records, mut command_records) = (Vec::new(), Vec::new());
    for (content_name, device) in INPUT_DEVICES {
        for size_bytes in INPUT_SIZES {
            // `estimate` refuses a dump without any content, so the first byte is not zero.
            io::copy(&mut [1].chain(File::open(device)?).take(size_bytes as u64), &mut File::create(&path)?)?;
            let input = format!("{} MiB, {content_name}", size_bytes >> 20);
            let content = ContentSource::Dump { path: path.clone(), offset_bytes: 0 };
            let spec = VmSpec { guest_thread_count: 1, ..VmSpec::new("vm", size_bytes, content) };
            let start_service = || {
                ServiceProcess::start(
                    &environment.launcher,
                    create_service_spec(std::slice::from_ref(&spec), 1),
                )
            };
            let step_times = [
                ("Rust", time_rust_client(environment, &start_service()?, &spec)?),
                ("C", time_c_client(&c_program, &start_service()?, &path)?),
                ("run", time_preloaded_client(environment, &mut start_service()?, &spec)?),
            ];
            client_records.extend(step_times.map(|(interface, times)| {
                record! {
                    "Input" => input,
                    "Interface" => interface,
                    "Attach, ms" => times[0],
                    "Evict, ms" => times[1],
                    "Read and compare, ms" => times[2],
                }
            }));
            command_records.push(time_command(&input, &[program, "estimate".as_ref(), path.as_ref()])?);
        }
    }
    for vm_count in STATUS_VM_COUNTS {
        let content = ContentSource::Synthetic(SyntheticContent::new(0));
        let specs = (0..vm_count).map(|index| VmSpec::new(format!("vm-{index}"), 1 << 20, content.clone()));
        let mut testbed = environment.start_testbed(specs.collect(), 1)?;
        testbed.attach_all()?;
        let runtime_directory = testbed.service.get_runtime_directory().as_os_str();
        let arguments = [program, "status".as_ref(), "--runtime-dir".as_ref(), runtime_directory];
        command_records.push(time_command(&format!("{vm_count} attached"), &arguments)?);
    }
    Ok(Section { tables: vec![client_records, command_records], charts: Vec::new() })
}

fn time_command(input: &str, arguments: &[&OsStr]) -> Result<Record> {
    let time = time_milliseconds(|| run_program(arguments))?;
    Ok(record! { "Command" => arguments[1].to_str(), "Input" => input, "Time, ms" => time })
}

fn time_rust_client(environment: &Environment, service: &ServiceProcess, spec: &VmSpec) -> Result<StepTimes> {
    let mut vm = VmHandle::spawn(&environment.launcher, spec)?;
    vm.fill()?;
    Ok([
        time_milliseconds(|| vm.attach(service.get_socket_path(DOMAIN)))?,
        time_milliseconds(|| vm.evict_all(OPERATION_TIMEOUT))?,
        time_milliseconds(|| vm.verify_all())?,
    ])
}

/// Under `coldpool run`, a program attaches its memory by offering it to KSM, and the operator evicts it.
fn time_preloaded_client(
    environment: &Environment,
    service: &mut ServiceProcess,
    spec: &VmSpec,
) -> Result<StepTimes> {
    let mut launcher = environment.launcher.clone();
    let socket_path = service.get_socket_path(DOMAIN);
    launcher.wrapper = vec![
        launcher.program.clone().into(),
        "run".into(),
        "--socket".into(),
        socket_path.into(),
        "--".into(),
    ];
    let mut vm = VmHandle::spawn(&launcher, spec)?;
    vm.fill()?;
    let attach_time = time_milliseconds(|| {
        vm.execute::<()>(&Command::MarkMergeable)?;
        service.wait_for_status(OPERATION_TIMEOUT, |status| status.usage.statistics.region_bytes > 0)
    })?;
    let eviction_time = time_milliseconds(|| {
        service.send_request(&OperatorRequest::CommandVm { pid: vm.get_pid(), command: VmCommand::Evict })?;
        service.wait_for_status(OPERATION_TIMEOUT, |status| !status.domains[0].vms[0].is_command_pending)
    })?;
    Ok([attach_time, eviction_time, time_milliseconds(|| vm.verify_all())?])
}

fn compile_c_program(environment: &Environment, directory: &Path) -> Result<PathBuf> {
    let (source_path, c_program) = (directory.join("time_c_api.c"), directory.join("time_c_api"));
    fs::write(&source_path, include_str!("time_c_api.c"))?;
    let library_path = environment.launcher.program.canonicalize()?.with_file_name("libcoldpool.so");
    let include_option = concat!("-I", env!("CARGO_MANIFEST_DIR"), "/../../include");
    run_program(&[
        OsStr::new("cc"),
        "-O2".as_ref(),
        include_option.as_ref(),
        source_path.as_ref(),
        library_path.as_ref(),
        "-o".as_ref(),
        c_program.as_ref(),
    ])?;
    Ok(c_program)
}

fn time_c_client(c_program: &Path, service: &ServiceProcess, input_path: &Path) -> Result<StepTimes> {
    Ok(serde_json::from_slice(&run_program(&[c_program, &service.get_socket_path(DOMAIN), input_path])?)?)
}
