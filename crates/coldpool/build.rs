//! Builds the preload library, which the executable embeds because `cargo install` installs nothing else.
//!
//! Stable cargo cannot depend on another package's shared library, so this runs a second cargo.
//! See `journal/embedding-the-preload-library.md`.

use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if cfg!(clippy) {
        return;
    }
    let read_variable = |name| env::var(name).expect("cargo sets this variable for build scripts");
    let (target, profile_directory) = (read_variable("TARGET"), read_variable("PROFILE"));
    let profile = if profile_directory == "release" { "release" } else { "dev" };
    let target_directory = PathBuf::from(read_variable("OUT_DIR"));
    let status = Command::new(read_variable("CARGO"))
        .args(["build", "--package", "coldpool-preload", "--target", &target, "--profile", profile])
        .args(["--config", &format!("profile.{profile}.debug=false")])
        .args(["--config", &format!("profile.{profile}.strip='debuginfo'")])
        .arg("--target-dir")
        .arg(&target_directory)
        // The outer cargo holds a lock on its build directory.
        .env("CARGO_BUILD_BUILD_DIR", &target_directory)
        .status()
        .expect("cannot run cargo");
    assert!(status.success(), "building coldpool-preload failed: {status}");

    let library_path = target_directory.join(target).join(profile_directory).join("libcoldpool_preload.so");
    println!("cargo::rustc-env=PRELOAD_LIBRARY_PATH={}", library_path.display());
    // A Makefile rule: "library: source source ...", with spaces in paths escaped.
    let rule = fs::read_to_string(library_path.with_extension("d")).expect("cargo writes a dependency file");
    for source_path in rule.trim().replace("\\ ", "\0").split(' ').skip(1) {
        println!("cargo::rerun-if-changed={}", source_path.replace('\0', " "));
    }
    println!("cargo::rerun-if-changed=../../Cargo.toml");
    println!("cargo::rerun-if-changed=../../Cargo.lock");
}
