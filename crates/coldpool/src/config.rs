//! The settings of `serve`. One definition yields both its options and the keys of its TOML file.

use std::fs::File;
use std::io::{self, Read};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use coldpool_protocol::{DomainName, EvictionMode, MaxStall, NameError};
use coldpool_service::{Config, DomainConfig, FreeFloor, SpillConfig};
use nix::unistd::{Group, User};
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use serde_json::json;

use crate::metrics::MetricsSettings;
use crate::service_address::DEFAULT_RUNTIME_DIRECTORY;
use crate::text_table::format_bytes;
use crate::units::{Amount, get_host_memory_bytes, parse_duration, parse_max_stall, parse_overcommit_factor};

const MAX_FILE_BYTES: usize = 4 << 20;
pub const DEFAULT_DOMAIN: &str = "default";

pub trait AccountErrorHandler: FnMut(anyhow::Error) -> anyhow::Result<()> {}
impl<T: FnMut(anyhow::Error) -> anyhow::Result<()>> AccountErrorHandler for T {}

#[derive(Clone, clap::Args, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Directory on tmpfs for the sockets and the ledger [default: /run/coldpool]
    #[arg(long, value_name = "DIR")]
    runtime_dir: Option<PathBuf>,
    /// Limit on the memory of the service and its VMs together: a size such as 8GiB, or a percentage of RAM
    #[arg(long, value_name = "SIZE", required_unless_present = "config")]
    #[serde(deserialize_with = "deserialize_amount")]
    budget: Option<Amount>,
    /// Trust domain whose VMs share identical pages; repeat the option for several [default: one domain named
    /// "default", which isolates each VM]
    #[arg(long = "domain", value_name = "NAME", value_parser = parse_domain)]
    #[serde(rename = "domain")]
    domains: Option<Vec<DomainSettings>>,
    /// Directory on disk for spill files; with it, guest memory may exceed the budget
    #[arg(long, value_name = "DIR")]
    spill_dir: Option<PathBuf>,
    /// Disk space that spill reservations leave free: a size, or a percentage of the file system [default: 1GiB]
    #[arg(long, value_name = "SIZE")]
    #[serde(default, deserialize_with = "deserialize_amount")]
    spill_free_floor: Option<Amount>,
    /// Limit on the total size of the guests as a multiple of the budget, such as 1.5 [default: none]
    #[arg(long, value_name = "FACTOR", value_parser = parse_overcommit_factor)]
    #[serde(default, deserialize_with = "deserialize_overcommit_factor")]
    max_overcommit: Option<f64>,
    /// Do not reserve spill space; a VM that must spill to a full disk waits for memory
    #[arg(long)]
    #[serde(default)]
    spill_thin: bool,
    /// Public base that every VM may read, from `coldpool base build`; repeat the option for several
    #[arg(long = "base", value_name = "FILE")]
    #[serde(default)]
    bases: Vec<PathBuf>,
    /// Number of threads that compress pages, which caps the CPU use of the service
    #[arg(long, value_name = "COUNT")]
    #[serde(default, deserialize_with = "deserialize_count")]
    encoder_threads: Option<NonZeroUsize>,
    /// Age at which a segment is compressed again, more densely [default: 5m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    #[serde(default, deserialize_with = "deserialize_duration")]
    settle_after: Option<Duration>,
    /// Share of its vCPUs' time that pooling may cost a VM [default: 2%, and more for idle thresholds below 120s]
    #[arg(long, value_name = "PERCENT", value_parser = parse_max_stall)]
    #[serde(default, deserialize_with = "deserialize_max_stall")]
    max_stall: Option<MaxStall>,
    /// Eviction mode: on, observe or off [default: on]
    #[arg(long, value_parser = |text: &str| serde_plain::from_str::<EvictionMode>(text))]
    mode: Option<EvictionMode>,
    /// Serve OpenMetrics at http://ADDRESS/metrics, such as 127.0.0.1:9847 [default: off]
    #[arg(long, value_name = "ADDRESS")]
    metrics_address: Option<SocketAddr>,
    /// Export every figure of each VM, which more than doubles the number of series
    #[arg(long)]
    #[serde(default)]
    metrics_detailed: bool,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
struct DomainSettings {
    name: DomainName,
    #[serde(default)]
    users: Vec<Scalar>,
    #[serde(default)]
    groups: Vec<Scalar>,
    #[serde(default, deserialize_with = "deserialize_amount")]
    quota: Option<Amount>,
    /// Unless it is set, the domain isolates.
    isolate_vms: Option<bool>,
    bases: Option<Vec<PathBuf>>,
    #[serde(default, deserialize_with = "deserialize_max_stall")]
    max_stall: Option<MaxStall>,
}

