//! `coldpool base`: builds and inspects public bases.

use std::collections::HashSet;
use std::fs::{self, File, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use coldpool_segment::{
    BASE_FORMAT_VERSION, Base, BaseBuilder, BaseCodec, BaseError, BaseHeader, BasePageEncoder, Fingerprint,
    PAGE_SIZE, Page, find_fill_pattern,
};
use rayon::prelude::*;
use rustix::fs::{AtFlags, CWD, linkat};
use serde::Serialize;

use crate::input::PublicInput;
use crate::progress::start_progress_bar;
use crate::text_table::format_bytes;

/// New pages that are compressed together, on all CPUs.
const BATCH_PAGES: usize = 8192;

/// Build or inspect a public base, whose pages all VMs share without trusting each other
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Build a base from public images, files and golden RAM dumps
    ///
    /// Every VM can read the whole base, so the inputs must hold no secret and no tenant's data. The same
    /// inputs in the same order give the same base. Building uses every CPU, and needs 4% of the distinct
    /// data and 100 MiB in memory.
    Build {
        /// The base to write; an existing base is replaced atomically, and is never read as an input
        #[arg(long = "output", value_name = "FILE")]
        output_path: PathBuf,
        /// Compress with zstd instead of LZ4, for an image with few VMs per host
        ///
        /// The base is a fifth smaller, but evictions take up to a fifth longer and faults on its pages are slower.
        // `journal/public-bases.md` has the measurements.
        #[arg(long = "dense")]
        is_dense: bool,
        /// A raw or qcow2 disk image, a directory, or a raw or ELF RAM dump
        #[arg(value_name = "INPUT", required = true)]
        input_paths: Vec<PathBuf>,
    },
    /// Verify a base against its digest, and print its identity and size
    Info {
        #[arg(value_name = "FILE")]
        path: PathBuf,
        /// Print the figures as JSON
        #[arg(long)]
        json: bool,
    },
}

pub fn execute(arguments: Arguments) -> anyhow::Result<()> {
    let text = match arguments.command {
        Command::Build { output_path, is_dense, input_paths } => {
            let codec = if is_dense { BaseCodec::Zstd } else { BaseCodec::Lz4 };
            BaseInfo::new(&build_base(&output_path, &input_paths, codec)?).format_text()
        }
        Command::Info { path, json } => {
            let info = BaseInfo::new(&verify_base(&path).with_context(|| path.display().to_string())?);
            if json { serde_json::to_string_pretty(&info)? } else { info.format_text() }
        }
    };
    Ok(writeln!(io::stdout(), "{text}")?)
}

fn verify_base(path: &Path) -> Result<BaseHeader, BaseError> {
    let base = Base::open_file(path)?;
    base.verify_digest()?;
    Ok(*base.get_header())
}

fn build_base(output_path: &Path, input_paths: &[PathBuf], codec: BaseCodec) -> anyhow::Result<BaseHeader> {
    let describe_output = || format!("cannot write {}", output_path.display());
    // `--output *.raw` would otherwise replace the first image.
    let has_content = output_path.metadata().is_ok_and(|metadata| !metadata.is_file() || metadata.len() > 0);
    ensure!(
        !has_content || !matches!(Base::open_file(output_path), Err(BaseError::Magic)),
        "{} exists and is not a base; choose another --output",
        output_path.display()
    );
    let absolute_path = std::path::absolute(output_path).with_context(describe_output)?;
    let output_directory = absolute_path.parent().with_context(describe_output)?;
    let previous_output = output_path.symlink_metadata().ok();
    let is_previous_output = |path: &Path| {
        let files = previous_output.as_ref().zip(path.metadata().ok());
        files.is_some_and(|(output, file)| (output.dev(), output.ino()) == (file.dev(), file.ino()))
    };
    let open_input = |path: &PathBuf| {
        let _progress = start_progress_bar(format!("opening {}", path.display()), 0);
        PublicInput::open(path, output_directory, is_previous_output)
            .with_context(|| path.display().to_string())
    };
    let inputs = input_paths.iter().map(open_input).collect::<anyhow::Result<Vec<_>>>()?;
    let output = tempfile::tempfile_in(output_directory).with_context(describe_output)?;
    let header = write_base(&inputs, codec, &output, &describe_output())?;
    persist_file(&output, output_directory, output_path).with_context(describe_output)?;
    Ok(header)
}

