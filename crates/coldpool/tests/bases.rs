//! The life of a public base in a running service: loaded, pinned, replaced, removed and recovered.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use coldpool_operator::{BaseState, HostStatus};
use coldpool_sim::{ContentSource, Launcher, ServiceProcess, ServiceSpec, VmHandle, VmSpec, wait_until};
use coldpool_testbed::recorded_load::write_collision;
use coldpool_testbed::{PAGE_SIZE, SyntheticContent};
use tempfile::TempDir;
use twox_hash::XxHash3_64;

const PROGRAM_PATH: &str = env!("CARGO_BIN_EXE_coldpool");
const TIMEOUT: Duration = Duration::from_secs(60);
const IMAGE_BYTES: usize = 16 << 20;
const ISOLATING_DOMAIN: &str = "[[domain]]\nname = \"default\"\nisolate_vms = true\n";
const SHARING_DOMAIN: &str = "[[domain]]\nname = \"default\"\nisolate_vms = false\n";

/// A file of incompressible pages, so that only a base can make them small.
struct Image {
    directory: TempDir,
    base_path: PathBuf,
}

impl Image {
    fn build(seed: u64) -> Result<Self> {
        Self::from_content(&generate_content(seed))
    }

    fn from_content(content: &[u8]) -> Result<Self> {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        fs::create_dir(directory.path().join("files"))?;
        fs::write(directory.path().join("files/content"), content)?;
        let mut command = std::process::Command::new(PROGRAM_PATH);
        let output =
            command.current_dir(&directory).args(["base", "build", "--output", "base", "files"]).output()?;
        assert!(output.status.success(), "{output:?}");
        Ok(Self { base_path: directory.path().join("base"), directory })
    }

    fn start_evicted_vm(&self, launcher: &Launcher, socket_path: PathBuf) -> Result<VmHandle> {
        let content =
            ContentSource::Dump { path: self.directory.path().join("files/content"), offset_bytes: 0 };
        let mut vm = VmHandle::spawn(launcher, &VmSpec::new("vm", IMAGE_BYTES, content))?;
        vm.attach(socket_path)?;
        vm.fill()?;
        assert_eq!(vm.evict_all(TIMEOUT)?, vm.get_page_count());
        Ok(vm)
    }

    fn start_vm(&self, service: &ServiceProcess) -> Result<VmHandle> {
        self.start_evicted_vm(&Launcher::new(PROGRAM_PATH), service.get_socket_path("default"))
    }
}

fn generate_content(seed: u64) -> Vec<u8> {
    let hash = |index: usize| XxHash3_64::oneshot_with_seed(seed, &index.to_le_bytes()).to_le_bytes();
    (0..IMAGE_BYTES / 8).flat_map(hash).collect()
}

fn build_config(budget: &str, bases: &[&Path], domains: &str) -> String {
    format!("budget = \"{budget}\"\nbases = {bases:?}\n{domains}")
}

fn list_states(status: &HostStatus) -> Vec<BaseState> {
    status.bases.iter().map(|base| base.state).collect()
}

fn wait_for_states(service: &mut ServiceProcess, states: &[BaseState]) -> Result<HostStatus> {
    service.wait_for_status(TIMEOUT, |status| list_states(status) == states)
}

fn start_service(config: &str) -> Result<ServiceProcess> {
    let mut service = ServiceProcess::start(&Launcher::new(PROGRAM_PATH), ServiceSpec::from_config(config))?;
    service.wait_for_status(TIMEOUT, |status| !list_states(status).contains(&BaseState::Loading))?;
    Ok(service)
}

/// The inode numbers and sizes of the process's memfds with `name`.
fn list_files(pid: u32, name: &str) -> Result<BTreeSet<(u64, u64)>> {
    let has_name = |entry: &fs::DirEntry| {
        fs::read_link(entry.path()).is_ok_and(|target| target.to_string_lossy().contains(name))
    };
    let entries = fs::read_dir(format!("/proc/{pid}/fd"))?.flatten().filter(has_name);
    Ok(entries
        .filter_map(|entry| fs::metadata(entry.path()).ok())
        .map(|file| (file.ino(), file.len()))
        .collect())
}

fn list_bases(pid: u32) -> Result<BTreeSet<(u64, u64)>> {
    list_files(pid, "coldpool-base")
}

fn is_stored_as_references(vm: &VmHandle) -> Result<bool> {
    let segment_bytes: u64 = list_files(vm.get_pid(), "coldpool-segment")?.iter().map(|(_, size)| size).sum();
    Ok(segment_bytes < IMAGE_BYTES as u64 / 50)
}

