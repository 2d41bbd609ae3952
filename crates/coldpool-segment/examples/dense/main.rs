//! Measures the dense codec on dumps of guest RAM. `journal/dense-codec.md` has the commands and their results.

mod measure;
mod store;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Prints the ratio, the encoding time and the decoding times, and compares every decoded page with its source.
    Measure(measure::Options),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Measure(options) => measure::measure_guests(&options),
    }
}