/// Atomically replaces `path` in `directory` with the unnamed `file`, of which an interrupted build leaves nothing.
fn persist_file(file: &File, directory: &Path, path: &Path) -> io::Result<()> {
    file.set_permissions(Permissions::from_mode(0o644))?;
    file.sync_all()?;
    let temporary_directory = tempfile::Builder::new().prefix(".coldpool-base").tempdir_in(directory)?;
    let (source, link) =
        (format!("/proc/self/fd/{}", file.as_raw_fd()), temporary_directory.path().join("base"));
    // A file system without O_TMPFILE, such as NFS, cannot link the file.
    if linkat(CWD, &source, CWD, &link, AtFlags::SYMLINK_FOLLOW).is_err() {
        fs::copy(source, &link)?;
        File::open(&link)?.sync_all()?;
    }
    fs::rename(link, path)
}

/// Writes the first occurrence of each page that needs storage. `output_context` describes a failed write.
fn write_base(
    inputs: &[PublicInput],
    codec: BaseCodec,
    output: &File,
    output_context: &str,
) -> anyhow::Result<BaseHeader> {
    let describe_output = || output_context.to_owned();
    let progress =
        start_progress_bar("building", inputs.iter().map(PublicInput::get_size).sum::<u64>().try_into()?);
    let mut builder =
        BaseBuilder::new(BufWriter::with_capacity(1 << 20, output), codec).with_context(describe_output)?;
    let mut add_batch = |batch: &mut Vec<Page>| {
        let pages = batch
            .par_iter()
            .with_min_len(32)
            .map_init(|| BasePageEncoder::new(codec), BasePageEncoder::encode_page);
        let encoded_pages: Vec<_> = pages.collect();
        batch.clear();
        encoded_pages.iter().try_for_each(|page| builder.add_page(page)).with_context(describe_output)
    };
    let (mut fingerprints, mut batch) = (HashSet::new(), Vec::with_capacity(BATCH_PAGES));
    for input in inputs {
        input.visit_pages(&progress, |page| {
            if find_fill_pattern(page).is_none() && fingerprints.insert(Fingerprint::compute(page)) {
                batch.push(*page);
            }
            if batch.len() == BATCH_PAGES { add_batch(&mut batch) } else { Ok(()) }
        })?;
    }
    ensure!(!fingerprints.is_empty(), "the inputs contain only zeros and other filled pages");
    add_batch(&mut batch)?;
    builder.finish().with_context(describe_output)
}

#[derive(Serialize)]
struct BaseInfo {
    id: String,
    digest: String,
    format_version: u16,
    codec: String,
    page_count: usize,
    content_bytes: usize,
    /// The file's size, which is what the service charges.
    stored_bytes: usize,
    index_bytes: usize,
}

impl BaseInfo {
    fn new(header: &BaseHeader) -> Self {
        Self {
            id: header.get_id().to_string(),
            digest: header.get_digest().map(|byte| format!("{byte:02x}")).concat(),
            format_version: BASE_FORMAT_VERSION,
            codec: format!("{:?}", header.get_codec()).to_lowercase(),
            page_count: header.get_page_count(),
            content_bytes: header.get_page_count() * PAGE_SIZE,
            stored_bytes: header.get_size(),
            index_bytes: header.get_table_bytes(),
        }
    }

    fn format_text(&self) -> String {
        let [content, stored, index] =
            [self.content_bytes, self.stored_bytes, self.index_bytes].map(format_bytes);
        format!(
            "Base:    {}, format version {}\nDigest:  {}\nContent: {content} in {} distinct pages\n\
             Memory:  {stored} with {}, of which {index} is the index",
            self.id, self.format_version, self.digest, self.page_count, self.codec,
        )
    }
}