fn reload_and_wait_for_log(service: &mut ServiceProcess, config: &str, text: &str) -> Result<()> {
    let count = service.read_log().matches(text).count();
    service.reload_config(config)?;
    wait_until(TIMEOUT, text, || Ok(service.read_log().matches(text).count() > count))
}

#[test]
fn isolated_vms_share_only_the_base_and_read_it_with_the_service_dead() -> Result<()> {
    let (image, private_image) = (Image::build(1)?, Image::build(2)?);
    let mut service = start_service(&build_config("512MiB", &[&image.base_path], ""))?;
    let mut expected_bases = service.get_status()?.bases;
    let mut vms = [&image, &image, &private_image, &private_image]
        .map(|image| image.start_vm(&service))
        .into_iter()
        .collect::<Result<Vec<_>>>()?;
    let status = service.compact(TIMEOUT)?;
    let service_bases = list_bases(service.get_pid().context("the service runs")?)?;
    for (vm, is_public) in vms.iter().zip([true, true, false, false]) {
        assert_eq!(is_stored_as_references(vm)?, is_public);
        assert_eq!(list_bases(vm.get_pid())?, service_bases);
        assert!(!fs::read_to_string(format!("/proc/{}/maps", vm.get_pid()))?.contains("coldpool-base"));
    }
    // Each page of two VMs is a record of 7 bytes instead of 4,096.
    expected_bases[0].saved_bytes = 2 * (IMAGE_BYTES - IMAGE_BYTES / 4096 * 7);
    assert_eq!(serde_json::to_value(&status.bases)?, serde_json::to_value(expected_bases)?);
    assert!((IMAGE_BYTES..IMAGE_BYTES / 10 * 11).contains(&status.base_bytes), "{}", status.base_bytes);
    service.kill();
    vms.iter_mut().try_for_each(|vm| vm.verify_all().map(drop))
}

#[test]
fn status_shows_each_tier_and_the_saving_of_a_base_also_after_a_restart() -> Result<()> {
    let image = Image::build(1)?;
    let mut service = start_service(&build_config("512MiB", &[&image.base_path], ""))?;
    let _vm = image.start_vm(&service)?;
    let has_figures = |status: &HostStatus, is_dense: bool| {
        let usage = &status.usage;
        [usage.fast_bytes, usage.dense_bytes]
            == if is_dense { [0, usage.object_bytes] } else { [usage.object_bytes, 0] }
            && status.bases[0].saved_bytes == IMAGE_BYTES - IMAGE_BYTES / 4096 * 7
    };
    service.wait_for_status(TIMEOUT, |status| has_figures(status, false))?;
    service.compact(TIMEOUT)?;
    service.wait_for_status(TIMEOUT, |status| has_figures(status, true))?;
    service.restart()?;
    service.wait_for_status(TIMEOUT, |status| has_figures(status, true))?;
    let mut command = std::process::Command::new(PROGRAM_PATH);
    let output = command.args(["status", "--runtime-dir"]).arg(service.get_runtime_directory()).output()?;
    let text = String::from_utf8(output.stdout)?;
    assert!(text.contains("0 B fast") && text.contains("and saves 16.0 MiB"), "{text}");
    Ok(())
}

#[test]
fn domain_with_a_list_of_its_own_uses_only_that() -> Result<()> {
    let images = [Image::build(1)?, Image::build(2)?];
    let domain = format!("{ISOLATING_DOMAIN}bases = [{:?}]\n", images[1].base_path);
    let service = start_service(&build_config("512MiB", &[&images[0].base_path], &domain))?;
    assert!(!is_stored_as_references(&images[0].start_vm(&service)?)?);
    assert!(is_stored_as_references(&images[1].start_vm(&service)?)?);
    Ok(())
}

#[test]
fn restart_adopts_the_copy_that_vms_hold_even_without_a_ledger() -> Result<()> {
    let image = Image::build(1)?;
    let mut service = start_service(&build_config("512MiB", &[&image.base_path], ""))?;
    let mut vm = image.start_vm(&service)?;
    let (bases, base_bytes) = (list_bases(vm.get_pid())?, service.get_status()?.base_bytes);
    for should_delete_ledger in [false, true] {
        service.kill();
        if should_delete_ledger {
            fs::remove_dir_all(service.get_runtime_directory().join("ledger"))?;
        }
        service.restart()?;
        assert_eq!(wait_for_states(&mut service, &[BaseState::Loaded])?.base_bytes, base_bytes);
        assert_eq!(list_bases(service.get_pid().context("the service runs")?)?, bases);
    }
    assert_eq!(list_bases(image.start_vm(&service)?.get_pid())?, bases);
    vm.verify_all().map(drop)
}

