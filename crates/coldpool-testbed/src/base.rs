//! Public bases of synthetic images.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};

use crate::{Launcher, PAGE_SIZE, PageClass, SyntheticContent};

/// Builds a base at `path` from the shared form of `pages` in the image with `image_seed`.
pub fn build_base(launcher: &Launcher, image_seed: u64, pages: Range<usize>, path: &Path) -> Result<()> {
    let input_directory = tempfile::tempdir_in(path.parent().context("the path has no directory")?)?;
    let mut input = BufWriter::new(File::create(input_directory.path().join("image"))?);
    let (content, mut page) = (SyntheticContent { image_seed, ..SyntheticContent::new(0) }, [0; PAGE_SIZE]);
    for page_index in pages {
        content.generate_page(page_index, PageClass::Shared, 0, &mut page);
        input.write_all(&page)?;
    }
    input.flush()?;
    let arguments = ["base", "build", "--output"].map(Path::new).into_iter();
    let mut process =
        launcher.spawn_process(arguments.chain([path, input_directory.path()]), Stdio::null())?;
    ensure!(process.wait_for_exit()?.success(), "cannot build a base: {}", process.read_log());
    Ok(())
}
