//! What `coldpool base build` must leave out or refuse.

use std::fs;
use std::process::Command;

use anyhow::Result;
use coldpool_segment::PAGE_SIZE;

use crate::base::run_base;
use crate::estimate::generate_random_bytes;
use crate::support::{PROGRAM, run_command};

#[test]
fn nothing_that_is_mounted_into_a_directory_enters_the_base() -> Result<()> {
    let directory = tempfile::tempdir()?;
    for name in ["tree/directory", "private"] {
        fs::create_dir_all(directory.path().join(name))?;
    }
    for name in ["tree/public", "tree/file", "private/first", "private/second"] {
        fs::write(directory.path().join(name), generate_random_bytes(PAGE_SIZE)?)?;
    }
    let script = "mount --bind private/first tree/file && mount --bind private tree/directory && \
                  \"$0\" base build --output image.base tree";
    let arguments = ["--mount", "sh", "-c", script, PROGRAM];
    run_command(Command::new("unshare").args(arguments).current_dir(&directory)).assert_success();
    assert_eq!(run_base(directory.path(), "info --json image.base").parse_json()["page_count"], 1);
    Ok(())
}
