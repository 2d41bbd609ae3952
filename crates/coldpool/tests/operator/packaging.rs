//! The generated and the installed documentation, and the systemd unit.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use crate::support::{PROGRAM, get_packaging_path, get_repository_path, run_coldpool, run_command};

#[test]
fn every_listed_subcommand_has_a_man_page_and_completions() -> Result<()> {
    let directory = tempfile::tempdir()?;
    run_coldpool(["generate".as_ref(), directory.path()]).assert_success();
    let help = run_coldpool(["--help"]).assert_success();
    let lines = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let names =
        lines.filter_map(|line| line.strip_prefix("  ")?.split(' ').next()).filter(|name| !name.is_empty());
    let names: Vec<_> = names.take_while(|name| *name != "help").collect();
    assert!(names.contains(&"serve") && names.contains(&"estimate"), "{help}");

    let read_file = |relative_path: &str| fs::read_to_string(directory.path().join(relative_path));
    for name in names {
        assert!(read_file(&format!("man/man1/coldpool-{name}.1"))?.contains(".SH OPTIONS"));
        for path in ["bash-completion/completions/coldpool.bash", "zsh/vendor-completions/_coldpool"] {
            assert!(read_file(path)?.contains(name), "{path} lacks {name}");
        }
    }
    Ok(())
}

/// Builds the package in `directory`, and returns a tree with its files and its `DEBIAN` directory.
fn extract_package(directory: &Path) -> Result<PathBuf> {
    symlink(PROGRAM, directory.join("coldpool"))?;
    for library_name in ["libcoldpool.so", "libcoldpool_preload.so"] {
        fs::write(directory.join(library_name), "")?;
    }
    let mut command = Command::new(get_packaging_path("build-deb"));
    command.envs(["BINARY_DIRECTORY", "CARGO_TARGET_DIR"].map(|name| (name, directory)));
    let package_path = run_command(command.env("DPKG_DEB_COMPRESSOR_TYPE", "none")).assert_success();
    let root = directory.join("root");
    run_command(Command::new("dpkg-deb").args(["--raw-extract", package_path.trim()]).arg(&root))
        .assert_success();
    Ok(root)
}

#[test]
fn every_link_and_every_reference_to_the_manual_works_in_the_installed_documentation() -> Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let root = extract_package(directory.path())?;

    let documentation_directory = root.join("usr/share/doc/coldpool");
    run_command(Command::new(get_repository_path("tools/check-links.py")).arg(&documentation_directory))
        .assert_success();
    for file_name in ["coldpool.service", "coldpool.toml"] {
        let text = fs::read_to_string(get_packaging_path(file_name))?;
        let page = text.split_once("/usr/share/doc/coldpool/").and_then(|(_, rest)| rest.lines().next());
        assert!(
            page.is_some_and(|page| documentation_directory.join(page).is_file()),
            "{file_name} names {page:?}"
        );
    }
    Ok(())
}

#[test]
fn the_manual_describes_every_key() -> Result<()> {
    let manual = fs::read_to_string(get_repository_path("docs/operations.md"))?;
    let config = run_coldpool(["serve", "--check", "--budget=1G"]).parse_json();
    for (prefix, table) in [("", &config), ("domain.", &config["domain"][0])] {
        for key in table.as_object().unwrap().keys() {
            assert!(manual.contains(&format!(" `{prefix}{key}`")), "operations.md lacks {prefix}{key}");
        }
    }
    Ok(())
}

#[test]
fn systemd_accepts_the_unit_and_rates_its_exposure_below_2() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let unit_path = directory.path().join("coldpool.service");
    let unit = fs::read_to_string(get_packaging_path("coldpool.service"))?;
    fs::write(&unit_path, unit.replace("/usr/bin/coldpool", PROGRAM))?;
    let analyze_unit =
        |arguments: &[&str]| run_command(Command::new("systemd-analyze").args(arguments).arg(&unit_path));

    let outcome = analyze_unit(&["verify", "--man=no"]);
    assert!(!outcome.stderr.contains("coldpool.service"), "{}", outcome.stderr);
    outcome.assert_success();
    analyze_unit(&["security", "--offline=true", "--threshold=20"]).assert_success();
    Ok(())
}