/// A TOML value that operators write with or without quotes.
#[derive(Clone, Deserialize)]
#[serde(untagged, expecting = "expected a string or a number")]
enum Scalar {
    Text(String),
    Integer(u64),
    Float(f64),
}

impl Settings {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let text = io::read_to_string(File::open(path)?.take(MAX_FILE_BYTES as u64 + 1))?;
        ensure!(text.len() <= MAX_FILE_BYTES, "the file exceeds the limit of {MAX_FILE_BYTES} bytes");
        // A no-break space, pasted from a web page, would look like a valid one in the line that the error quotes.
        let settings: Self = toml::from_str(&text)
            .map_err(|error| anyhow!(error.to_string().replace('\u{a0}', "<no-break space>")))?;
        let directories = [("runtime_dir", &settings.runtime_dir), ("spill_dir", &settings.spill_dir)];
        let domain_bases = settings.domains.iter().flatten().flat_map(|domain| domain.bases.iter().flatten());
        let bases = settings.bases.iter().chain(domain_bases).map(|path| ("each of bases", path));
        for (key, path) in
            directories.into_iter().filter_map(|(key, path)| Some((key, path.as_ref()?))).chain(bases)
        {
            ensure!(path.is_absolute(), "{key} must be an absolute path, not {path:?}");
        }
        Ok(settings)
    }

    /// Applies the defaults, and looks up accounts and the totals that percentages refer to.
    /// Validates everything but the spill directory, because a call on a hung disk would never return.
    pub fn resolve_config(&self) -> anyhow::Result<Config> {
        self.resolve_config_with(Err)
    }

    /// Leaves out each user or group whose failed lookup `handle_account_error` accepts.
    pub fn resolve_config_with(
        &self,
        mut handle_account_error: impl AccountErrorHandler,
    ) -> anyhow::Result<Config> {
        let host_bytes = get_host_memory_bytes();
        let budget_bytes = self.budget.context("budget is missing")?.resolve_bytes(host_bytes);
        ensure!(
            budget_bytes <= host_bytes,
            "a budget of {} exceeds the host's {} of RAM; to admit more guest memory than RAM, set spill_dir",
            format_bytes(budget_bytes),
            format_bytes(host_bytes)
        );
        let default_domains = [DomainSettings { isolate_vms: Some(true), ..parse_domain(DEFAULT_DOMAIN)? }];
        let domains = self.domains.as_deref().filter(|domains| !domains.is_empty());
        let domains = domains.unwrap_or(&default_domains).iter().map(|domain| {
            domain
                .resolve_config(budget_bytes, &mut handle_account_error)
                .with_context(|| format!("domain {}", domain.name))
        });
        let defaults = Config::new(
            std::path::absolute(self.get_runtime_directory())?,
            budget_bytes,
            domains.collect::<Result<_, _>>()?,
        );
        let config = Config {
            bases: self.bases.iter().map(std::path::absolute).collect::<Result<_, _>>()?,
            spill: self.resolve_spill_config()?,
            encoder_thread_count: self.encoder_threads.unwrap_or(defaults.encoder_thread_count),
            settle_after: self.settle_after.unwrap_or(defaults.settle_after),
            max_stall: self.max_stall,
            eviction_mode: self.mode.unwrap_or(defaults.eviction_mode),
            ..defaults
        };
        config.validate()?;
        Ok(config)
    }

    pub fn get_runtime_directory(&self) -> &Path {
        self.runtime_dir.as_deref().unwrap_or(Path::new(DEFAULT_RUNTIME_DIRECTORY))
    }

    pub fn get_metrics_settings(&self) -> Option<MetricsSettings> {
        self.metrics_address.map(|address| MetricsSettings { address, is_detailed: self.metrics_detailed })
    }

    pub fn has_domain_key(&self) -> bool {
        self.domains.is_some()
    }

    fn resolve_spill_config(&self) -> anyhow::Result<Option<SpillConfig>> {
        let Some(directory) = &self.spill_dir else {
            ensure!(
                self.spill_free_floor.is_none() && self.max_overcommit.is_none() && !self.spill_thin,
                "spill_free_floor, max_overcommit and spill_thin have no effect without spill_dir"
            );
            return Ok(None);
        };
        let defaults = SpillConfig::new(std::path::absolute(directory)?);
        let free_floor = self.spill_free_floor.map_or(defaults.free_floor, |floor| match floor {
            Amount::Bytes(byte_count) => FreeFloor::Bytes(byte_count),
            Amount::Fraction(fraction) => FreeFloor::Fraction(fraction),
        });
        Ok(Some(SpillConfig {
            free_floor,
            max_overcommit: self.max_overcommit,
            is_thin: self.spill_thin,
            ..defaults
        }))
    }
}

