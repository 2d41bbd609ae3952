//! Sizes, percentages, factors and durations, read alike on the command line and in the configuration file.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use coldpool_protocol::MaxStall;

/// A smaller number without a unit was meant in MiB, as QEMU reads it, or in GiB.
const MIN_UNITLESS_BYTES: usize = 1 << 20;
/// A larger factor was meant as a percentage.
const MAX_OVERCOMMIT_FACTOR: f64 = 99.0;
/// Below one month, so that `5M` (months) is not accepted where `5m` (minutes) was meant.
const MAX_DURATION: Duration = Duration::from_secs(28 * 24 * 3600);

/// Every prefix is binary, as is usual for RAM: `8G`, `8GB` and `8 gib` are all 8 * 2^30 bytes.
pub fn parse_size(text: &str) -> anyhow::Result<usize> {
    // The parser skips spaces between digits, so a mistyped `1.5G` would be 15 GiB.
    ensure!(
        text.split_whitespace().skip(1).all(|word| word.starts_with(char::is_alphabetic)),
        "{text:?} has a space in its number"
    );
    let byte_count = parse_size::Config::new().with_binary().parse_size(text.trim());
    let byte_count =
        byte_count.map_err(|cause| anyhow!("{text:?} is not a size such as 8GiB or 1.5G: {cause}"))?;
    let byte_count = usize::try_from(byte_count)?;
    ensure!(
        !(1..MIN_UNITLESS_BYTES).contains(&byte_count) || text.trim().ends_with(char::is_alphabetic),
        "{text:?} has no unit; write {text}GiB, {text}MiB or {text}B"
    );
    Ok(byte_count)
}

pub fn parse_duration(text: &str) -> anyhow::Result<Duration> {
    let duration = humantime::parse_duration(text)
        .map_err(|cause| anyhow!("{text:?} is not a duration such as 90s or 5m: {cause}"))?;
    ensure!(duration <= MAX_DURATION, "{text:?} exceeds the limit of 28 days (M means months, m minutes)");
    Ok(duration)
}

/// Converts `75%` to 0.75.
pub fn parse_percentage(text: &str) -> anyhow::Result<f64> {
    let fraction = parse_fraction(text).filter(|fraction| (0.0..=1.0).contains(fraction));
    fraction.with_context(|| format!("{text:?} is not a percentage from 0% to 100%"))
}

pub fn parse_max_stall(text: &str) -> anyhow::Result<MaxStall> {
    Ok(parse_percentage(text)?.try_into()?)
}

/// Converts `1.5`, `1.5x` and `150%` to 1.5.
pub fn parse_overcommit_factor(text: &str) -> anyhow::Result<f64> {
    let factor =
        parse_fraction(text).or_else(|| text.trim().trim_end_matches(['x', 'X']).trim().parse().ok());
    factor.filter(|factor| (1.0..=MAX_OVERCOMMIT_FACTOR).contains(factor)).with_context(|| {
        format!("{text:?} is not a factor from 1 to {MAX_OVERCOMMIT_FACTOR}, such as 1.5 or 150%")
    })
}

fn parse_fraction(percentage: &str) -> Option<f64> {
    Some(percentage.trim().strip_suffix('%')?.trim().parse::<f64>().ok()? / 100.0)
}

/// A size, or a percentage of a total that depends on the setting.
#[derive(Clone, Copy, Debug)]
pub enum Amount {
    Bytes(usize),
    Fraction(f64),
}

impl Amount {
    #[expect(clippy::cast_possible_truncation, reason = "the product is at most total_bytes")]
    pub fn resolve_bytes(self, total_bytes: usize) -> usize {
        match self {
            Self::Bytes(byte_count) => byte_count,
            Self::Fraction(fraction) => (total_bytes as f64 * fraction) as usize,
        }
    }
}

impl FromStr for Amount {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        if text.contains('%') {
            parse_percentage(text).map(Self::Fraction)
        } else {
            let is_fraction = text.trim().parse::<f64>().is_ok_and(|number| 0.0 < number && number < 1.0);
            ensure!(
                !is_fraction,
                "{text:?} has no unit; write a percentage such as 75%, or a size such as 8GiB"
            );
            parse_size(text).map(Self::Bytes)
        }
    }
}

/// `MemTotal` of `/proc/meminfo`.
pub fn get_host_memory_bytes() -> usize {
    let information = rustix::system::sysinfo();
    usize::try_from(information.totalram * u64::from(information.mem_unit)).unwrap_or(usize::MAX)
}