#[test]
fn paused_vm_cannot_withhold_a_base_and_moves_to_the_new_copy_when_it_resumes() -> Result<()> {
    let image = Image::build(1)?;
    for domain in [ISOLATING_DOMAIN, SHARING_DOMAIN] {
        let mut service = start_service(&build_config("512MiB", &[&image.base_path], domain))?;
        let mut vm = image.start_vm(&service)?;
        let base_bytes = service.get_status()?.base_bytes;
        vm.pause()?;
        service.restart()?;
        let status = wait_for_states(&mut service, &[BaseState::Loaded, BaseState::Retired])?;
        assert_eq!(status.base_bytes, 2 * base_bytes);
        vm.resume()?;
        service.wait_for_status(TIMEOUT, |status| status.base_bytes == base_bytes)?;
        assert_eq!(list_bases(vm.get_pid())?, list_bases(service.get_pid().context("the service runs")?)?);
        assert!(is_stored_as_references(&vm)?);
        vm.verify_all()?;
    }
    Ok(())
}

#[test]
fn replaced_base_stays_charged_until_its_last_holder_has_moved_on() -> Result<()> {
    let [image, new_image] = [Image::build(1)?, Image::build(2)?];
    for domain in [ISOLATING_DOMAIN, SHARING_DOMAIN] {
        let mut service = start_service(&build_config("512MiB", &[&image.base_path], domain))?;
        let mut vms = [image.start_vm(&service)?, image.start_vm(&service)?];
        let base_bytes = service.get_status()?.base_bytes;
        vms[0].pause()?;
        service.reload_config(&build_config("512MiB", &[&new_image.base_path], domain))?;
        for _ in 0..2 {
            let status = wait_for_states(&mut service, &[BaseState::Loaded, BaseState::Retired])?;
            assert_eq!(status.base_bytes, 2 * base_bytes);
            service.restart()?;
        }
        vms[0].resume()?;
        service.wait_for_status(TIMEOUT, |status| {
            status.base_bytes == base_bytes && list_states(status) == [BaseState::Loaded]
        })?;
        assert!(is_stored_as_references(&new_image.start_vm(&service)?)?);
        service.kill();
        for vm in &mut vms {
            assert_eq!(list_bases(vm.get_pid())?, BTreeSet::new());
            vm.verify_all()?;
        }
    }
    Ok(())
}

/// Evicts a VM of `image` with `old_bases`, and returns it once `new_bases` have replaced them.
fn replace_bases(image: &Image, old_bases: &[Image], new_bases: &[Image]) -> Result<VmHandle> {
    let [old_config, new_config] = [old_bases, new_bases].map(|images| {
        build_config("512MiB", &images.iter().map(|image| &*image.base_path).collect::<Vec<_>>(), "")
    });
    let mut service = start_service(&old_config)?;
    let mut vm = image.start_vm(&service)?;
    service.compact(TIMEOUT)?;
    reload_and_wait_for_bases(&mut service, &new_config, &new_bases[0])?;
    wait_for_states(&mut service, &vec![BaseState::Loaded; new_bases.len()])?;
    vm.verify_all()?;
    Ok(vm)
}

fn reload_and_wait_for_bases(
    service: &mut ServiceProcess,
    config: &str,
    image: &Image,
) -> Result<HostStatus> {
    service.reload_config(config)?;
    service.wait_for_status(TIMEOUT, |status| {
        status.bases.iter().any(|base| base.path.as_deref() == image.base_path.to_str())
    })
}

#[test]
fn vm_with_more_than_half_of_the_permitted_bases_moves_to_their_replacements() -> Result<()> {
    let mut content = generate_content(1);
    let image = Image::from_content(&content)?;
    let chunk_bytes = IMAGE_BYTES.div_ceil(17).next_multiple_of(PAGE_SIZE);
    let build_bases =
        |content: &[u8]| content.chunks(chunk_bytes).map(Image::from_content).collect::<Result<Vec<_>>>();
    let old_bases = build_bases(&content)?;
    content.iter_mut().step_by(chunk_bytes).for_each(|byte| *byte ^= 1);
    replace_bases(&image, &old_bases, &build_bases(&content)?).map(drop)
}

