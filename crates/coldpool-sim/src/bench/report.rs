//! The result of one benchmark, and its JSON, Markdown and SVG forms.

use std::fs;
use std::path::Path;

use anyhow::Result;
use coldpool_sim::plot::{Chart, format_number};
use procfs::{CpuInfo, Current, KernelVersion, Meminfo};
use rustix::thread::sched_getaffinity;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::GIB;

/// One table row: column titles with their text or numbers, in order.
pub type Record = Vec<(String, Value)>;

macro_rules! record {
    ($($title:literal => $value:expr),* $(,)?) => { vec![$(($title.to_owned(), serde_json::json!($value))),*] };
}
pub(crate) use record;

#[derive(Default, Serialize, Deserialize)]
pub struct Section {
    /// The records of a table have the same columns.
    pub tables: Vec<Vec<Record>>,
    pub charts: Vec<Chart>,
}

impl From<Vec<Record>> for Section {
    fn from(records: Vec<Record>) -> Self {
        Self { tables: vec![records], charts: Vec::new() }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    machine: String,
    section: Section,
}

impl Report {
    pub fn new(name: impl Into<String>, section: Section) -> Result<Self> {
        let cpu_count = sched_getaffinity(None)?.count();
        let kernel = KernelVersion::current()?;
        let machine = format!(
            "{cpu_count} cores of {}, {:.0} GiB, Linux {}.{}",
            CpuInfo::current()?.model_name(0).unwrap_or("an unknown CPU"),
            Meminfo::current()?.mem_total as f64 / GIB,
            kernel.major,
            kernel.minor
        );
        Ok(Self { name: name.into(), machine, section })
    }

    fn get_chart_file_name(&self, chart_index: usize) -> String {
        format!("{}-{}.svg", self.name, chart_index + 1)
    }

    /// `chart_prefix` leads from the Markdown file to the directory of the charts.
    pub fn format_markdown(&self, chart_prefix: &str) -> String {
        let tables = self.section.tables.iter().map(|records| format_table(records));
        let charts = (0..self.section.charts.len()).map(|index| {
            format!("![{} chart]({chart_prefix}{})\n", self.name, self.get_chart_file_name(index))
        });
        tables
            .chain(charts)
            .chain([format!("Measured on {}.\n", self.machine)])
            .collect::<Vec<_>>()
            .join("\n")
    }

    pub fn draw_charts(&self, directory: &Path) -> Result<()> {
        let mut charts = self.section.charts.iter().enumerate();
        charts.try_for_each(|(index, chart)| chart.draw(&directory.join(self.get_chart_file_name(index))))
    }

    /// Prints the report, and writes its files to `directory`.
    pub fn publish(&self, directory: &Path) -> Result<()> {
        println!("## {}\n\n{}", self.name, self.format_markdown(""));
        fs::write(directory.join(format!("{}.json", self.name)), serde_json::to_vec(self)?)?;
        fs::write(directory.join(format!("{}.md", self.name)), self.format_markdown(""))?;
        self.draw_charts(directory)
    }
}

fn format_table(records: &[Record]) -> String {
    let format_line = |record: &Record, format_cell: fn(&str, &Value) -> String| {
        let cells: Vec<_> = record.iter().map(|(title, value)| format_cell(title, value)).collect();
        format!("| {} |\n", cells.join(" | "))
    };
    let mut text = format_line(&records[0], |title, _| title.to_owned());
    text += &format_line(&records[0], |_, value| if value.is_string() { "---" } else { "--:" }.to_owned());
    text.extend(records.iter().map(|record| {
        format_line(record, |_, value| match value.as_f64() {
            Some(number) => format_number(number),
            None => value.as_str().unwrap_or_default().to_owned(),
        })
    }));
    text
}
