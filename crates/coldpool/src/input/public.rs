//! The inputs of a base: disk images, directories and RAM dumps.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use coldpool_segment::{PAGE_SIZE, Page};
use indicatif::ProgressBar;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags};
use walkdir::WalkDir;

use super::disk::{open_qcow2_disk, open_raw_disk};
use super::format::{Format, detect_format};
use super::{PageFile, open_dump};

const ADVICE: &str = "expected a raw or qcow2 disk image, a directory or a RAM dump";

pub enum PublicInput {
    /// A disk image or a RAM dump.
    Image(PageFile),
    /// A directory, and the path and size of each regular file in it. They are opened one at a time.
    Directory(PathBuf, Vec<(PathBuf, u64)>),
}

impl PublicInput {
    /// A directory's files for which `is_excluded` holds are left out.
    pub fn open(
        path: &Path,
        scratch_directory: &Path,
        is_excluded: impl Fn(&Path) -> bool,
    ) -> anyhow::Result<Self> {
        let metadata = path.metadata()?;
        if metadata.is_dir() {
            let mut files = list_files(path)?;
            files.retain(|(path, _)| !is_excluded(path));
            return Ok(Self::Directory(path.to_owned(), files));
        }
        ensure!(metadata.is_file(), "not a regular file; {ADVICE}");
        let file = File::open(path)?;
        Ok(Self::Image(match detect_format(&file)? {
            Format::Raw | Format::Elf => open_dump(path)?,
            Format::RawDisk => open_raw_disk(path, file)?,
            Format::Qcow2 => open_qcow2_disk(path, file, scratch_directory)?,
            Format::Unsupported(description) => bail!("this is {description}; {ADVICE}"),
        }))
    }

    pub fn get_size(&self) -> u64 {
        match self {
            Self::Image(file) => file.get_size() as u64,
            Self::Directory(_, files) => {
                files.iter().map(|(_, size)| size.next_multiple_of(PAGE_SIZE as u64)).sum()
            }
        }
    }

    /// Calls `visit` with each page in order, except perhaps those in holes.
    pub fn visit_pages(
        &self,
        progress: &ProgressBar,
        mut visit: impl FnMut(&Page) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut buffer = Vec::new();
        let mut visit_file = |file: &PageFile| {
            file.list_chunks().try_for_each(|indexes| {
                progress.inc((indexes.len() * PAGE_SIZE) as u64);
                file.read_chunk(indexes, &mut buffer)?.iter().try_for_each(&mut visit)
            })
        };
        match self {
            Self::Image(file) => visit_file(file),
            Self::Directory(directory, files) => files.iter().try_for_each(|(path, size)| {
                let open_file =
                    || PageFile::new(path, open_listed_file(directory, path)?, std::iter::once(0..*size));
                visit_file(&open_file().with_context(|| path.display().to_string())?)
            }),
        }
    }
}

/// Follows no symbolic link and enters no other mount or subvolume, since each could lead to the host's own files.
fn list_files(directory: &Path) -> anyhow::Result<Vec<(PathBuf, u64)>> {
    let get_status =
        |path: &Path, flags| rustix::fs::statx(CWD, path, flags, StatxFlags::MNT_ID | StatxFlags::SIZE);
    let (mount_id, mut files) = (get_status(directory, AtFlags::empty())?.stx_mnt_id, Vec::new());
    let mut entries = WalkDir::new(directory).sort_by_file_name().min_depth(1).into_iter();
    let device = directory.metadata()?.dev();
    while let Some(entry) = entries.next().transpose()? {
        let status = get_status(entry.path(), AtFlags::SYMLINK_NOFOLLOW)
            .with_context(|| entry.path().display().to_string())?;
        let is_mount_point = status.stx_mnt_id != mount_id;
        if entry.file_type().is_dir() && (is_mount_point || entry.metadata()?.dev() != device) {
            entries.skip_current_dir();
        } else if entry.file_type().is_file() && !is_mount_point {
            files.push((entry.into_path(), status.stx_size));
        }
    }
    Ok(files)
}

/// Fails if a part of `path` has become a symbolic link or a mount point since [`list_files`].
fn open_listed_file(directory: &Path, path: &Path) -> anyhow::Result<File> {
    let (root, relative_path) = (File::open(directory)?, path.strip_prefix(directory)?);
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
    let resolve_flags = ResolveFlags::NO_XDEV | ResolveFlags::NO_SYMLINKS;
    Ok(rustix::fs::openat2(root, relative_path, flags, Mode::empty(), resolve_flags)?.into())
}
