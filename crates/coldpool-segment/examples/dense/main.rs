//! Measures the dense codec on dumps of guest RAM, and trains its models. `journal/dense-codec.md` has the commands and their results.

#![expect(clippy::cast_possible_truncation, reason = "prices and generated numbers are rounded")]

mod generated;
mod measure;
mod store;
mod train;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Prints the ratio, the encoding time and the decoding times, and compares every decoded page with its source.
    Measure(measure::Options),
    /// Writes the models that are built into the codec.
    Train(train::Options),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Measure(options) => measure::measure_guests(&options),
        Command::Train(options) => train::train_models(&options),
    }
}