#[test]
fn page_that_collides_with_one_of_the_new_base_does_not_retain_the_old_base() -> Result<()> {
    let [old_image, new_image] = [1, 2].map(|variant| {
        let mut content = generate_content(1);
        write_collision(&mut content.as_chunks_mut().0[100], variant);
        Image::from_content(&content).map(|image| [image])
    });
    let old_image = old_image?;
    assert!(is_stored_as_references(&replace_bases(&old_image[0], &old_image, &new_image?)?)?);
    Ok(())
}

#[test]
fn pages_stay_on_a_retired_base_while_its_replacement_waits_for_memory() -> Result<()> {
    let (image, mut content) = (Image::build(1)?, generate_content(1));
    content.extend([2, 3].into_iter().flat_map(generate_content));
    let new_image = Image::from_content(&content)?;
    let settings = format!("spill_dir = {:?}", image.directory.path());
    let mut service = start_service(&build_config("512MiB", &[&image.base_path], &settings))?;
    let mut vm = image.start_vm(&service)?;
    let spec = VmSpec::new("idle", 1 << 30, ContentSource::Synthetic(SyntheticContent::new(1)));
    let mut idle_vm = VmHandle::spawn(&Launcher::new(PROGRAM_PATH), &spec)?;
    idle_vm.attach(service.get_socket_path("default"))?;
    idle_vm.pause()?;
    reload_and_wait_for_bases(
        &mut service,
        &build_config("512MiB", &[&new_image.base_path], &settings),
        &new_image,
    )?;
    wait_for_states(&mut service, &[BaseState::Skipped, BaseState::Retired])?;
    idle_vm.resume()?;
    wait_for_states(&mut service, &[BaseState::Loaded])?;
    assert!(is_stored_as_references(&vm)?);
    vm.verify_all().map(drop)
}

#[test]
fn unusable_base_fails_a_reload_and_is_skipped_by_a_start() -> Result<()> {
    let [image, truncated, damaged, large] =
        [1, 2, 3, 4].map(|seed| Image::build(seed).expect("the base is built"));
    let open = |image: &Image| fs::File::options().write(true).open(&image.base_path);
    open(&truncated)?.set_len(IMAGE_BYTES as u64)?;
    open(&damaged)?.write_all_at(&[0; 8], IMAGE_BYTES as u64 / 2)?;
    let missing_path = image.directory.path().join("missing");
    for (path, cause) in [
        (&truncated.base_path, "the base is truncated"),
        (&damaged.base_path, "does not match its digest"),
        (&large.base_path, "left beside the VMs"),
        (&missing_path, "No such file"),
    ] {
        let mut service = start_service(&build_config("40MiB", &[&image.base_path], ""))?;
        reload_and_wait_for_log(&mut service, &build_config("41MiB", &[path], ""), "the reload failed")?;
        let status = service.get_status()?;
        assert!(service.read_log().contains(cause), "{}", service.read_log());
        assert_eq!((status.budget_bytes, list_states(&status)), (40 << 20, vec![BaseState::Loaded]));

        let budget = if path == &large.base_path { "24MiB" } else { "40MiB" };
        let mut service = start_service(&build_config(budget, &[path], ""))?;
        let status = service.wait_for_status(TIMEOUT, |status| status.base_bytes == 0)?;
        assert_eq!(list_states(&status), [BaseState::Skipped]);
        assert!(
            status.bases[0].error.as_ref().is_some_and(|error| error.contains(cause)),
            "{:?}",
            status.bases
        );
        let mut command = std::process::Command::new(PROGRAM_PATH);
        let output =
            command.args(["status", "--runtime-dir"]).arg(service.get_runtime_directory()).output()?;
        assert!(String::from_utf8(output.stdout)?.contains(&format!("base {} skipped: ", path.display())));
    }
    Ok(())
}

#[test]
fn added_base_takes_its_memory_from_allowances_and_recompression_uses_it() -> Result<()> {
    let image = Image::build(1)?;
    let mut service = start_service(&build_config("512MiB", &[], ""))?;
    let mut vm = image.start_vm(&service)?;
    assert!(!is_stored_as_references(&vm)?);
    service.reload_config(&build_config("512MiB", &[&image.base_path], ""))?;
    let status = wait_for_states(&mut service, &[BaseState::Loaded])?;
    assert!(status.committed_bytes <= status.budget_bytes);
    service.compact(TIMEOUT)?;
    assert!(is_stored_as_references(&vm)?);
    vm.verify_all().map(drop)
}
