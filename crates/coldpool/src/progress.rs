//! The progress bar of every long operation. It is drawn only if standard error is a terminal.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// The bar counts bytes and disappears when it is dropped.
pub fn start_progress_bar(label: impl Into<String>, total_bytes: usize) -> ProgressBar {
    let template = "{msg} [{wide_bar}] {binary_bytes} / {binary_total_bytes}, {elapsed}";
    let style = ProgressStyle::with_template(template).expect("the template is valid").progress_chars("=> ");
    let bar = ProgressBar::new(total_bytes as u64)
        .with_style(style)
        .with_message(label.into())
        .with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(200));
    bar
}
