//! The inputs of a base: disk images, directories and RAM dumps.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use coldpool_segment::{PAGE_SIZE, Page};
use indicatif::ProgressBar;
use walkdir::WalkDir;

use super::disk::{open_qcow2_disk, open_raw_disk};
use super::format::{Format, detect_format};
use super::{PageFile, open_dump};

const ADVICE: &str = "expected a raw or qcow2 disk image, a directory or a RAM dump";

pub enum PublicInput {
    /// A disk image or a RAM dump.
    Image(PageFile),
    /// The path and size of each regular file. They are opened one at a time.
    Directory(Vec<(PathBuf, u64)>),
}

impl PublicInput {
    pub fn open(path: &Path, scratch_directory: &Path) -> anyhow::Result<Self> {
        let metadata = path.metadata()?;
        if metadata.is_dir() {
            return list_files(path).map(Self::Directory);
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
            Self::Directory(files) => {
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
            Self::Directory(files) => files.iter().try_for_each(|(path, size)| {
                let open_file = || PageFile::new(path, File::open(path)?, std::iter::once(0..*size));
                visit_file(&open_file().with_context(|| path.display().to_string())?)
            }),
        }
    }
}

/// Follows no symbolic link and enters no other file system, since either could lead to the host's own files.
fn list_files(directory: &Path) -> anyhow::Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in WalkDir::new(directory).same_file_system(true).sort_by_file_name() {
        let entry = entry?;
        if entry.file_type().is_file() {
            files.push((entry.path().to_owned(), entry.metadata()?.len()));
        }
    }
    Ok(files)
}