impl DomainSettings {
    fn resolve_config(
        &self,
        budget_bytes: usize,
        mut handle_error: impl AccountErrorHandler,
    ) -> anyhow::Result<DomainConfig> {
        let find_uid = |name: &str| Ok(User::from_name(name)?.map(|user| user.uid.as_raw()));
        let find_gid = |name: &str| Ok(Group::from_name(name)?.map(|group| group.gid.as_raw()));
        Ok(DomainConfig {
            name: self.name.clone(),
            allowed_uids: resolve_accounts("user", &self.users, find_uid, &mut handle_error)?,
            allowed_gids: resolve_accounts("group", &self.groups, find_gid, handle_error)?,
            quota_bytes: self.quota.map(|quota| quota.resolve_bytes(budget_bytes)),
            isolate_vms: self.isolate_vms.unwrap_or(true),
            bases: self.bases.clone(),
            max_stall: self.max_stall,
        })
    }
}

impl Scalar {
    fn to_text(&self) -> String {
        match self {
            Self::Text(text) => text.clone(),
            Self::Integer(number) => number.to_string(),
            Self::Float(number) => number.to_string(),
        }
    }
}

/// Shows how the settings were understood, under their keys and with sizes in bytes.
pub fn describe_config(config: &Config, metrics: Option<MetricsSettings>) -> serde_json::Value {
    let describe_paths =
        |paths: &[PathBuf]| json!(paths.iter().map(|path| path.to_string_lossy()).collect::<Vec<_>>());
    let describe_domain = |domain: &DomainConfig| {
        json!({
            "name": domain.name,
            "users": domain.allowed_uids,
            "groups": domain.allowed_gids,
            "quota": domain.quota_bytes,
            "max_stall": domain.max_stall.map(|share| share.to_string()),
            "isolate_vms": domain.isolate_vms,
            "bases": domain.bases.as_deref().map(describe_paths),
        })
    };
    let spill = config.spill.as_ref();
    json!({
        "runtime_dir": config.runtime_directory.to_string_lossy(),
        "budget": config.budget_bytes,
        "domain": config.domains.iter().map(describe_domain).collect::<Vec<_>>(),
        "spill_dir": spill.map(|spill| spill.directory.to_string_lossy()),
        "spill_free_floor": spill.and_then(|spill| spill.get_free_floor_bytes().ok()),
        "max_overcommit": spill.and_then(|spill| spill.max_overcommit),
        "spill_thin": spill.map(|spill| spill.is_thin),
        "bases": describe_paths(&config.bases),
        "encoder_threads": config.encoder_thread_count,
        "settle_after": humantime::format_duration(config.settle_after).to_string(),
        "max_stall": config.max_stall.map(|share| share.to_string()),
        "mode": config.eviction_mode,
        "metrics_address": metrics.map(|metrics| metrics.address),
        "metrics_detailed": metrics.map(|metrics| metrics.is_detailed),
    })
}

fn resolve_accounts(
    kind: &str,
    accounts: &[Scalar],
    find_id: impl Fn(&str) -> nix::Result<Option<u32>>,
    mut handle_error: impl AccountErrorHandler,
) -> anyhow::Result<Vec<u32>> {
    let resolve_account = |name: String| match name.parse() {
        Ok(id) => Ok(id),
        Err(_) => find_id(&name)?.with_context(|| format!("{kind} {name:?} does not exist")),
    };
    let mut ids = Vec::new();
    for account in accounts {
        resolve_account(account.to_text()).map(|id| ids.push(id)).or_else(&mut handle_error)?;
    }
    Ok(ids)
}

/// A domain of the option `--domain`, which shares pages.
fn parse_domain(name: &str) -> Result<DomainSettings, NameError> {
    Ok(DomainSettings {
        name: name.parse()?,
        users: Vec::new(),
        groups: Vec::new(),
        quota: None,
        isolate_vms: Some(false),
        bases: None,
        max_stall: None,
    })
}

fn deserialize_amount<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Amount>, D::Error> {
    deserialize_scalar(deserializer, str::parse)
}

fn deserialize_count<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<NonZeroUsize>, D::Error> {
    deserialize_scalar(deserializer, |text| {
        text.parse().with_context(|| format!("{text:?} is not a count above 0"))
    })
}

fn deserialize_duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
    deserialize_scalar(deserializer, parse_duration)
}

fn deserialize_overcommit_factor<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<f64>, D::Error> {
    deserialize_scalar(deserializer, parse_overcommit_factor)
}

fn deserialize_max_stall<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<MaxStall>, D::Error> {
    deserialize_scalar(deserializer, parse_max_stall)
}

fn deserialize_scalar<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    parse_value: fn(&str) -> anyhow::Result<T>,
) -> Result<Option<T>, D::Error> {
    parse_value(&Scalar::deserialize(deserializer)?.to_text()).map(Some).map_err(D::Error::custom)
}
