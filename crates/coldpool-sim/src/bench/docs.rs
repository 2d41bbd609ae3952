//! `coldpool-sim update-docs`: copies benchmark results into the documentation.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::DEFAULT_RESULT_DIRECTORY;
use super::report::Report;

const CHART_DIRECTORY: &str = "plots/";
const END_MARKER: &str = "<!-- end -->";

/// Replaces the tables and charts of the benchmark page with the results in a directory
#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_name = "DIR", default_value = DEFAULT_RESULT_DIRECTORY)]
    result_dir: PathBuf,
    #[arg(long, value_name = "FILE", default_value = "docs/benchmarks.md")]
    page: PathBuf,
}

pub fn execute(Arguments { result_dir, page }: &Arguments) -> Result<()> {
    let mut text = fs::read_to_string(page).with_context(|| format!("cannot read {}", page.display()))?;
    let chart_directory = page.with_file_name(CHART_DIRECTORY);
    fs::create_dir_all(&chart_directory)?;
    for entry in fs::read_dir(result_dir).with_context(|| format!("cannot list {}", result_dir.display()))? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "json") {
            let report: Report = serde_json::from_slice(&fs::read(&path)?)?;
            replace_results(&mut text, &report.name, &report.format_markdown(CHART_DIRECTORY))?;
            report.draw_charts(&chart_directory)?;
            println!("Updated {}", report.name);
        }
    }
    Ok(fs::write(page, text)?)
}

fn replace_results(text: &mut String, name: &str, results: &str) -> Result<()> {
    let marker = format!("<!-- results: {name} -->\n");
    let start = text.find(&marker).with_context(|| format!("the page lacks {marker:?}"))? + marker.len();
    let length =
        text[start..].find(END_MARKER).with_context(|| format!("{marker:?} lacks {END_MARKER:?}"))?;
    text.replace_range(start..start + length, results);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_named_results_are_replaced() {
        let format_page = |first| {
            format!("<!-- results: a -->\n{first}<!-- end -->\nprose\n<!-- results: b -->\n2\n<!-- end -->")
        };
        let mut text = format_page("old\n");
        replace_results(&mut text, "a", "new\n").unwrap();
        assert_eq!(text, format_page("new\n"));
        assert!(replace_results(&mut text, "c", "").is_err());
    }
}
