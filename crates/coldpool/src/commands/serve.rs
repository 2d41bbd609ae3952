//! `coldpool serve`: runs the service and connects it to signals, logs and the service manager.

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use coldpool_operator::OperatorRequest;
use coldpool_service::{Config, Service, ServiceHandle, probe_spill_directory};
use sd_notify::NotifyState;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGXFSZ};
use signal_hook::iterator::Signals;
use tracing::level_filters::LevelFilter;

use crate::config::{AccountErrorHandler, Settings, describe_config};
use crate::log_queue::LogQueue;
use crate::metrics;

const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
/// The VMs of a removed domain cannot rejoin, so a truncated file must not remove them all.
const MISSING_DOMAINS_ERROR: &str =
    "the file has no [[domain]] table; to replace all domains by the default one, write `domain = []`";

/// Run the service in the foreground
///
/// `coldpool reload` or SIGHUP reloads the configuration file; an invalid file changes nothing. SIGTERM and SIGINT
/// stop the service. VMs keep running while it is stopped and reconnect when it starts again.
#[derive(clap::Args)]
pub struct Arguments {
    /// TOML file that replaces the options from --runtime-dir on
    #[arg(long, value_name = "FILE", conflicts_with = "Settings")]
    config: Option<PathBuf>,
    /// Validate the configuration, print it as JSON with every value resolved, and exit
    #[arg(long)]
    check: bool,
    /// Least severe messages to log: error, warn, info, debug or trace
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: LevelFilter,
    #[command(flatten)]
    settings: Settings,
}

pub fn execute(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.check {
        let (settings, config) = load_config(&arguments, Err)?;
        let metrics_settings = settings.get_metrics_settings();
        config.spill.as_ref().map(probe_spill_directory).transpose()?;
        config.check_sockets()?;
        config.check_bases()?;
        return Ok(writeln!(io::stdout(), "{:#}", describe_config(&config, metrics_settings))?);
    }
    // With a handler, a write beyond RLIMIT_FSIZE fails instead of ending the process.
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    let log_queue = LogQueue::spawn()?;
    let writer = log_queue.clone();
    tracing_subscriber::fmt()
        .with_max_level(arguments.log_level)
        .with_writer(move || writer.clone())
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        .init();
    let result = run_service(arguments);
    log_queue.drain_lines();
    result
}

fn run_service(arguments: Arguments) -> anyhow::Result<()> {
    let mut host_errors = Vec::new();
    let (settings, config) = load_config(&arguments, |error| {
        host_errors.push(error);
        Ok(())
    })?;
    coldpool_service::configure_process().context("cannot configure the process")?;
    // Installed before the sockets exist, so that a signal to a service that answers is never fatal.
    let signals = Signals::new([SIGHUP, SIGINT, SIGTERM])?;
    let has_failed_lookup = !host_errors.is_empty();
    let mut service = Service::start(config)?;
    ensure!(
        arguments.config.is_none() || settings.has_domain_key() || !service.would_remove_domain_of_vms(),
        MISSING_DOMAINS_ERROR
    );
    if let Some(metrics_settings) = settings.get_metrics_settings() {
        let result = metrics::start_endpoint(metrics_settings, service.get_handle())
            .with_context(|| format!("cannot listen on metrics_address {}", metrics_settings.address));
        host_errors.extend(result.err());
    }
    // The host can change under a valid file, and running VMs need the service more than an account or a port.
    for error in host_errors {
        ensure!(service.has_earlier_clients(), error);
        tracing::error!("starting anyway, because VMs are running: {error:#}");
    }
    let (handle, settings) = (service.get_handle(), Arc::new(Mutex::new(settings)));
    if has_failed_lookup {
        let (handle, settings) = (handle.clone(), settings.clone());
        thread::Builder::new()
            .name("accounts".into())
            .spawn(move || retry_account_lookups(&handle, &settings))?;
    }
    service.set_reload_handler(move || {
        let mut settings = settings.lock().unwrap_or_else(PoisonError::into_inner);
        report_reload(reload_config(&handle, &arguments, &mut settings))
    });
    let handle = service.get_handle();
    thread::Builder::new().name("signals".into()).spawn(move || handle_signals(signals, &handle))?;
    notify_service_manager(NotifyState::Ready);
    Ok(service.run()?)
}

/// Allows each configured user and group as soon as its lookup succeeds.
fn retry_account_lookups(handle: &ServiceHandle, settings: &Mutex<Settings>) {
    let mut is_complete = false;
    while !is_complete {
        thread::sleep(LOOKUP_INTERVAL);
        // The lock keeps a reload from removing an account between its lookup and its addition.
        let settings = settings.lock().unwrap_or_else(PoisonError::into_inner);
        let mut error_count = 0;
        let config = settings.resolve_config_with(|_| {
            error_count += 1;
            Ok(())
        });
        is_complete =
            config.is_ok_and(|config| handle.add_accounts(config.domains).is_ok()) && error_count == 0;
    }
}

fn load_config(
    arguments: &Arguments,
    handle_account_error: impl AccountErrorHandler,
) -> anyhow::Result<(Settings, Config)> {
    let resolve_settings = |settings: Settings| {
        settings.resolve_config_with(handle_account_error).map(|config| (settings, config))
    };
    match &arguments.config {
        Some(path) => {
            Settings::read_file(path).and_then(resolve_settings).with_context(|| path.display().to_string())
        }
        None => resolve_settings(arguments.settings.clone()),
    }
}

fn report_reload(result: anyhow::Result<()>) -> Result<(), String> {
    let result =
        result.map_err(|error| format!("the reload failed and the configuration is unchanged: {error:#}"));
    notify_service_manager(NotifyState::Status(match &result {
        Ok(()) => {
            tracing::info!("reloaded the configuration");
            "reloaded the configuration"
        }
        Err(error) => {
            tracing::error!("{error}");
            "the last reload failed; see the log"
        }
    }));
    result
}

fn handle_signals(mut signals: Signals, handle: &ServiceHandle) {
    for _ in signals.forever().take_while(|signal| *signal == SIGHUP) {
        let _ = handle.execute(OperatorRequest::Reload);
    }
    tracing::info!("stopping; VMs keep their pages");
    notify_service_manager(NotifyState::Stopping);
    handle.shut_down();
}

fn reload_config(
    handle: &ServiceHandle,
    arguments: &Arguments,
    current: &mut Settings,
) -> anyhow::Result<()> {
    let (settings, config) = load_config(arguments, Err)?;
    ensure!(
        settings.get_metrics_settings() == current.get_metrics_settings(),
        "a change of metrics_address or metrics_detailed needs a restart"
    );
    ensure!(settings.has_domain_key() || !current.has_domain_key(), MISSING_DOMAINS_ERROR);
    handle.reconfigure(config).map_err(|reason| anyhow!(reason))?;
    *current = settings;
    Ok(())
}

fn notify_service_manager(state: NotifyState<'_>) {
    if let Err(error) = sd_notify::notify(&[state]) {
        tracing::warn!("cannot write to NOTIFY_SOCKET: {error}");
    }
}
