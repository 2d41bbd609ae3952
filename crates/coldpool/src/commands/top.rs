//! `coldpool top`: the status table, refreshed in a terminal.

use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

use anyhow::ensure;
use coldpool_operator::HostStatus;
use ratatui::crossterm::event::{self, KeyCode, KeyModifiers};
use ratatui::layout::{Constraint, Layout};
use ratatui::style::{Style, Stylize};
use ratatui::text::{Line, Text};
use ratatui::widgets::{LineGauge, Paragraph};
use ratatui::{DefaultTerminal, Frame};

use crate::peak_sizing::{describe_room, format_vm_loads, parse_vm_size};
use crate::service_address::ServiceAddress;
use crate::status_table::{Baseline, Order, Scope, StatusTable, describe_host};
use crate::units::parse_duration;

const HORIZONTAL_STEP: u16 = 16;

/// Watch the host, its domains and their VMs
///
/// The fault rate, the latency percentiles and the stall time cover the last interval. The view keeps running while the
/// service restarts. The arrow keys, Page Up, Page Down, Home and End scroll, s changes the order of the
/// VMs, p switches to their working sets and peaks, and q quits.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: ServiceAddress,
    /// Time between refreshes
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_duration)]
    interval: Duration,
    /// Show how many more VMs with this much guest RAM fit at the peak of the last day
    #[arg(long, value_name = "SIZE", value_parser = parse_vm_size)]
    vm_size: Option<usize>,
}

#[derive(Default)]
struct View {
    /// The last status that arrived, and the one before it.
    status: HostStatus,
    baseline: Option<Baseline>,
    error: Option<String>,
    order: Order,
    shows_peaks: bool,
    vm_bytes: Option<usize>,
    first_row_index: usize,
    first_column_index: u16,
    visible_row_count: usize,
}

pub fn execute(arguments: Arguments) -> anyhow::Result<()> {
    ensure!(io::stdout().is_terminal(), "top needs a terminal; use `coldpool status` in scripts");
    ensure!(arguments.interval >= Duration::from_millis(100), "--interval must be at least 100ms");
    let status = arguments.service.get_status()?;
    Ok(ratatui::run(|terminal| run_view(terminal, &arguments, status))?)
}

fn run_view(terminal: &mut DefaultTerminal, arguments: &Arguments, status: HostStatus) -> io::Result<()> {
    let mut status_time = Instant::now();
    let mut refresh_time = status_time + arguments.interval;
    // An empty baseline shows rates as unknown until the second status.
    let baseline = Some(Baseline::new(&HostStatus::default(), arguments.interval));
    let mut view = View { status, baseline, vm_bytes: arguments.vm_size, ..View::default() };
    loop {
        terminal.draw(|frame| view.draw_frame(frame))?;
        if event::poll(refresh_time.saturating_duration_since(Instant::now()))? {
            let Some(key) = event::read()?.as_key_press_event() else { continue };
            match key.code {
                KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                KeyCode::Char('c') if key.modifiers.contains(KeyModifiers::CONTROL) => return Ok(()),
                code => view.handle_key(code),
            }
        }
        if Instant::now() >= refresh_time {
            view.error = match arguments.service.get_status() {
                Ok(status) => {
                    view.baseline = Some(Baseline::new(&view.status, status_time.elapsed()));
                    (view.status, status_time) = (status, Instant::now());
                    None
                }
                Err(error) => Some(format!("STALE: {error}")),
            };
            refresh_time = Instant::now() + arguments.interval;
        }
    }
}

impl View {
    fn handle_key(&mut self, code: KeyCode) {
        let row_index = self.first_row_index;
        match code {
            KeyCode::Up => self.first_row_index = row_index.saturating_sub(1),
            KeyCode::Down => self.first_row_index += 1,
            KeyCode::PageUp => self.first_row_index = row_index.saturating_sub(self.visible_row_count),
            KeyCode::PageDown => self.first_row_index += self.visible_row_count,
            KeyCode::Home => self.first_row_index = 0,
            KeyCode::End => self.first_row_index = usize::MAX,
            KeyCode::Left => {
                self.first_column_index = self.first_column_index.saturating_sub(HORIZONTAL_STEP)
            }
            KeyCode::Right => {
                self.first_column_index = self.first_column_index.saturating_add(HORIZONTAL_STEP)
            }
            KeyCode::Char('s') => self.order = self.order.get_next(),
            KeyCode::Char('p') => self.shows_peaks = !self.shows_peaks,
            _ => {}
        }
    }

    /// The header, then the rows.
    fn build_table_lines(&self) -> Vec<Line<'static>> {
        let split_lines = |text: String| Vec::from_iter(text.lines().map(|line| Line::raw(line.to_owned())));
        if self.shows_peaks {
            return split_lines(format_vm_loads(&self.status));
        }
        let table = StatusTable::new(&self.status, self.baseline.as_ref(), self.order);
        let mut lines = split_lines(table.format_text());
        for (line, row) in lines.iter_mut().skip(1).zip(&table.rows) {
            line.style = match row.scope {
                _ if row.needs_attention => Style::new().yellow().bold(),
                Scope::Host | Scope::Domain(_) => Style::new().bold(),
                Scope::Vm { .. } => Style::new(),
            };
        }
        lines
    }

    fn draw_frame(&mut self, frame: &mut Frame<'_>) {
        use Constraint::{Fill, Length};
        // A low terminal needs its lines for the table.
        let summary_height = if self.shows_peaks || frame.area().height >= 20 { 5 } else { 3 };
        let [summary_area, gauge_area, error_area, table_area, help_area] =
            Layout::vertical([Length(summary_height), Length(1), Length(1), Fill(1), Length(1)])
                .areas(frame.area());
        let room = describe_room(&self.status, self.vm_bytes);
        frame.render_widget(
            Text::from_iter(describe_host(&self.status).into_iter().chain([room])),
            summary_area,
        );
        let used_fraction = self.status.usage.used_bytes as f64 / self.status.budget_bytes.max(1) as f64;
        let gauge = LineGauge::default().filled_symbol("━").filled_style(Style::new().cyan());
        frame.render_widget(
            gauge.unfilled_style(Style::new().dim()).ratio(used_fraction.min(1.0)),
            gauge_area,
        );
        frame.render_widget(self.error.as_deref().unwrap_or_default().red().bold(), error_area);

        let mut lines = self.build_table_lines().into_iter();
        let header = lines.next().unwrap_or_default().reversed();
        self.visible_row_count = table_area.height.saturating_sub(1).into();
        self.first_row_index = self.first_row_index.min(lines.len().saturating_sub(self.visible_row_count));
        let rows = lines.skip(self.first_row_index);
        let paragraph = Paragraph::new(Text::from_iter([header].into_iter().chain(rows)));
        frame.render_widget(paragraph.scroll((0, self.first_column_index)), table_area);
        let help = format!("q quit   arrows scroll   p peaks   s sort (by {:?})", self.order).to_lowercase();
        frame.render_widget(help.dim(), help_area);
    }
}
