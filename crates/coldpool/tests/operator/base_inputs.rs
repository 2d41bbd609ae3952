//! What `coldpool base build` must leave out or refuse.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::{Command, Stdio};

use anyhow::Result;
use coldpool_segment::PAGE_SIZE;
use coldpool_sim::{Launcher, wait_until};
use gptman::GPT;

use crate::base::{run_base, run_qemu_img, write_gpt_disk};
use crate::estimate::generate_random_bytes;
use crate::support::{MIB, PROGRAM, TIMEOUT, run_command};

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

#[test]
fn previous_output_among_the_inputs_does_not_enter_the_base() -> Result<()> {
    let directory = tempfile::tempdir()?;
    fs::write(directory.path().join("ram"), generate_random_bytes(4 * PAGE_SIZE)?)?;
    let build_base = |inputs| run_base(directory.path(), &format!("build --output image.base {inputs}"));
    let expected = build_base(".").assert_success();
    assert_eq!(build_base(".").assert_success(), expected);
    build_base("image.base ram").assert_failure("this is a base");
    Ok(())
}

#[test]
fn overlapping_builds_of_one_output_each_succeed_and_leave_one_whole_base() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let page_counts = [1024, 2048];
    for count in page_counts {
        fs::write(directory.path().join(count.to_string()), generate_random_bytes(count * PAGE_SIZE)?)?;
    }
    let path = directory.path();
    std::thread::scope(|scope| {
        for count in page_counts {
            scope.spawn(move || {
                run_base(path, &format!("build --output image.base {count}")).assert_success()
            });
        }
    });
    let page_count = run_base(path, "info --json image.base").parse_json()["page_count"].take();
    assert!(page_counts.iter().any(|count| page_count == *count), "{page_count}");
    assert_eq!(fs::read_dir(path)?.count(), 3);
    Ok(())
}

#[test]
fn truncated_qcow2_image_is_refused() -> Result<()> {
    let directory = tempfile::tempdir()?;
    fs::write(directory.path().join("disk.raw"), generate_random_bytes(2 * MIB + PAGE_SIZE)?)?;
    run_qemu_img(directory.path(), "convert -f raw -O qcow2 disk.raw disk.qcow2");
    let build_base = || run_base(directory.path(), "build --output image.base disk.qcow2");
    build_base().assert_success();
    let image = File::options().write(true).open(directory.path().join("disk.qcow2"))?;
    // The first cut lies within the only page of the last cluster.
    for length in [image.metadata()?.len().next_multiple_of(64 << 10) - (62 << 10), 1 << 20] {
        image.set_len(length)?;
        build_base().assert_failure("truncated");
    }
    Ok(())
}

#[test]
fn qcow2_image_whose_last_compressed_cluster_is_truncated_is_refused() -> Result<()> {
    let directory = tempfile::tempdir()?;
    // Each byte has 4 random bits, so that `qemu-img` compresses the clusters.
    let bytes: Vec<_> = generate_random_bytes(MIB)?.into_iter().map(|byte| byte & 0xf).collect();
    fs::write(directory.path().join("disk.raw"), bytes)?;
    run_qemu_img(directory.path(), "convert -c -f raw -O qcow2 disk.raw disk.qcow2");
    let build_base = || run_base(directory.path(), "build --output image.base disk.qcow2");
    let (expected, path) = (build_base().assert_success(), directory.path().join("disk.qcow2"));
    let (image, length) = (File::options().write(true).open(&path)?, path.metadata()?.len());
    // Only the padding to a whole sector is missing, as in an image that QEMU itself has written.
    let data_length = fs::read(&path)?.iter().rposition(|byte| *byte != 0).unwrap() as u64 + 1;
    image.set_len(length.min(data_length + 4))?;
    assert_eq!(build_base().assert_success(), expected);
    for missing_bytes in [20, 700] {
        image.set_len(data_length - missing_bytes)?;
        build_base().assert_failure("truncated");
    }
    Ok(())
}

#[test]
fn killed_build_leaves_no_file() -> Result<()> {
    let (input_directory, output_directory) = (tempfile::tempdir()?, tempfile::tempdir()?);
    // Each link is read anew, so the build would take minutes.
    let input_path = input_directory.path().join("file");
    fs::write(&input_path, generate_random_bytes(32 * MIB)?)?;
    (0..10_000)
        .try_for_each(|index| fs::hard_link(&input_path, input_path.with_extension(index.to_string())))?;
    let output_option = format!("--output={}/image.base", output_directory.path().display());
    let arguments = ["base", "build", &output_option, &input_directory.path().to_string_lossy()];
    let mut build = Launcher::new(PROGRAM).spawn_process(arguments, Stdio::null())?;
    wait_until(TIMEOUT, "the output file", || {
        let mut targets = fs::read_dir(format!("/proc/{}/fd", build.get_pid()))?
            .flat_map(|entry| entry?.path().read_link());
        Ok(targets.any(|target| target.starts_with(&output_directory)))
    })?;
    build.kill();
    assert_eq!(fs::read_dir(&output_directory)?.count(), 0);
    Ok(())
}

#[test]
fn base_is_readable_whatever_the_umask() -> Result<()> {
    let directory = tempfile::tempdir()?;
    fs::write(directory.path().join("ram"), generate_random_bytes(PAGE_SIZE)?)?;
    let arguments = ["-c", "umask 077; \"$0\" base build --output image.base ram", PROGRAM];
    run_command(Command::new("sh").args(arguments).current_dir(&directory)).assert_success();
    assert_eq!(directory.path().join("image.base").metadata()?.mode() & 0o777, 0o644);
    Ok(())
}

#[test]
fn malformed_gpt_header_is_replaced_by_its_backup() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("gpt.raw");
    write_gpt_disk(path.clone(), &generate_random_bytes(2 * PAGE_SIZE)?)?;
    let mut file = File::options().read(true).write(true).open(path)?;
    let mut header = GPT::find_from(&mut file)?.header;
    header.number_of_partition_entries = u32::MAX;
    for (offset, value) in [(16, header.generate_crc32_checksum()), (80, u32::MAX)] {
        file.write_all_at(&value.to_le_bytes(), 512 + offset)?;
    }
    assert!(
        run_base(directory.path(), "build --output image.base gpt.raw")
            .assert_success()
            .contains(" 2 distinct pages")
    );
    Ok(())
}
