//! Builds C programs against the header and the shared library, and runs them against a service.

use std::path::Path;
use std::process::{Command, Output};
use std::{env, thread};

use coldpool_protocol::{DomainName, paths};
use coldpool_service::{Config, DomainConfig, Service};

const CRATE_DIRECTORY: &str = env!("CARGO_MANIFEST_DIR");

fn run_to_success(command: &mut Command) -> Output {
    let output = command.current_dir(CRATE_DIRECTORY).output().unwrap();
    assert!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
    output
}

fn run_c_program(source_path: &str) -> Output {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let domain: DomainName = "test".parse().unwrap();
    let config = Config::new(directory.path().to_owned(), 256 << 20, vec![DomainConfig::new(domain.clone())]);
    let service = Service::start(config).unwrap();
    let service_handle = service.get_handle();
    let service_thread = thread::spawn(|| service.run());

    let library_path = env::current_exe().unwrap().with_file_name("libcoldpool_test.so");
    let program_path =
        Path::new(env!("CARGO_TARGET_TMPDIR")).join(Path::new(source_path).file_stem().unwrap());
    let flags = ["-Wall", "-Wextra", "-Werror", "-I../../include", source_path, "-o"];
    run_to_success(Command::new("cc").args(flags).args([&program_path, &library_path]));
    let socket_path = paths::get_domain_socket_path(directory.path(), &domain);
    let output = run_to_success(Command::new(program_path).arg(socket_path));

    service_handle.shut_down();
    service_thread.join().unwrap().unwrap();
    output
}

#[test]
fn header_matches_the_rust_source() {
    let config = cbindgen::Config::from_file(Path::new(CRATE_DIRECTORY).join("cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new().with_config(config);
    let mut header = Vec::new();
    builder.with_src(Path::new(CRATE_DIRECTORY).join("src/lib.rs")).generate().unwrap().write(&mut header);
    expect_test::expect_file!["../../../include/coldpool.h"].assert_eq(&String::from_utf8(header).unwrap());
}

#[test]
fn example_evicts_and_reads_back() {
    let output = run_c_program("../../examples/pool_memory.c");
    assert_eq!(String::from_utf8_lossy(&output.stdout), "evicted 4096 pages and read them back\n");
}

#[test]
fn bad_arguments_give_an_errno_and_lose_nothing() {
    let errors = String::from_utf8(run_c_program("tests/error_codes.c").stderr).unwrap();
    assert!(errors.contains("shared memory"), "{errors}");
}
